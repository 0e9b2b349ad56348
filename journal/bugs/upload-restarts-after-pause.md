# A long pause of a slow uplink threw a large put away

**Fixed.** Failed calls. Found by a review of the journal.

**How it showed.** Against scripted servers, all silent for some seconds during a slow upload: the client gave the attempt up, and ignored its answer. [An earlier fix](client-upload-pause.md) covered pauses of up to 2 s.

**Cause.** Silence on one connection can't tell a frozen server from a paused link.

**Fix.** Each client looks for another server as before, but keeps the upload until a second connection has answered a ping. It then waits as long again, up to 2 s, for TCP to send what was lost. If the old server is heard by then, the upload goes on.

**Weighed.** A longer fixed wait would keep calls at a server that really is frozen.

**Cost.** Calls behind a slow upload leave a frozen server later, by about twice the time to connect. If TCP takes over 2 s to resume after the link has, the upload still starts again.

**Test.** "a slow upload outlasts a long pause of its link" in `TestRules`, with mutants.
