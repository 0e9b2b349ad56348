# A listing gave a name that had been deleted before it began

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** With no fault, one client had listings that overlapped, and deleted a name while one of them gave it. The others gave it too, even one that began after the delete had returned. Go and TypeScript.

**Cause.** A server answered "unchanged" to a read that knew the version of a delete, and clients take that for *present*.
[A listing's reads of its doubts](listing-holds-writes.md) had begun to send such versions. An application could too, from a watch's event, to `GetIfChanged` or in `If-None-Match`.

**Fix.** A server answers "not found" to such a read, on every port. Listings no longer send the version of an absence, so they are right with older servers too.

**Cost.** A listing reads such doubts 8 at a time, not 64. An application's own read with such a version is still answered wrongly while an older server coordinates it.

**Tests.** `TestADeletedObjectIsNeverUnchanged` and `TestOverlappingListingsShowNoDeletedName` in `test/faults`. `TestADoubtIsNotSettledWithTheVersionOfADelete`, and its twin in TypeScript.
