# A client stays in a cut-off region, though it can reach the others

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** A region of five servers was cut off from the rest. Two Go clients that could reach every server stayed there, and failed every put from 30 to 60 s into the cut.

**Cause.** A server's advice ignores `CutOff`, so it goes on welcoming clients. A client that gives a server up tries its neighbours first, and after two hops only every 30 s.

**Fix.** When a third server in a row serves nothing, each of the three clients tries the other regions, at most every 10 s. A cut-off server soon advises only its own region, so the client keeps the last servers that it was advised of each, and asks the stable name too.

**Why not the server's advice.** A trial with `CutOff` there ended this case. But a region with a home serves some spaces, and only the client knows whether its own calls succeed. And every survivor of a lost majority would turn clients away, the operator's among them, with nowhere to send them.

**Cost.** Three stalls take about 6 s, so calls of the cut's first seconds can still fail. A client whose only space is dark changes region every 10 s, until it is served. Clients of earlier releases still stay.

**Test.** "a region that serves nothing is left" in `TestRules`, with a mutant for each client. It replaces `TestACutOffServerTellsItsClientsToMove`, which required the trial's advice, and not that any client gets away.
