# `ReadLog` gave no entries, and no error, for a log that was never empty

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** A log kept five entries, and got sixty a second. Of 20 reads from `Oldest` or `Last(5)` in another region, 15 to 18 were empty, and the rest had too few. Keeping 50 at 20 a second, `Last(50)` gave 48 or 49.

**Cause.** A read takes the head, and then a page of entries at a later moment. It judged that page by the old head. So it passed over the entries that had been trimmed since, and threw away those that had been appended. The simulator's oracle allowed exactly that: it asked only that the skipped entries be gone by the end of the call.

**Fix.** If the entry that was due has gone, and the place has changed between the two moments, the reader replays the transactions between them. That gives it the head of the page's own moment, and it answers by that. The oracle now holds an empty page to its own moment.

Two other ways were weighed. A page from the start of the log's span has the head in it, but then come all the tombstones of the last seconds, which can be many pages. A page that also names the head needs a new field between servers, since an earlier release would take the head for the page's last name.

**Cost.** One more round trip for such a read, and three more if nobody has read or followed the place in the last 5 s. A log that outruns its reader six times gives *unavailable*. If over 2 MB is written to the place during one read, the replay is refused, and a page that has entries is answered by the earlier head: its entries are the oldest, but `Last` is a moment stale.

**Test.** `TestABusyLogIsReadAtOneMoment`, and the planted bug "a log's page is judged by an earlier head".
