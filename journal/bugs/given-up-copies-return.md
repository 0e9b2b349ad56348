# Copies that a recovery had given up tore places and undid adds

**Fixed.** Lost data, and parts of transactions. Developers and testers found these during unreleased work, and showed them on real processes. Each had a fix of its own there. [The rules of recovery](../eras.md) replace those, and the tests are kept.

| name there | how the copy came back | tests |
| --- | --- | --- |
| `forget-merges-given-up-copy` | Its server ran during `forget`, or a second `recover` | `TestForgetBringsBackNothingThatARecoveryGaveUp`, `TestASecondRecoveryMixesInNothingThatTheFirstGaveUp` |
| `given-up-server-keeps-seat` | With five copies, it had kept its seat | `TestAServerThatWasGivenUpBringsNoPartOfATransactionBack` |
| `orphan-brings-back-given-up-put` | As an orphan, or a set-aside disk | `TestASecondRecoveryUndoesNoUpdateWithAGivenUpPut`, `TestForgetTakesNothingThatWasGivenUpFromAnOrphan` |
| `second-recovery-merges-undated-copy` | With its record damaged | `TestACopyWithNoRecordUndoesNoUpdate`, `TestPlacesAreWholeWhenServersReturnAfterASecondRecovery` |
| `proof-passes-given-up-delete` | With a tombstone, in the orphan that became the heir | `TestASecondRecoveryServesNoDeleteThatTheFirstGaveUp` |

**Cause.** Merges compared tags from the two sides of a recovery.

That work could hold a shard back, and its tests accepted that. They now require the shard to serve.
