# A Go client with a watch and short deadlines never left a frozen server

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** With a deadline of 80 ms, every get failed for as long as the server was frozen.

**Cause.** Each new call was meant to hurry the timer of the ping, but could also put it off.

**Fix.** A request can only start that timer or bring it forward. It costs nothing.

**Test.** "hasty calls don't keep a silent server" in `TestRules`, for each client.
