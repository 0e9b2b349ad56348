# A client's own gets kept restarting its watch of a place

**Fixed.** Broken promises of a watch's rate, with no wrong answer. Found by the tester of clients.

**How it showed.** A client watched a place, and also got names there that another was creating and deleting. It needed no fault, and showed in all three clients.
A watch that asked for one event a second got 4 to 6. In a place of 6,000 objects, with a default token, it fell silent for 3 to 4 s again and again.

**Cause.** An absence has no version, so the client couldn't order it against the watch's next event for that name. It subscribed afresh, to the whole place. Each subscription begins with a state, whatever its rate, and is charged as a listing of every name. 6,000 names are 3 s of the default allowance.

**Fix.** The watch first reads that one object, and notes the answer in its own view. The rule that keeps answers from going backward is unchanged: it already let a later read's version replace such an absence.
In the tester's script, all three clients now get 1.2 events a second where they ask for one. In the large place, no silence is over 0.2 s.

| option | why not |
| --- | --- |
| charge only for what is sent | the server still compares every name, so a token could make it work for nothing |
| wait out the period before subscribing again | the silences would stay |
| use the application's own get | other views would take its answer for shown |

**Cost.** A batch with such a name waits for one read, which counts toward its token's limits.

**What is left.** A listing, or a read of the whole place, leaves every new name in doubt. After 64 reads for one of those, the watch subscribes afresh, or it would read every new name for good.
By reading, it also does so if the read fails or finds no version, if a newer absence overtakes the read, and in a space with transactions.

**Tests.** `TestAWatchKeepsItsRateBesideItsClientsGets`, and the rule *a place reads a name that was found absent* in all three clients. The rule *a binary name stays in its place* now answers that read.
