# A watch brought back an object that GetPlace had shown to be gone

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** An event waited for a busy application, the object was deleted, and the application read the place. The watch then gave the deleted value, in all three clients.

**Cause.** A place told the watches of its entries, but not of the names that it lacked.

**Fix.** A place's first state notes the absence of every other name in [the record](../watching.md#one-record-for-every-call). A watch that is then in doubt subscribes afresh.

**Test.** `TestPairs` in `test/conformance`.
