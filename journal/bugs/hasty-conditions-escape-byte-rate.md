# Failing conditions that timed out were not charged

**Fixed.** Security. Found by a tester of tokens.

**How it showed.** A token with 1 MiB a second sent conditional puts that failed on a large value, each with a time limit between one and two round trips. It kept 160 MiB a second flowing between regions.

**Cause.** The value was charged only if it reached the token's server in time.

**Fix.** Every call that depends on a value, and goes unanswered under a short limit, is [charged as a read that timed out](timed-out-reads-escape-byte-rate.md). That covers updates, withdrawals and the steps of commits, at the same cost.

**Test.** `TestARequestThatTimesOutIsChargedToo`.
