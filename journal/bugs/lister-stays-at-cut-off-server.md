# A client that only listed never left a cut-off server

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** One server of six was cut off from its peers, and still answered pings. Every listing of its client failed at its deadline.

**Cause.** Only reads and writes count when a client judges whether its server has stalled, since a page may just be slow.

**Fix.** While a page is outstanding, Go and TypeScript read a name under its prefix once a second. If that read stalls, they move as usual. A page that is only slow is never given up. C# has no listings.

**What it costs.** One read for each second that a page takes.

**Tests.** `TestAClientThatOnlyListsLeavesACutOffServer` in `test/faults`, and "a server that holds a listing and a read is left" in `TestRules`.
