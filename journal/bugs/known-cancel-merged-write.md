# Cancelling one merged write left the others unknown

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** In TypeScript, the last of 51 merged adds was cancelled, and the other 50 ended as unknown with no fault. C# had the same flaw.

**Cause.** The group's request ran as its last caller's own.

**Fix.** In all three clients it belongs to none of them, and [runs until the latest of their deadlines](../order-of-calls.md#reads-and-adds).

**Tests.** `TestCancellingAMergedWriteFailsNoOtherInTypeScript`, and "a group outlasts its last write" in `TestRules`, for each client.
