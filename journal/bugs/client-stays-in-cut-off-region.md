# A client stays in a cut-off region, though it can reach the others

**Open.** Failed calls. Found by an outside tester.

**How it showed.** A region of five servers was cut off from the rest. Two Go clients that could reach every server stayed there, and failed every put from 30 to 60 s into the cut.

**Cause.** A server's advice ignores `CutOff`, so it goes on welcoming clients. A client that gives a server up tries its neighbours first, and after two hops only every 30 s.

**Known fix.** A server that can't serve a client's spaces must say so, and a client that fails at two neighbours should try another region. A trial with `CutOff` in the advice ended the bug, but misses a region with a home.

**Test.** `TestACutOffServerTellsItsClientsToMove`, which is expected to fail. It checks only the server's advice.
