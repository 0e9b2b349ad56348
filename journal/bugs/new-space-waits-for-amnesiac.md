# A new space waits for a founder with amnesia

**Open.** Failed calls, in a space that has never served. Seed 2500386121 showed it, near `1810e601`.

Every server lost power while the catalogue's change had been accepted by one member and not yet chosen. One founder came back with a disk from before its pledge.
It read the catalogue, found no new space, and was proven. Then the change was chosen. By rule 4 of `node/catalogue.go`, a proven disk that is named without a pledge has amnesia in those shards.

The other two founders were still unproven, so their copies had to catch up with every member. One with amnesia answers no catch-up, and can't withdraw without their votes. So all three wait, as after a reboot beside a dead server.

**Tried.** A process that began unproven founds a space without a pledge. The test then passes, but it was not kept. A copy of a disk begins unproven too, and would found the seat beside the twin that had pledged.

**Known fix.** Such a server becomes unproven again, and its new copies catch up from every member. Its witness must then be withdrawn before their records are saved, which no host can do yet.

**Test.** `TestANewSpaceServesThoughAFounderHasForgottenItsPledge` in the simulator, an expected failure, plays those steps.
