# After `confirm-time` beside a cut-off home, the heal left every server in doubt

**Fixed.** Hang. Found by an outside tester.

**How it showed.** The cluster clock had a lead. A home with three servers of five ran on behind a cut, while the other two restarted and got `confirm-time`. Over 35 s after the heal, all five still refused a time to live.

**Cause.** `Confirm` counted only the default space's shards, and missed the home's running majority. So there were two confirmed times. After the heal the home's was the median of the servers, so it stayed, and the others wouldn't step forward without a quorum.

**Fix.** The clock had one list of shards for two questions. *What is the time?* is still left to the default space, since one region may be a majority of any other. *Which times have been used, or may be in use?* now counts every space (`Voters.everySpace`). That covers:

- an operator's word and a proposed time, which need a server in every majority of every shard;
- an election by all members, and [the time from which it resumes](lead-resumes-before-homes-time.md);
- [whether to save the time](cut-off-home-saves-no-time.md);
- a denial by a restarted server. A home's majority now outlasts that, as no earlier time can have been confirmed without it.

A set clock also gives way to a quorum's time, whatever the median. So the heal ends even a word that falsely named the home as stopped.

**Cost.** With a lead, `confirm-time` beside a dark home now asks that its servers be named as stopped. Where every member must be heard, that includes those with seats only in other spaces.

**Tests.** `TestAWordBesideACutOffHomeLeavesNoDoubtAfterTheHeal`, `TestAWordAsksAboutACutOffHomeAndTheHealEndsEvenAFalseOne` and `TestACutOffHomeKeepsTheTimeWhenOneServerRestartsWithASlowClock` in the simulator.
