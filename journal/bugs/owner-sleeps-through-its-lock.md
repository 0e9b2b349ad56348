# An owner that had slept heard late that it had lost its object

**Fixed.** Late news; writes were fenced all along. Found by checking the code's assumptions about clocks.

**Cause.** Timers stand still while a device sleeps. A woken owner renewed up to a third of its time to live late, and without a server it held on for all of it.

**Fix.** An owner looks at the wall clock twice a second, and renews when either clock says so. To end the ownership by the wall clock alone would let a clock that was set forward cost every lock.
So the servers decide, and only if no renewal succeeds within 2 s does the wall clock.

**Test.** `TestAnOwnerLooksAtItsLockWhenItWakes` builds each client with a wall clock that leaps. No real device was put to sleep.
