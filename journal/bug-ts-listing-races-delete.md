# In TypeScript, a listing gave a name just after its client's delete had returned

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** With no fault. A listing's loop awaited a put, while merged deletes of the names to come were under way. In 50 listings, 42 names came after their deletes had returned.

**Cause.** A checked name takes several microtasks to reach the loop. If the loop had awaited a call, it went on in the task that also delivered other answers.
A delete could then be noted after the check, and still reach the application first. A listing's own reads, and the writes that it had held back, could do the same. Only a page's first name had a task of its own.

**Fix.** A name on which a call is under way is checked and given in a task of its own, after the listing has let go of what it holds back. C# has no listing.

**Cost.** One task for each such name, and a count for each call.

**Test.** "a listing never gives a name after its delete has returned, however closely its loop follows the answer".
