# A full server that was behind refused deletes of objects that exist

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** A server filled up before it had caught up. Its clients' deletes of the objects that it lacked were refused as full.

**Cause.** A delete of an unknown name adds a tombstone, so it is refused when a member is exhausted. The coordinator judged that by its own copy, which could never catch up.

**Fix.** The router takes a refused delete to the other members, and passes the refusal on only when every member that is not suspect has given it. Simply letting such deletes through would have let tombstones fill the disk.

**Cost.** A round trip to each member, for a delete that is refused.

**Test.** `TestAFullServerThatIsBehindDeletes` in `test/security`, with `-full`.
