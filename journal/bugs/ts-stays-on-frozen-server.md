# A TypeScript client that kept reading places never left a frozen server

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** With `getPlace` twice a second, 31 of 40 calls failed in 20 s, and the watches were silent.

**Cause.** Each new subscription restarted the timer of the ping, as if bytes had arrived.

**Fix.** A request can only start that timer or bring it forward. It costs nothing.

**Test.** "new subscriptions don't keep a silent server" in `TestRules`, for each client.
