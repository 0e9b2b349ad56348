# Behind a balancer for both HTTP and Redis, a draining server closes its ports too soon

**Open.** Failed calls. Found by a tester of Redis and HTTP. The run on real servers has not been repeated since `50514f07`.

**How it shows.** The server lingered for 7 s and not 13, and 18 or 19 of 400 gets ended in haproxy's 503, in 3 of 3 runs.

**Cause.** Checkers are told apart by address and `User-Agent` (`web/balancers.go`), so two checks of 4 s look like one of 2 s.

**Proposed fix.** Once any balancer is seen, linger for three of the longest advised period.

**Test.** `TestTwoChecksFromOneBalancerDoNotShortenItsLag` is expected to fail.
