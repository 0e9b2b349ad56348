# A watch could be older than a listing, and a listing older than a get

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** It was suspected from the code, and a scripted server proved it in Go and TypeScript. A listing left a name out, and a watch then gave its deleted value.
Or a listing gave a name after the same client's delete had been acknowledged. The C# client has no listings.

**Cause.** Listings told the watches nothing, and were checked against nothing.

**Fix.** They pass through [the record](../watching.md#one-record-for-every-call). A name that is in doubt costs one read.

**Test.** `TestPairs` in `test/conformance`.
