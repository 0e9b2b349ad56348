# A backup succeeded without a place that always had an object

**Fixed.** Lost data. Foreseen by a developer, and shown by an outside tester.

**How it showed.** During a slow backup, a transaction moved `waiting/{order}` to `done/{order}`. The backup exited 0, and had neither.

**Cause.** The backup found places by listing names and tombstones, page by page. The new name was behind the cursor, and the old one's tombstone was collected before the next page.

**Fix.** That listing now goes in the order of places, which no transaction changes (`node/placeindex.go`). The request is the same, so the `backup` of `a7246072` gains the fix from the servers.

| option | verdict |
| --- | --- |
| List a shard again if it has collected tombstones meanwhile | A large, busy shard would never be finished |
| Keep an index of places | It can't say whether a place has a name under the prefix, so a token would learn of places that it may not read |
| **Search the shard's names for each page** | Built. The search is in slices, and is void if the view changes, as it must before a new tombstone can go |

**Cost.** Each page of 1,000 places looks at all of its shard's names under the prefix, and the token is charged for that. The snapshot of each place already did. It is new work for a shard of mostly untagged names.

**Tests.** `TestABackupFindsAPlaceWhoseOnlyObjectMoves`, `TestABackupListsEachPlaceOfALargeShardOnce`.
