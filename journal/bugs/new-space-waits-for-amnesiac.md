# A new space waits for a founder with amnesia

**Open.** Failed calls, in a space that has never served. Seed 2500386121 showed it, near `1810e601`.

Every server lost power while the catalogue's change had been accepted by one member and not yet chosen. One founder came back with a disk from before its pledge.
It read the catalogue, found no new space, and was proven. Then the change was chosen. By rule 4 of `node/catalogue.go`, a proven disk that is named without a pledge has amnesia in those shards.

The other two founders were still unproven, so their copies had to catch up with every member. One with amnesia answers no catch-up, and can't withdraw without their votes. So all three wait, as after a reboot beside a dead server.

**Not tried.** A disk could pledge again when it is proven, since it may have forgotten a pledge. But rule 4 also keeps a copy of a disk from founding a space twice, so that needs a change to `spec/catalogue.pml` first.

**Test.** `TestANewSpaceServesThoughAFounderHasForgottenItsPledge` in the simulator, an expected failure, plays those steps.
