# A listing lacked a name that its client had created while it read another

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** A listing of two names had one in doubt, and read it. While that read waited for its turn, the client created a third. The listing ended without it, well after the put had returned.

**Cause.** The names to add at the end were chosen before those reads.

**Fix.** In Go and TypeScript, a listing reads its doubts until none is left, and only then chooses. A watch could bring a new doubt during each read. So from the second round on, the listing holds back writes and events under its prefix, [as a place does](client-watch-starves-place.md).

**What it costs.** Those wait for about a round trip, in that race. After ten rounds the listing is *unavailable*.

**Test.** "a listing has a name that is shown during its reads" in `TestRules`.
