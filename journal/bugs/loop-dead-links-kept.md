# Servers with frequent hiccups never gave up a dead link

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** Three servers each stood still for 150 ms every 2 s, and a firewall forgot their connections. The cluster was down for 947 s, until TCP gave up.

**Cause.** A link is closed after 5 s of silence. Each pause of the process started that wait again.

**Fix.** A pause is now left out of the wait, which goes on. It costs nothing.

**Test.** `TestServersWithHiccupsGiveUpDeadLinks`, with a real firewall.
