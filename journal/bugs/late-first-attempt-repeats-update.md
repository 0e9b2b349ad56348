# A first attempt that arrives after a recovery repeats its update

**Fixed.** Wrong answer. Found by a developer, as what is left of [a slow heir's repeat](slow-heir-repeats-update.md).

**How it shows.** In a scene of the simulator. The network holds up a client's first attempt of an add, and its retry is applied. The majority is lost, the survivor lacks the outcome, and the cluster clock goes back to before the add.
After `recover` the first attempt arrives, just when the clock has reached its id again, or up to a few seconds later. It is applied.

A clock that goes back for the recovery, and far forward again within ten seconds, lets a retry through in the same way. That was found by reading, and a scene then showed it.

**Cause.** Such an attempt has the same bytes as a new update. Only its id's date could show its age, and the clock has shown that date twice.

**Fix** (`node/connection.go`). It uses no clock. An attempt counts only on the connection that it names, so its connection is at least as old as it is. A server notes by its timer when each connection was opened, and when it heard of each shard's last recovery.

- A first attempt needs a connection that was opened after that. Otherwise it is *unavailable*, and the server says goodbye. The client connects again and starts afresh, so its caller sees nothing.
- A retry needs one that was opened 12 s after that, since clients stop retrying after ten. Otherwise its outcome stays unknown, and the server says goodbye once a new connection would do.

The rules by date stay, for a client whose timer stood still, and for attempts that a relay took before it had heard of the recovery.

| option | verdict |
| --- | --- |
| Refuse every update for a while after a recovery | The network may hold an attempt for longer |
| Have clients name the last recovery in each attempt | This entry first said that nothing less would do. But the connection's nonce already carries that, so no client had to change |
| Close every connection when a sum of recoveries rises | It disturbs clients of other spaces, and covers only first attempts |
| Answer a first attempt as unknown | Its client would retry, and be refused for 12 s. So nearly every client's first add after a recovery would fail |
| For retries, move the recovery's date up at each jump of the clock | A relay whose clock was always right sees no jump, and nor does a server that starts after it |
| For retries, count only from a recovery that this process saw happen | Cheaper, but a restarted or new server lets the retry through. It is a planted bug |
| Have `recover` wait until the lost servers have been silent for 12 s | Not built. No retry could then be made after it, so the cost below would go. But every recovery would be slower, and a survivor that has just started can't tell how long they have been silent |

**Cost.** A shard that has never been recovered pays one comparison for each update. In one that has, each client reconnects once. For 12 s a retry there stays unknown, even if its outcome is on record.
A process that reads of a recovery on its disk, or joins later, can't tell its age. At first it waited its own 12 s, however long ago that was. A tester then killed one server after another, some seconds apart, and adds failed that succeed in a cluster with no recovery.
So a server that knows all its recoveries to be old says so in its gossip, with a sum of which they are. The wait is left only after a start of the whole cluster.

An HTTP write's id is bound to no connection, so only its date guards it. That is by reading, and is among the conditions.

**Tests.** `TestALateFirstAttemptCountsOnceAfterARecovery`, `TestARetryCountsOnceAcrossTwoStepsOfTheClock` and `TestAnOldRecoveryCostsAStartNoRetry`, with five planted bugs. `TestAnUpdateFromBeforeARecoveryIsRefusedByItsConnection` on real processes.
The simulator's random clients have no connections, and no Spin model has the dates of recoveries.
