# A transaction that was repeated with its `Idempotency-Key` paid twice, if its steps came in another order

**Fixed.** Found by a tester of HTTP, in plain use: the caller built its retry from a map.

**How it showed.** A commit moved 50 from Ada to Bob, and was sent again with the same key and its steps swapped. Both got 200, and Bob had 100.

**Cause.** A key's record was named for the first step's object, so the repeat found none.

**Fix.** A commit also claims its key for its place, which all its steps share. That record holds only the digest of the arguments, and a repeat with any others gets 422.

| option | verdict |
| --- | --- |
| name the one record for the place | The simplest. But during an upgrade, old and new servers would look for different records, and a restart is just when callers repeat. Every such repeat would pay twice |
| claim the place, and then the first step | Two more round trips |
| **claim both at once** | Chosen. No more time. If two different commits race under one key, both may get 422, and neither is applied |

**Cost.** A keyed commit keeps two hidden names for ten minutes, and is charged for one. A key can no longer be shared by two commits in one place. A reordered repeat that reaches a server which is not yet upgraded still escapes.

**Test.** The commits on `{till}` in `TestTransactionsAndLogsOverHTTPAndTheCommandLine`.
