# In TypeScript, a value's text lost a leading byte-order mark

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** A string that began with U+FEFF was stored whole, but `text()` returned it without. `TextDecoder` drops the mark by default.

**Fix.** `text()` keeps it, as C# does. `json()` still skips it. It costs nothing.

**Test.** "a value's text keeps a leading byte-order mark" in `sdk/typescript/test/rules.test.js`.
