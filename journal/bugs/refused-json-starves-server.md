# Refused HTTP commits held up a server

**Fixed.** Security. Found by a tester of tokens.

**How it showed.** A token that could only read, once a second, posted 50 KB to `/v1/commit` hundreds of times a second over 300 connections. All got 403, and another client's gets took up to 12 s. It is [refused frames of steps](frames-of-steps-starve-server.md) again, over HTTP.

**Cause.** A body was parsed before any right or rate was checked, and a refused request cost its sender nothing. Every connection parsed at once. One U+FFFD in a string also ran a regular expression over all of it.

**Fix.** A commit's or a snapshot's JSON is paid for before it is parsed. Its meter is apart from those for requests and bytes, since to charge those twice would halve a token's limits. It allows four times their sum, at 256 bytes for a request. A subject parses one body at a time, and bodies of over 4 KiB use at most half of the cores. A plain loop has replaced the regular expression.

**Cost.** A subject that sends JSON of over four times the size of its values, at its full `bytes_per_s`, is refused sooner.

**Test.** `TestRefusedJSONIsPaidForBeforeItIsParsed` and `TestASubjectParsesOneBodyAtATime`.
