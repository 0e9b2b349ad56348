# After a long pause, a Redis subscriber missed changes and stayed connected

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** A subscriber's server was paused for 40 s. Meanwhile keys of its place were set and deleted. It heard nothing, so a program that had cached one of them kept it for ever.

**Cause.** A watch finds changes by comparing states. Once its tombstone has been collected, an object that came and went leaves no difference.

**Fix.** Tombstones last 12 s. If a place's checks are over 10 s apart, its Redis subscribers lose their connection, as the promise allows.
So do the watchers of one object that has no version both before and after such a gap. Our clients watch again by themselves.

**Cost.** A place that has had a Redis subscriber is checked at least every 2.5 s, however many tombstones it has. Servers with `--eager-tombstone-gc`, which is for tests, don't keep this promise.

**Test.** `TestARedisSubscriberHearsOfWhatCameAndWent` on real servers, and `TestAWatchEndsIfAnObjectMayHaveComeAndGoneUnseen`.
