# One visitor's write of 20 bytes froze the plaza for everybody

**Fixed.** Found by a tester of the examples, in Chromium.

**How it showed.** A visitor put `{"x":{"toString":0}}` in a shared thing. Every tab stopped showing changes, and so did every new one.

**Cause.** `Number` throws on such an object, and that ended the one loop over the place's watch.

**Fix.** Every value from another client passes through `parse`, which now keeps only an object's plain fields. Nothing that it returns can throw as it is converted.

**Test.** "no value that a visitor writes stops another's plaza", in `sdk/typescript/test/market.test.js`.
