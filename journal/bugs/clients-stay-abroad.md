# Clients stayed in another region after their own was back

**Fixed.** Slow calls. Found by a tester of operations.

**How it showed.** All servers were killed and started again. A sixth of the clients were still in another region a minute later.

**Cause.** Two failed attempts mark a server as retired, and only new advice made a client forget that. A cluster that has settled sends none.

**Fix.** A client that is in another region goes on trying the advised servers of its own, after 8 s and then up to 30 s. The server that advises it lists only live ones, so it doesn't dial retired servers for ever.
A client that has settled abroad now waits up to 3 s before it goes home, not 250 ms: a whole region's clients hear of its first server at the same moment.

**Test.** "a client goes home however often that has failed", in `TestRules`.
