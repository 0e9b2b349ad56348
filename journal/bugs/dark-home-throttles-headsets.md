# While one home was dark, a TypeScript client failed its large writes in the healthy spaces

**Fixed.** Failed calls. Found by a tester of the clients. New since `50514f07`, with that client's throttle.

**How it showed.** A home died, and another client of the same server went on with 150 puts a second there. A headset put 20 KB ten times a second in that space, and as often in the default space. 198 of about 350 of the latter failed unsent.

**Cause.** The idle server [said that it was short of CPU](dark-home-narrows-window.md). That turned the throttle on, and the dark space's writes took all of it.

**Fix, cost and test.** Those of the server's signal. No client has changed.
