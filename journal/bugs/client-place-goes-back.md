# A place's watch showed older values than its client had read

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** With no fault, a headset that read a hot score in each frame was shown an older score in up to a third of the place's changes, in all three clients.

**Cause.** Only the watches of single objects were checked against what other calls had shown. Nor was a get, a failed condition or `GetPlace` checked against a watch that had overtaken it.
And in Go and TypeScript, a read between merged writes waited for its own answer, which it didn't need, while later reads returned.

**Fix.** Every reader passes through [one record](../watching.md#one-record-for-every-call), which also has the cost.

**Tests.** `TestPairs` and `TestBusyPlace` in `test/conformance`, and the cases of `TestRules` in `pin_rules_test.go`.
