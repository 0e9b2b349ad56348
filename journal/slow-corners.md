# Slow corners: listings, GetMany, backups and restores

**The problem.** Single calls were at their floor on every interface, but nobody had set the bulk features against theirs. [One benchmark](../docs/benchmarking.md#every-feature) now does.
Its first run had a listing of 100,000 names at 8.4 s, a `GetMany` of 1,000 at eight round trips, and a backup and a restore at four to seven times plain gets and puts.

Figures here are single runs on a busy machine, from region a, with three two-core servers and TLS.

## Listings

A page had 1,000 names. It asked 8 shards, found them too few, and asked 32 more, of which it used 13. So it took two round trips, and half its work was thrown away.

| option | 100,000 names | verdict |
| --- | --- | --- |
| as it was | 8.4 s, and 2.2 s of the servers' CPU | |
| **The cursor says how dense the last page's shards were** | 4.4 s, and 1.4 s | Kept. It is what old clients get, and HTTP without `limit` |
| **and pages of up to 50,000 names or 768 KB** | 0.49 s, and 0.73 s | Kept. Redis's pages of 10,000 take 0.67 s |
| The server reads the next page ahead | not tried | A page would be older than its request. A client's own put could then be missing from it |
| Several cursors at once | not tried | Every client would need them, and Redis has one |

A large page takes seconds on a headset's link. So the clients start at 1,000 names, and then ask for a second's worth at the last page's pace. That pace includes the application's loop,
since one that writes a name for each that it is given must not get more than its view can hold. A token's page is at most its `requests_per_s`, or one page's debt could outlast the next one's retries.

A rare prefix still asks all 2,048 shards. That fell from 330 to 210 ms, of which about half is CPU. One message for all the shards that two servers share would cure it, and was not built.
On a slow server that one page outlasted its request every time, so a page now ends after a third of its time, even with no names.

## GetMany

It had 128 reads under way. To have 900 from the start takes one round trip, but 900 values of 64 KB are more than a connection may hold, and a refusal narrows it to 8.
So the first 128 show the sizes, and the rest go together if they would fit: **334 to 99 ms** for 1,000 small objects. The extra width is shared by a client's calls, so several at once aren't refused.
`MGET` does the same (333 to 95 ms), within its share of the token's requests, because a Redis client doesn't retry.

## Backups and restores

| seconds | 100,000 of 128 B | 32,000 of 16 KB |
| --- | --- | --- |
| plain gets; plain puts | 4.2; 5.6 to 6.5 | 2.1; 2.9 to 3.3 |
| backup, before | 22.2 | 11.2 |
| **1,000 reads under way instead of 256, with the listing and the last part's write beside them** | 5.6 | 3.0 |
| restore, and with `--existing overwrite`, before | 27.0 and 27.8 | 22.9 and 16.6 |
| **wider, and with no read of each name in a new cluster** | 22.2 and 15.0 | 20.1 and 13.5 |

The backup's three changes were not timed apart. Each alone would have met another's limit. The cost is a load four times as high for a quarter of the time, and `--parallel 256` gives the old one.

**A wrong guess:** that the restore's time was its writes'. About 9 s went by before the first, to raise the floor of 2,048 shards, 64 for each round trip, twice over. With 256 at once, a restore of ten objects takes 4 s.

**A restore stays slower than plain puts.** It promises to keep what applications write meanwhile, so each write is a conditional put on an object that has had none: a prepare, a proposal and a store, and later a close and a retirement.

| way round that | why not |
| --- | --- |
| Plain puts, since the cluster was empty | It breaks that promise. `--existing overwrite` is this |
| Plain puts with a tag just above the floor, so that any application's write wins | A create's tag is the floor itself, so a lock or a counter that was made meanwhile would be overwritten |
| The same, just under the floor | A read could return the restored value while a create that found nothing is under way. The floor exists to forbid that |

## The command line's listing

`theseus list` still asked for pages of 1,000 names. It now asks for the largest, which a server cuts short by bytes and by time.
In turn on a busy machine, 100,000 names took 4,653, 4,605 and 4,597 ms before, and 653, 654 and 614 after. Using the client's `List` would have lost `--timeout`, which is for each page.
