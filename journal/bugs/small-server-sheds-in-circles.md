# A small server took a group of shards and shed it, again and again

**Fixed.** Failed calls. Found by a developer.

**How it showed.** By reading. If one group takes a server from under 80% to full, its shards refuse growth each time that they are there.

**Cause.** The plan counts shards. A server that had shed the group was no longer nearly full, and so was given it back for balance.

**Fix.** A full server adds up the bytes and the names that it drops (`shedding` in `server/capacity.go`). It goes on calling itself nearly full for as long as it would be so with them, and is given nothing for balance. Deletes or a larger disk end that at once.

**Cost.** Such a server may say that it takes no shards while it has much room. It can't see the shed shards shrink, so it forgets them after an hour or at a restart, and may then take and shed the group once more.

**Test.** `TestAServerTakesNoShardBackThatFilledIt`.
