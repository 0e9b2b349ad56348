# A listing of the default space hid other spaces' objects, and gave their names

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A listing of another space ended with 1 of its 20 names, in Go and TypeScript.

**Cause.** Qualified names were compared as strings, so the default space's empty prefix covered every space.

**Fix.** One function in each of the two clients compares a name with a prefix, and knows of spaces. C# has no listing, and a place's prefix is never empty.

**Cost.** None.

**Test.** The rules "a listing hides nothing in another space" and "a listing gives no name of another space".
