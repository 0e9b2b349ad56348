# A client that uses a dark space keeps changing servers

**Open.** Slow calls. Found when spaces were added to the clients.

**How it shows.** A space's home is dark, and a client elsewhere goes on using it, and another space too. [In 25 s](../naming-spaces.md#one-connection-and-a-dark-home) it moved 5 or 6 times, at times out of its region.
No call in the other space failed, but the slowest took 154 ms, against a median of 2.

**Cause.** A client takes a call that hangs, or a watch that fails, as a sign that its server is cut off. It stops moving after two such servers in a row. But any success resets that count, and the other space supplies them.

**Not tried.** A count that no success resets would keep a client for 30 s on the third server that really is cut off. The server knows which it is. So its pong, and its refusal of a watch, should say whether it reaches a majority of the default space.

**Test.** `TestADarkSpaceDrivesNoClientFromItsServer` in `test/faults`, an expected failure.
