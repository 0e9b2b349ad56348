# A device that lost its network and slept past its token lost its watches

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** In all three clients, 18 of 30 watches ended with "the token has expired", though the token source always gave a valid one. The devices had been cut off for a few seconds, and then paused for longer than their tokens had left.

**Cause.** A client takes one token for a round of attempts to connect, and one with no network is nearly always in a round. It woke, went on with the old token, and took that round's refusal for final.

**Fix.** The first refused round after a connection doesn't count. The next one asks the source again. A client's first connection still fails at once.

**Cost.** A client whose token is really refused learns that one round later.

**Test.** `TestATokenThatLapsedInASleepEndsNoWatch` in `test/security`, for Go. TypeScript and C# were checked with the tester's script, in which 15 of 15 watches then carried on.
