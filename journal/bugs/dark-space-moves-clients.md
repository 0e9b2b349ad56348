# A client that uses a dark space keeps changing servers

**Fixed.** Slow calls. Found when spaces were added to the clients.

**How it shows.** A space's home is dark, and a client elsewhere goes on using it, and another space too. [In 25 s](../naming-spaces.md#one-connection-and-a-dark-home) it moved 5 or 6 times, at times out of its region.
No call in the other space failed, but the slowest took 154 ms, against a median of 2.

**Cause.** A client takes a call that hangs, or a watch that fails, as a sign that its server is cut off. It stops moving after two such servers in a row. But any success resets that count, and the other space supplies them.

**Fix.** A client remembers the name of its latest answer or event. Trouble in any other space doesn't count against the server. It causes a small read beside that name, as a slow listing does, and that read counts.
A server that really is cut off is therefore left up to a second later, by the rules' times, and only by a client whose waiting calls are all in other spaces. A client of one space behaves as before.

The trial was repeated once with TypeScript clients, on a busy machine. Two without the fix moved 7 and 8 times, and their slowest put took 234 ms. Two with it, in the same run, never moved, and their slowest took 30.

**What remains.** A client whose last success was in the space that went dark has nothing to compare with. It tries two other servers, and then one in 30 s, until another space answers it. So does one whose token may not read beside that name.

**A wrong first try.** The probe's answer became the name last served, so each probe's name was a byte longer. The scripted server noticed.

**Not tried.** A count that no success resets would keep a client for 30 s on the third server that really is cut off. A pong could say whether the server reaches a majority of the default space,
but that would drive clients out of a home that is cut off and still serves them.

**Tests.** `TestADarkSpaceDrivesNoClientFromItsServer` in `test/faults`, and three rules in `test/conformance/dark_rules_test.go`, for each client.
