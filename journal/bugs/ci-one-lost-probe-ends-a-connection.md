# One lost packet ended an idle client's connection

**Fixed.** Failed calls. Found by CI.

**How it showed.** In `TestSleepersCatchUpInOneJump`, a healthy server reset an idle client's connection, and a client took five rounds where four are allowed.
With 5% of packets lost for half a minute, 41 of 500 idle connections were then seen to end.

**Cause.** [An earlier fix](client-watches-after-roam.md) gave connections a user timeout of 20 s. That also applies to keepalive probes, which went out every 15 s, so one lost probe was enough.
That the test lost one, among 3,000 that fell due together, is inferred from the reset in its log.
The test can also reach five rounds for lack of CPU: it did once at `3debda7f`, on five cores.

**Fix.** Probes begin after 10 s, and are repeated every 2 s while unanswered, so five must be lost. None of the 500 then ended. The cost is a probe of each idle connection every 10 s instead of 15.

**Test.** `TestAnIdleConnectionOutlivesLostProbes`.
