# With slow disks, rival updates of one object never end

**Open.** Crash or hang. Found by a tester of the core.

**How it shows.** Every disk syncs in 0.7 s or 1 s, and a client in each region adds to one counter. No add succeeds in 40 s, though plain puts do. At 0.4 s all succeed.
Once, at 2.5 s, most puts ended as unknown too, and a drain had not ended after two minutes.

**Cause, by reading.** `watchSubmission` in `core/update/submit.go` takes over from a sequencer that has been silent for a time that counts no sync, and stops doubling at a second. A sequencer is silent while its proposal syncs, so it is always outbid first.

**To try.** Let that time go on doubling with each takeover, and add the members' sync times. Nothing has been tried yet.

**Test.** `TestRivalAddsEndThoughEveryDiskIsSlow`, which is expected to fail.
