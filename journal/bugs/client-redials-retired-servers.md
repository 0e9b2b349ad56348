# A routing client in another region dialled its region's retired servers for ever

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** A routing client's region had lost all its servers, and the client had moved to another. It went on dialling each of them every few seconds, where two attempts are promised.

**Cause.** Only a shard map ends a link, and a server of another region sends none.

**Fix.** In Go and TypeScript, a link that has failed twice waits for as long as the client is in another region. C# doesn't route.

**What it costs.** Such a link is made again only once the client has gone home.

**Test.** `TestARoutingClientInAnotherRegionStopsDiallingItsOldServers` in `client`.
