# One token's nested place watches made a server refuse everyone else

**Open.** Security. Found by the outside review.

**How it showed.** A token watched 900 nested prefixes, and made 500 puts a second that all of them covered. A third of a bystander's puts failed.

**Cause.** Each place read every change, even while its watchers were over their byte rate and were sent nothing. Those reads could take all of the server's calls.

**Fix so far.** While every watcher of a place is behind, the place isn't followed, and is seldom checked. Changes that were put aside are charged for their reads, like others. So a place's reads keep pace with what is paid for. And once all places together have 25,000 reads under way, each may have only two.

**What is left.** The attack no longer fills the server's calls, and the test passes with three cores to itself. But the reads that the token pays for still keep about two cores busy. With two busy loops on the same three cores, 283 of the bystander's 693 puts timed out. Places' reads should count against a subject's requests, or yield to calls.
A tester of the fixes then found that 600 deletes a second of fresh names still fail a third to a half of those puts, even on six cores. The test now makes such deletes too.

**Cost.** A place whose watchers are all behind hears of changes only when one catches up. The periodic checks of a quiet place are still charged to nobody; the limits on watches and watched bytes bound them.

**Test.** `TestNestedPlacesFailNobodyElse`, in test/security, as an expected failure.
