# A token wasn't charged for the values that its changes of expiry stored

**Fixed.** Security. Found by a tester of the fixes.

**How it showed.** A token that may write 1,000 bytes a second had a megabyte stored again with each change of expiry. So it could keep [the queue of large updates](store-expire-fills-disks.md) full, and delay everyone else's.

**Cause.** A token pays for the values in its requests and answers, and these have none. Its server may not know the object's size.

**Fix.** The coordinator's reply says how much it stored, in a field that replies already had, and the token's byte rate is charged for that.

**Cost.** Changes of expiry of large values now count against `bytes_per_s`, as puts of them do. The size is known only afterwards, so a burst is let through and then paid off: a thousand of a megabyte take half a minute.
Nothing is charged if the coordinator is of an older build, or if its reply comes after the request's timeout.

**Test.** `TestAChangeOfExpiryIsChargedForItsValue`, in `test/security`.
