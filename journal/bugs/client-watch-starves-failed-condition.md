# A watch of a busy object starved a failed condition on it

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** It came with the fixes for [going backward](../watching.md#one-record-for-every-call) and [unknown writes](../order-of-calls.md#a-write-that-ends-as-unknown). A conditional put was sent again whenever an event had overtaken its answer, which on a stream of puts was always. It ended at its deadline, in all three clients.

**Fix.** A call asks only once more, and events wait for that answer.

**Test.** `TestAConditionFailsOnABusyObjectThatIsWatched` in `test/conformance`, for all three clients.
