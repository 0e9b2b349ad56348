# A page's receipt told when a forbidden object was written

**Fixed.** Security. Found by an outside tester.

**How it showed.** A token for `{lobby}/` asked for a page with that prefix, in the place of `users/ann/location`. The receipt had the microsecond of that object's last write.

**Cause.** The right was checked on the prefix, but the name chooses the place.

**Fix.** If no name in that place could have the prefix, a page or a replay needs the right to read the name too. A place's revision still tells of writes to its other names, as every version in it does.

**Cost.** None.

**Test.** "a page of another place" in `TestEachStepOfATransactionNeedsItsOwnRights`.
