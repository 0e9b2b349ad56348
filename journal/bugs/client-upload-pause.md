# A short pause of a slow uplink threw a large put away

**Fixed.** Failed calls. Found by CI on an overloaded machine, where `TestALargePutGetsThroughASlowUplink` ended as unknown after 10 to 15 s of its 30 s, in all three clients.

**Cause.** A client leaves a server after about 300 ms of silence, since a false alarm is cheap. During a slow upload it isn't: the value is sent again from its start, and the write is in doubt.
An alarm more than 10 s after the write began then ends it as unknown. The test's proxy stood still now and then, as a radio link does.

**Wrong guesses.** We suspected the new verdicts on sick servers, as one was logged during the upload, and the new rule for leaving a slow server.
But a server that is alone in its region keeps its clients when it is short of CPU, and that rule needs five slow answers.
We then stopped the test's process for 0.5 s in every 3.5 s, once with each build, side by side:

| build | puts of 1 MiB at 1 Mbit/s that succeeded |
| --- | --- |
| `c008a149` | 1 of 3. Two were unknown after 11 s |
| before the fix | 1 of 3. Two were unknown after 11 s |
| after | 3 of 3, each within 0.4 s of plain HTTP |

**Fix.** A ping may take longer by the time that an upload under way has taken, up to 2 s. The more there is to lose, the longer the client waits. The test is unchanged.

**What it costs.** A server that freezes during a slow upload is left up to 2 s later, by all the calls of that connection. Longer pauses [were fixed later](upload-restarts-after-pause.md).

**Test.** "a slow upload outlasts a pause" in `TestRules`, with a mutant for each client.
