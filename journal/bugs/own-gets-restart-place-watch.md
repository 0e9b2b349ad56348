# A client's own gets keep restarting its watch of a place

**Open.** Broken promises of a watch's rate, with no wrong answer. Found by the tester of clients.

**How it shows.** A client watches a place, and also gets names there that another is creating and deleting. It needs no fault, and showed in all three clients, in three runs of three.
A watch that asked for one event a second got 4 to 6. In a place of 6,000 objects, with a default token, an object that changed 20 times a second was shown once or twice a second, between silences of 3 to 4 s. When another client made the gets, neither happened.

**Cause, by reading.** An absence has no version, so the client can't order it against the watch's next event for that name. It subscribes afresh, to the whole place. Each subscription begins with a state, whatever its rate, and is charged as a listing of every name. 6,000 names are 3 s of the default allowance.

**Not tried.** The client could settle the one name with a get, as a listing does. That changes the rule that keeps answers from going backward, in three clients, and came too late to be tested as that needs.
To charge only for what is sent would end the silences. But the server still compares every name, so a token could again make it work for nothing.

**Test.** `TestAWatchKeepsItsRateBesideItsClientsGets` is expected to fail. It shows the rate in Go, and not the silences.
