# A peer's log called a disk old that had only rebooted

**Fixed.** A false warning. Found by a tester.

**How it showed.** Once, in a storm. It repeats if a peer is frozen while a server starts twice: 16 warnings in eight rounds. The server kept its id.

**Cause.** Both starts' greetings wait at the frozen peer. If it takes the later first, it rightly refuses the earlier, on a connection whose process has ended.

**Fix.** The refusal of an earlier start is logged as that, and not as a warning. A disk that really is old still says so itself when it is set aside.

**Test.** `TestADiskThatHasOnlyRebootedIsNotCalledOld` (`-full`).
