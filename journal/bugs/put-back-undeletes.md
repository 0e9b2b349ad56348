# `put-back` brings back a value that was overwritten and deleted

**Open.** Wrong answer. Found by an outside tester.

**How it shows.** A power cut damages the only copy of an unfinished write, and `put-back` restores the older value. The object is overwritten and deleted, and nobody tidies `lost+found/`. After a second such power cut, `put-back` restores the first value again.

**Cause.** `Saved.KeepDisplaced` saves no displaced delete, and `Server.lastDisplaced` takes any saved version below the unreadable one.

**Known fix.** Record which version each unreadable one displaced, deletes and absences included, and put back only that.

**Test.** `TestPutBackChoosesNoValueFromBeforeADelete` plants the saved version, and asks which value would be chosen. It damages no disk.
