# A transaction's change of expiry escaped the byte rate

**Fixed.** Security. Found by an outside tester.

**How it showed.** A token limited to 1 MiB a second changed the expiry of a 1 MiB value over 100 times in 8 s.

**Cause.** Only a plain change of expiry was known to store its value again.

**Fix.** One function, `costOf`, works out what any update stores and reads. Both the budget and the token's rate go by it. Nine such changes are now applied.

**Cost.** A commit pays for those bytes even if it fails.

**Test.** `TestATransactionIsChargedForWhatItReadsAndStores`.
