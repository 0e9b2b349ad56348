# With a slow token source, one death failed the Go client's calls

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** The source took 2.1 s, and the client's server was killed. The next get failed, after the source had been asked eight times and five healthy servers had been blamed.

**Cause.** The token was fetched within each dial's time limit, which starts at a second.

**Fix.** It is fetched once for each round of attempts, with 5 s of its own, as the other two clients already did. A call still waits for the source. The fix costs nothing.

**Test.** `TestATokenSourceMayTakeLongerThanADial`.
