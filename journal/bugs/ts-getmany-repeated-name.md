# In TypeScript, a `getMany` with a name twice showed it older than a watch had

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** With no fault, a place's watch showed 544, and a `getMany` that had the name twice then returned 540 for the first.

**Cause.** It read the name once for each position. The second answer was recorded at once, and a place's waiting batch showed that in place of its own. Go drops repeated names, and C# has no such call.

**Fix.** It reads each name once. A call with a repeated name costs a copy of its values.

**Test.** "getMany reads a name once, however often it is given".
