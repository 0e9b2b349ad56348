# Pings, lists of members and refused requests had no limit

**Fixed.** Security. Found by a review of the documented limits.

**How it showed.** Any valid token could keep a server's processors busy with them. No failed call is known.

**Cause.** Limits worked by refusing, and a refusal costs as much as such an answer.

**Fix.** Every frame, Redis command and HTTP request of a subject is counted. Beyond ten times its `requests_per_s`, and at least 20,000 a second, its connections are read more slowly. Nothing more is refused.

**Cost.** One more lock and reading of the clock for each request with a limited token. That wasn't measured.

**Test.** `TestWhatIsFreeOrRefusedIsPaced`.
