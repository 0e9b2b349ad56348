# `put-back` brings back a value that was overwritten and deleted

**Fixed.** Wrong answer. Found by an outside tester.

**How it shows.** A power cut damages the only copy of an unfinished write, and `put-back` restores the older value. The object is overwritten and deleted, and nobody tidies `lost+found/`. After a second such power cut, `put-back` restores the first value again.

**Cause.** `Saved.KeepDisplaced` saves no displaced delete, and `Server.lastDisplaced` takes any saved version below the unreadable one.

**Fix.** The name of a displaced version has a hash of the unreadable tag that displaced it, and `put-back` takes no other. A displaced delete is saved as an empty value under `lost+found/deleted/`, and rules out an older value from a member that had missed it.
Saving the deletes alone would not do. An acknowledged write that is damaged on every member displaces nothing.

**Cost.** `put-back` doesn't find what an earlier release has saved. Such a value is still under `lost+found/`, and can be put by hand.

**Test.** `TestPutBackChoosesNoValueFromBeforeADelete` plants the saved versions, and asks which value would be chosen. It now plants them under the new names, and also plants a delete.
