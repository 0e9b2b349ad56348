# A Redis command was parsed again for every byte that arrived

**Fixed.** Security. Found by a tester of security.

**How it showed.** A token with no rights sent 4,095 arguments, and the last one a byte at a time. Honest calls took up to 5.8 s.

**Cause.** The parser kept nothing between reads, and built the list of arguments each time.

**Fix.** `arrival` remembers how far it has followed the command's lengths, and calls the parser once the command is whole or can't be right.

**Cost.** A bulk string with no digits in its length is now a protocol error, as in Redis.

**Test.** `TestACommandThatTricklesInIsParsedOnce` and `FuzzArrival`, in internal/frontend/resp.
