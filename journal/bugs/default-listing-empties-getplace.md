# A listing of the default space emptied a `GetPlace` in another

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A place of 200 objects was read as empty, in Go and TypeScript.

**Cause.** Qualified names were compared as strings, so the default space's empty prefix covered every space. The listing's end marked them all as absent.

**Fix.** That of [its sibling](default-listing-hides-other-spaces.md).

**Cost.** None.

**Test.** The rule "a listing hides nothing in another space".
