# A leaver closes its ports before a load balancer can notice

**Fixed.** Failed calls in a planned replacement. Found by an outside tester.

**How it showed.** With little to move, the ports closed 0.6 s after `/readyz` had turned 503. Behind a balancer that checked each second and needed two failures, 48 to 61 gets were refused, in 3 runs of 3.

**Cause.** A drain ended as soon as its shards had gone, and a restart after 1.5 s.

**Fix.** A leaver serves on until its balancers have noticed. It finds them among the callers of `/readyz`, by address and `User-Agent`, as those whose checks have a period and are still coming.
It waits three periods, then answers with `Connection: close` for a second, and only then departs. All of that ends half a notice after the order. The tester's script then lost none of 1,592 gets.

| other option | why not |
| --- | --- |
| A fixed wait by default | Every drain and rolling restart with no balancer would be that much slower |
| A flag alone | The default would still fail calls. `--linger` is there for what a server can't see, such as a DNS name's time to live |
| Count failed checks | Several balancers may check from one address |
| Fail `/readyz` at the signal | If a region's servers all leave together, its balancer would have none until the replacements are up. So it still fails when our own clients are sent away, which is usually after a second |
| `Connection: close` from the start | Until the balancer notices, it would send each caller straight back, at a handshake for every request |

**Cost.** Behind checks every 2 s, as the chart's are, a small drain or a restart takes up to 7 s longer. A stranger who imitates a balancer can make it take half of the notice.
The test clusters set `--linger 0s`, since their own polling could pass for a balancer's.

**What is left.** A balancer that needs more than three failures, or more than half of the notice, still sends callers to a closed port. Redis has no way to say "go after this answer", so a command can cross the close.

**Tests.** `TestALeaverServesUntilItsBalancerHasNoticed`, `TestLingeringLeavesHalfOfTheNotice` and `TestOnlyRegularChecksMakeABalancer`.
