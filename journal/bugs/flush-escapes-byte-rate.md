# A withdrawal read the whole value, and nobody was charged

**Fixed.** Security. Found by a tester of security.

**How it showed.** One token's withdrawals of plain deletes of 1 MiB objects made servers send each other 12 times its `bytes_per_s`.

**Cause.** The rate was charged for the value in the answer. A Flush reads the value and answers with none, and so does the withdrawal of an update.

**Fix.** Both report the size that they read (`Result.Unsent`), and it is charged. So is a value that is kept from a token that may not read it.

**Cost.** A withdrawal counts as a get of its object. Nothing changes on the wire.

**Test.** `TestAWithdrawalIsChargedForWhatItReads`, in test/security.
