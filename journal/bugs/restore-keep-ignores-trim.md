# `restore --existing keep` undid half of a transaction that trimmed a log

**Fixed.** Found by a tester of backups, in plain use.

**How it showed.** A transaction trimmed two orders from a log and deleted their deposits. `keep` brought back the deposits, and not the orders.

**Cause.** A log counted as unchanged if its last number, its last append's time and its retention were. The dry run had a comparison of its own, which counted entries too.

**Fix.** Both use one comparison, in `same.go`. Each side must have the other's entries, by number, but for those within a second of their expiry.

**Test.** `TestKeepUndoesNoPartOfATransactionThatTrimmedALog`.
