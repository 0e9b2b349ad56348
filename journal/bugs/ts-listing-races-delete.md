# In TypeScript, a listing gave a name just after its client's delete had returned

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** With no fault. A listing's loop awaited a put, while merged deletes of the names to come were under way. In 50 listings, 42 names came after their deletes had returned.

**Cause.** A checked name takes several microtasks to reach the loop. If the loop had awaited a call, it went on in the task that also delivered other answers.
A delete could then be noted after the check, and still reach the application first. A listing's own reads, and the writes that it had held back, could do the same. Only a page's first name had a task of its own.

**Fix.** A name on which a call is under way is checked and given in a task of its own, if any call has returned since the listing last had one. The reads at its end are followed by such a task too, and the writes that it had held back go on in one. C# has no listing.
A first version waited for every name with a call under way. That let events in between a busy client's last page and the listing's end, which then lacked their names.
A second let those writes go just before a name, and they raced the next. A tester saw that for 5 names in 18,000, with several listings at once on a busy client.

**Cost.** One task for each such name, and a count for each call. A write that a listing has held back may return just after a later one. They take effect in order all the same.

**Tests.** "a listing never gives a name after its delete has returned, however closely its loop follows the answer", "a listing never gives a name after the return of a delete that it had held back", and "a listing whose loop never waits ends in the task of its last page, though calls are under way".
