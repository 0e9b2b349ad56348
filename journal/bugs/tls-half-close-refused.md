# Over TLS, an idle caller that closed its side as it sent was refused

**Fixed.** Failed calls. Found by a review of the documented limits.

**Cause.** TLS's goodbye hides from the kernel's times when the request came. So [the caller's wait](write-outlives-its-caller.md) was counted from the server's last bytes, and its idle time passed for waiting.

**Fix.** The Redis and HTTP frontends note when a request woke their reader. A close within 20 ms of that came with the request. The note is not made if the process has just stood still for 290 ms or more, since the request may then have lain unread.

**Cost.** A shorter stall may go unseen. If a caller gives up during one, and the server wakes within 20 ms of that close, the write starts. So it would if the close had taken 20 ms longer on its way.

**Test.** `TestACallerThatClosesAsItSendsIsServedOverTLS`.
