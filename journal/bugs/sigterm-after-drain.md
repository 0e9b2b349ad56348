# SIGTERM after `theseus drain` didn't hurry the drain

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** The last server of a region was told to drain, and later got SIGTERM. It went on waiting for a replacement, so it was killed with all its seats.

**Cause.** Only a signal has a notice, at whose end seats go to stand-ins. The server looked for one just once, as the drain began.

**Fix.** The signal is noted whenever it comes, and the drain looks at each of its steps.

**Cost.** None.

**Test.** `TestASignalHurriesADrainThatHadNoDeadline`, in `test/faults`, with `-full`.
