# In TypeScript, a listing that awaited another gave a deleted name

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** With scripted answers: a listing's loop awaited a second listing, which failed in the task that also answered a delete. The first then gave that name after the delete had returned. It did not show when the second succeeded.

**Cause.** A name [gets a task of its own](ts-listing-races-delete.md) only if a call has returned since the last. The end of a listing didn't count as one.

**Fix.** The end of any listing, place or watch counts.

**Go needs no fix, and could have none.** It checks each name under the mutex that notes a delete, and then yields it. Another goroutine's delete may always return between the yield and the loop's first statement.

**Test.** "a listing whose loop awaits another never gives a name after its delete has returned".
