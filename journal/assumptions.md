# Assumptions about outside things

**The problem.** A review of `c008a149` compared what the code assumed of Windows, systemd, Kubernetes, S3 and Redis libraries with what their documents and sources say, and ran what it could.
It found fourteen differences. Most failed in silence, and no test had met them, since tests write clean files and talk to a healthy mock.

| the code assumed | now | test | what no test here can show |
| --- | --- | --- | --- |
| Regions' names arrive clean | [refused](bugs/mistyped-region.md), or corrected in place | `TestAMistypedRegionFoundsAndJoinsNothing`, `TestADiskWithAMistypedRegionOpensAndCanBeCorrected` | |
| The provider's notice reaches the pod | the chart counts on 12 s, and [a drain uses what clients allow](copying-and-clients.md) | `TestADrainCountsOnTheShortestNotice`, `TestADrainIsNotHeldToItsDeadlineByNoise` | what a provider really gives: we have no cluster at any |
| A second SIGTERM means "stop now" | only SIGINT does | `TestOnlyAnInterruptStopsADrain` | systemd's shutdown itself |
| A conditional PUT can be resent | [a request is repeated, and a 412 is looked into](bugs/backup-fails-on-ordinary-s3.md) | `TestABackupSurvivesWhatStorageOrdinarilyDoes`, `TestAnotherBackupsFileIsNeitherReplacedNorAdopted` | real S3 |
| Uploads end | a stall is an error, the CronJob has a deadline, and two alerts watch | `TestAStallEndsWithAnError`, `TestOneCluster`, `TestAlerts` | the names of kube-state-metrics' series, which are from memory |
| ioredis fails calls that it doesn't resend | the guide adds `maxRetriesPerRequest: 0` | `TestTheGuidesSettingsResendNothing`, on versions 5 and 6 | |
| redis-py works, Lua aside | the guide turns retries off, and has a lock that can be released | the same, and `TestTheGuide`, on Debian's and on 7.4 | |
| Lists have no spaces | one reader for every list, and a useless origin is refused | `TestListsAsPeopleTypeThem`, `TestAFlagThatCouldOnlyMisleadNamesTheCause` | |
| Evictions can queue | half of a region's pods may go at once | `TestTwoReclaimedPodsDrainAtOnceIfTheRestCanTakeTheirShards`, of the rendered budget | an eviction: there is no Kubernetes here |
| Settings resolve as in AWS's tools | AWS's library resolves them | `TestAProfileGivesTheRegionTheKeyAndAnEndpointWithAPath`, `TestBrokenCredentialsAreAnError`, `TestABucketIsFollowedToItsRegion` | a machine's role: tests turn the metadata service off |
| Files have no byte order mark | `textfile` reads them, and a token is trimmed where it is checked | `TestFilesAsWindowsSavesThem` | |
| Users pack the npm package first | it installs from its folder, or from a git URL | `TestInstalling`, `TestTheRootPackageMatchesTheClients` | |
| Timers count sleep | an owner looks at its lock when it wakes | `TestAnOwnerLooksAtItsLockWhenItWakes`, with a wall clock that leaps | a device that really sleeps |
| Pods have IPv4 addresses | the chart brackets them, and a server drops brackets that it doesn't need | `TestOneCluster`, and `TestAnAdvertisedAddressMayHaveBrackets` over `::1`, which the old server passes too | a pod network |

## Choices

**The chart's notice.** The review advised a grace period of 15 s. That would also kill every drain of an upgrade after 15 s, when nothing is taking the node away.
So the time that a drain counts on (`noticeSeconds`) is now apart from the time that it may take. The cost is that a large drain hurries in an upgrade too, as a pod can't tell the two apart. `upgrade.sh` moves no data.

**The budget.** With none, a drain of all nodes would leave the pods nowhere to go. With a budget of one, a second reclaimed pod waits for the first's successor. Half lets two of three go.
A release that joins no other holds every copy, and the chart doesn't know whether that is three or five, so it keeps five pods or evicts one at a time. There, a second reclaimed pod may still die unwarned.

**A carriage return in a flag.** Trimming it is right for lists, addresses and tokens. For a path it is not: a server that has run on `/data\r` would start empty on `/data`. So that is refused, unless such a folder exists.

**Stopping at once.** SIGKILL always does. SIGINT still does too, since only a person at a terminal sends it twice.

**UTF-16 without a byte order mark** is not recognised. That would take guessing, and PowerShell writes the mark.
