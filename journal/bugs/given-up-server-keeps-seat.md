# With five copies, a server that was given up kept its seat, and tore a place

**Fixed.** Wrong answer, after a `recover` that had proved the place whole. Found by reading, and shown on real processes.

**How it showed.** A payment is on three of five members. Two of those are lost, and the third's disk goes back. `recover` ends its wait, and a client pays again from the same account. The two come back. Every server then
said that the accounts added up to 10.

**Cause.** Lost servers make up the numbers when over two members survive. A shard with transactions was excepted only if it had lost its majority, and this one had three members left.

**Fix.** Every such shard that a recovery restarts gets two heirs. Disks that are catching up are chosen last. Without that the test's shard stopped again: the returning servers had the old disk set aside, and it was one of the two.

**Test.** `TestAServerThatWasGivenUpBringsNoPartOfATransactionBack`.
