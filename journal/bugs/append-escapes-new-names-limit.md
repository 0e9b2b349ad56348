# After one put, a log's appends escaped the limit on new names

**Fixed.** Security. Found by an outside tester.

**How it showed.** A token limited to 5 new names a second put the entry numbered 0, and then appended 3,500 in 5 s.

**Cause.** An append was charged only if that entry's name was new to the subject.

**Fix.** Every append counts, after the commit's other new names. The same token now makes 30.

**Cost.** None.

**Test.** `TestEveryAppendCountsAsANewName`.
