# A server that a test had paused could still vote

**Fixed.** A fault in the tests, not in the product. Found by a developer.

**How it showed.** `TestASecondRecoveryUndoesNoUpdateWithAGivenUpPut` twice found an extra, empty value under `lost+found/`, in several hundred runs on busy cores. That is the value of the write with which `syncAllBut` makes a member sync.

**Cause.** That write is meant to need the member, since the third server is paused. But `SIGSTOP` goes to one thread, which stops the others only when it gets a core. If the third server votes first, the member can be killed without the write, and the recovery rightly saves it.
The two failed runs were not traced. A loop on busy cores paused two servers of three and then wrote: 5 of 1,183 writes were acknowledged.

**Fix.** `Pause` waits until a thread has stopped, by when the kernel has told the others. In the same loop, none of 2,608 writes was acknowledged.

**Test.** `TestPauseWaitsUntilTheProcessHasStopped`.
