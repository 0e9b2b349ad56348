# An HTTP write with a key was refused if its token limited new names

**Fixed.** Failed calls. Found by a developer, by reading.

**How it showed.** With `new_names_per_s`, which every headset should have, the first write of a name with an `Idempotency-Key` got 400 each time.

**Cause.** Such a token's check reads the name first, through the same path as the write. The key's layer took that read for the write, and tried to give it an id.

**Fix.** That layer lets reads pass.

**Test.** `TestAHeadsetsKeyedWritesOverHTTP`.
