# A headset's writes made everyone's read of its place come back empty

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** After 31 empty puts under a headset's own prefix, 9 of 10 reads of the place lacked acknowledged objects, some of them all 20.

**Cause.** A member answers an index with "unchanged" if the sum of its entries is the asker's. That sum was the XOR of public hashes, and a new reader's was zero.

**Fix.** The sum is keyed with a secret of the servers, and so is the sum of no entries. [digests.md](../digests.md) has the rule and its cost.

**Test.** `TestSteeredDigestsHideNothing` takes an index after the attack.
