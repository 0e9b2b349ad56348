# In Firefox, a log's follower silently skipped entries after a reconnection

**Fixed.** Wrong answer. Found by a tester of the connectors.

**How it showed.** An `EventSource` followed `?last=0`. Its server was killed before it had had an entry, and five were appended. The page connected again and went on with the sixth. npm's `eventsource` did the same, and Chromium missed none.

**Cause.** A stream with no entry to begin with sent its cursor as an id with no data. The standard allows that, but those clients drop such an event with its id. So they asked for `?last=0` again.

**Fix.** Every id is sent in an event that has data. With no entry, that is an event named `cursor`, which `onmessage` doesn't see.

**Cost.** A program that reads the stream's `data:` lines, and ignores events' names, meets one line that is no entry.

**Test.** The transcript of HTTP's logs in `test/e2e/transactions_test.go`.
