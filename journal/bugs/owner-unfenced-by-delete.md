# After a delete, a former owner's put could take effect

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** Ada's object was deleted, and her next put delayed. Bo owned, wrote and deleted the object. Ada's put then brought it back. The documents forbade such deletes, but nothing refused them.

**Cause.** An owner that found no object put on condition of absence, which holds again after any later delete.

**Fix.** An owner's value goes only in a swap of a version. A put that finds no object ends the ownership. An owner that created its object renews its lock before its first put lands, as the creation may have been late too. We rejected creating the object again, empty: that write could itself land late.

**Cost.** An owner whose object is deleted or expires must call `Own` again. The first put of a new object takes two more updates.

**Test.** The rules "a delete ends an ownership" and "an owner that created its object looks at its lock". The other rules for owners now start from an object that exists.
