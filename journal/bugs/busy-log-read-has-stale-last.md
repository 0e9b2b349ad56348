# `ReadLog` can give a stale `Last` for a very busy place

**Open.** Wrong answer. Found by a developer.

**How it shows.** Not seen on real servers. This is what [`busy-log-reads-as-empty`](busy-log-reads-as-empty.md) left.

**Cause.** A read takes the head and then a page, and replays the transactions between them if entries have gone meanwhile. A replay of over 2 MB is refused, and the page is then answered by the earlier head.

**Proposed fix.** Have the page name its head. That needs a new field between servers.

**Test.** `TestALogThatOutrunsItsReplaysIsReadAtOneMoment` is expected to fail.
