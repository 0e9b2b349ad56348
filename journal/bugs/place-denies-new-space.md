# A read of a place said "no such space" after the space had been made

**Fixed.** Wrong answer. Found by the tester of clients.

**How it showed.** Somebody read a place of a space that was still to be made, and the server paused. A second read began after `space create` had returned, and got the same error.

**Cause.** The answer to a check ended every watch of the place, even those that had joined since it was asked.

**Fix.** It ends only the earlier ones, as with the watches of an object.

**Test.** `TestALaterWatcherIsNotToldThatThereIsNoSuchSpace`.
