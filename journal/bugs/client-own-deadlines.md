# An owner's put had no deadline, and an owner heard of its loss late

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** Both were suspected from the code. Without a server, an owner's put waited for the lock's whole time to live. And after a failed renewal the owner slept for up to a twelfth of that time,
so it could believe that it owned an object which another had taken. Its writes were still fenced.

**Fix.** In all three clients the put has the usual deadline, after which nothing more is sent for it, and the sleep ends when the lock may.

**Tests.** `TestAnOwnersPutHasTheDefaultDeadline` and `TestAnOwnerHearsOfItsLossBeforeItsLockCanGo` in `client`, and "Own and an owner's put keep their deadlines" in `TestRules`.
