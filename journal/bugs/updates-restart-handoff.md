# Clients' failing updates kept a draining last member from handing its copy on

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Two of three members were lost, and the last drained beside a new server, while clients went on sending `INCR` for other names. It was killed after 30 s.
With 400 MB on loopback and 300 updates a second, `recover` found 2,384 of 4,000 objects. With 40 MB on a link of 50 Mbit/s and 20 updates a second, it found about a quarter. With puts, or no clients, all were safe within 10 s.

**Cause.** An update that gets no quorum still makes the leaver store a promise. Any change to the copy made its handoff begin again from the first page. With over 32 shards, those that kept beginning again also left no turn for the rest.

**Fix.** A handoff runs to its end. If the copy has changed since it began, it is *outdated*, and still doesn't count as safe. It is repeated at the same keeper, but only while fewer than four handoffs are under way, the oldest first (`rescue/handoff.go`).
All objects then survived in both cases, and with 256 shards. `spec/orphan.pml` is as it was, since it lets a handoff begin again at any time, or never.

**Cost.** Copies that have changed are sent again four at a time, and no longer 32. As before, while updates keep coming the leaver keeps sending.

**Tests.** `rescue/changing_test.go`, and `TestFailingUpdatesHoldUpNoSalvage` in the simulator, with a planted bug.
