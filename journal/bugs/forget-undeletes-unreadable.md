# `forget` brought deleted objects back, as unreadable ones

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A set-aside disk had gaps, and had lost the values of 300 objects that updates had made. Those were deleted, and their tombstones collected. After a `forget`, all were listed again, and reads and updates of them failed.

**Cause.** Such a disk can't show that an update's version has been deleted, so [the gate](../eras.md) calls it doubtful. A doubtful value is only saved. But a doubtful tag without its value was taken in place, which is meant for a recovery, even by a copy that went on voting.

**Fix.** A merge that must keep every promise takes no doubtful tag (`rescue/unread.go`). The object is then absent, as it is if the value can be read.

**Test.** `TestOnlyARecoveryTakesAnUnreadVersionThatMayHaveBeenDeleted`.
