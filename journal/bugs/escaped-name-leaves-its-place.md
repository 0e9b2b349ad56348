# A binary name went backward under a prefix that isn't ASCII

**Fixed.** Wrong answer. Found by a tester.

**How it showed.** In TypeScript, 8 of 292 events under `{café}/` were older than a finished get. C# had the same mistake.

**Cause.** A name that isn't UTF-8 has all its high bytes escaped, those of its prefix too. As a string it was no longer under the prefix.

**Fix.** Where the two strings first differ in a high character, their bytes are compared. To escape only the bad bytes would have changed names that applications hold.

**Cost.** None.

**Test.** The rule "a binary name stays in its place".
