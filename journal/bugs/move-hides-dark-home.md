# Moving a space hid that its dark home might still be taking writes

**Fixed.** Lost data, if an operator went on to `recover`. Found by an outside tester.

**How it showed.** With a home stopped, `space move` to another region exited 0. `status` and `recover` then no longer warned of two histories, and the alert's metric fell to 0, though no shard had moved.

**Cause.** A home was dark if the region that the catalogue named had no server up. A move changes that name. By reading, a new server in the old region, on this side of the cut, had the same effect.

**Fix.** The warning goes by the seats, which only the shard's own majority or a recovery can change. It is given while a majority of some configuration can't be reached, and is in one region or of unknown regions (`Silent` in `core/node/spacehealth.go`).
`status`, `recover`, `space move`, the dashboard and the metric all use it, and the metric keeps the label of that region. What `recover --spaces`, `forget` and `/readyz?whole` leave out goes by the same region, and still needs all of it to be dark.

To refuse the move would not have been enough, since a home can go dark just after one. It is also harmless: the shards move when the home is back.

**Cost.** The warning and the alert also come when two servers at home die together beside a third. Those look the same as a zone that is cut off, which does go on serving.

**A lead that was tried with it.** A server that had joined since a region went dark listed that region's servers under `?`. That was so: `status` didn't use the regions that servers record and pass to newcomers. It does now.
The proof that a place is whole already used the record. But the list of servers that are down with their home did not, so by reading, `recover --spaces` at such a server refused because of one that had no seat in a stopped shard. It uses the record too.

**Test.** `TestNoCommandHidesThatAHomeMayBeServing`.
