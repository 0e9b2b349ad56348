# A new server never joined beside one that drops large packets

**Fixed.** Found by a tester.

**How it showed.** On real links, a region's only running server dropped large packets, and a second was started there, as the runbook advises. It was still `waiting` when the run ended, 22 s later.

**Cause.** A newcomer asks a live neighbour for the cluster's config, unless that one is suspect. This neighbour answered pings, and so was asked for ever, but its answer is many packets long.

**Fix.** A neighbour gets the first try, and later tries go to any server. That needs no verdict, which a server may not have reached yet.

**Tests.** `TestNewcomerJoinsBesideASickServer`.
