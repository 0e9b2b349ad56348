# Damage costs only what is damaged

## The problem

Until `4d7cf3e` the store had one answer to every read that went wrong: set the whole disk aside and start as a new server. That is safe
for one server, and a review showed that it is dangerous for a cluster, because the triggers are correlated.

- Two servers ran out of file descriptors for 3 s. Both called their data damaged, and 32 of 32 shards lost their majority.
- One server died while another had a flipped bit that nobody had read. Re-replication read it, and half the shards lost their majority.

Ganesan et al. (FAST 2017) found the same pattern in most replicated stores: redundancy is there, and a local fault is answered without using it.

## Options

| for a damaged value | cost of one flipped bit | |
| --- | --- | --- |
| set the disk aside | every vote of the server | what we had |
| give up the vote in that shard | one vote. With one death besides, that shard has no majority, though every byte survives | only if [a tag is lost](#when-something-is-missing-amnesia-in-some-shards) |
| keep the tag and the vote, and fetch the value | one round trip | **chosen** |

The choice is protocol-aware recovery (Alagappan et al., FAST 2018): store an entry's identity apart from the entry. We already did, for another
reason: each object's head (tag, size, checksum) is under a key of its own, and again in front of the value. Quorum intersection needs only tags, so a copy
that has its tags has forgotten nothing. The repair is an ordinary query that claims to hold nothing, so it needs no new message and works with older peers.

Two details matter, and each is a planted bug in the simulator and in `spec/damage.pml`. The copy must not drop the tag. And a source must not leave
a damaged value out of a bulk copy, since the puller would then count that source toward its majority. The source hands the name back, as it does for values
that didn't fit, and stays silent if it has nothing else to send.

## If no peer has the value

At first reads of that object failed until it was written again, and a handover that needed that copy waited. A fault test then showed how easily that happens: kill a server
while it alone has synced a write, and damage that value. There are two cases, and a copy can tell them apart only by asking a majority that it isn't part of.

### The write never finished: retraction

If that majority has only older versions, nobody was told of the write, so far. The hard part is that the copy has *said* that it holds the tag. That message may be counted much later,
and it is evidence for every lower tag too. A slow write with a lower tag could be acknowledged on the strength of it, with one real copy.

| option | |
| --- | --- |
| every other member promises never to store the tag | Our first sketch. It isn't enough, because of those lower tags. The promise would have to cover a range, be durable, and reach newcomers and retries |
| write the older value again, under a higher tag | The copy never goes back, but the new tag overwrites any write in between, which is then lost |
| a counter in each message, raised by a retraction | A new field on the busiest messages, and durable state on every member. A former member that rejoins could miss it |
| leave the shard and join again | Known to be safe. But it copies the shard, and with three servers leaves no margin meanwhile |
| **do that for the one object** | Chosen |

Evidence already expires: a message counts only up to the configuration after its sender's newest. So the copy stops talking about the object, has the shard go through handovers to the same members,
and then takes the highest version of a majority of the others. There is no new message and nothing durable. The copy keeps the tag until the last step, so it can give up at any moment.
The others see only pulls and handovers. The costs are that a newcomer's warm-up starts again, and that the object has one vote fewer for a few seconds.

Three things were wrong at first.

- **Two handovers are not enough.** A server speaks in a view before it has synced it, so after a restart it may underrate what its old messages cover. We found that by reading, after Spin had passed
  a model without restarts. The count now starts from a stable view that a majority has confirmed, and takes three. `spec/retract.pml` has the first form as a planted bug.
- **The handovers needed the damaged copy.** In the failing test the other two members can't reach each other, so each must fill from the damaged one. It now answers a fill with the version
  that it has gathered from both, after their seals.
- **A fixed time limit** made two slow retractions start again for ever. The limit is now on the time without progress.

### The write may have finished: the tag travels alone

With A damaged, B behind and C down, C may have acknowledged the write. Falling back to B's version could be a stale read. Waiting for C leaves every other object of the shard without a margin, perhaps for good.
So after 30 s, or up to 90 s if a member is having its disk checked, a puller takes the tag without its value, as a damaged value of its own, and the handover ends.

We had rejected that, because C may only be cut off, and would drop its copy on its return. Now the message that releases a former member names the sender's damaged values, and the former member
sends those first. It used to drop its copy unasked if it found the shard in a later joint view, and no longer does. A repair also asks servers that were voted out.

**The price.** If the write had in fact not finished, B's older version has been overwritten. [C's return now undoes that](bugs/known-lone-damaged-write.md). Without it the object stays unreadable until it is written. That takes
a lone write, damage to it, and a second member down for 30 s before the retraction ends. We chose that loss of one object, which is reported, over a shard with no margin.

Once a majority reports the *same version* unreadable, a puller doesn't wait. Our first rule counted reports of any version. The simulator then lost an object, whose tag
spread because another member had a damaged value of another object. `spec/unreadable.pml` lets a puller stop waiting at any moment, and has four planted bugs.

## Damage to Pebble's own files

*[One log](log.md#damage) has since replaced Pebble, and with it the rebuild, the sums and the scavenger. Amnesia is as described here.*

Values under 1 KB lie in Pebble's tables, where a corrupt block stops compactions for good. So the server stops, copies what it can read to a new database,
and starts again under its own id. It may keep its votes only if it has forgotten nothing, and the digest in the last commit proves that: the heads and records
that were found must add up to it. A lost block of heads is made up from the heads in front of the values, and a lost block of values becomes damaged values.

Of 40 flips spread evenly over a table of 1,500 small values, 32 cost one block of values, 7 cost nothing, and one could not be proved harmless (`TestRebuildCostsOneBlock`).

A corrupt block of *records* at first cost the whole disk: in a table with 300 shards, 7 of the 23 data blocks did. So each record, the lineage and the commit's state
has a spare. That costs one more key of 26 bytes in each commit, and now no single data block costs a vote (`TestNoDataBlockCostsAVote`).

A rebuild needs free space for the live data, and the server is down meanwhile. Without the space, the disk is set aside.

## When something is missing: amnesia in some shards

Two faults can still take both copies of a head or a record, and one can take a table's footer or index. That cost every vote of the server, so with one death besides, every shard that the two
servers shared lost its majority. It now costs only the shards that can't be proved complete.

### Which shards

| option | |
| --- | --- |
| the range of keys that the manifest gives for the table | A table that was just flushed spans all keys. And nothing would prove the rest of the disk |
| a digest for each shard | One more key in a commit for each shard that it touches, and a spare. Those keys lie in the very tables that get lost |
| **a sum for each row and column of a square of shards,** all in every commit | Chosen. It is one key of 280 bytes, which is nearly always in the log |

A shard is complete if its row or its column adds up. The price is doubt about bystanders. Of 2,048 shards, damage to one costs two, and a server seldom holds both. In a table of 300 shards,
losing both copies of a block of heads cost 48, and of records 95. Our first square was 64 by 64, where those cost 48 and 24. It wrote 536 bytes a commit, which was over the budget in `TestHotObjectIsWrittenOnceACommit`.

Pebble fails every read in a broken table's range. So the rebuild shows it another table there, and reads the older versions beneath. The sums then tell which shards the broken table had changed
(`TestABrokenTableCostsTheShardsThatItChanged`). The last commit is read *before* the table is replaced, or an earlier commit could pass for the last.

That replacement was at first an empty table, which helped less than we had thought. Values lie in blob files, so a real server's keys were all in **one** table, and its footer still cost everything.
But data blocks lie end to end, each with its own CRC, and can be found without the index (`store/reindex.go`). A broken index or footer now costs nothing (`TestABrokenIndexCostsNothing`, `TestTablesWithNoFooterCostNoVote`).
The search ends at the first corrupt data block. A table of the wrong size is still replaced by an empty one, and only `recover` reads its blocks.

### Giving up one vote

The rebuild leaves out the record of each such shard. A missing record means **amnesia**, so the safe state is the default. What is left of the copy becomes an orphan: it never votes, a drain hands it on, and `recover` reads it.

| option | |
| --- | --- |
| never hold that shard again under this id | With as many servers as copies, the shard would never regain its margin. A new id does better than that |
| invite a stand-in | It needs a spare server too. Where there is one, the others have used it already, since the server is down during its rebuild |
| **propose the same members without itself, and join later as a newcomer** | Chosen. The removal and the plan's growth of a short shard both existed |

The trap is that the lost record also said what the server had consented to. A view that doesn't name the server proves nothing: it may be old, or a proposal that names the server may still be chosen.
A new copy would then take a seat whose acknowledged writes it lacks. So the server proposes in every such shard, named or not. A majority's promise shows which configuration is the newest, and amnesia ends
in a later one that doesn't name the server. `spec/amnesia.pml` has the shortcuts as planted bugs, and the simulator has six. `TestAmnesia` passed 32,000 seeds, with 95,000 withdrawals, and 12,000 more at `a085f0c`.
The fault has a test of its own, so that the usual seeds keep their course.

Gossip calls such a server up, so it also tells every server which seats have no vote. Without that, `status` would call a shard safe that has no majority, a survivor's drain would not hand its copy on, and `recover` would skip the shard.

**The price.** If no stand-in has the seat, the shard has no margin until a whole copy has been made. Each shard in doubt goes through one handover, even if the server never held it.
With 2,048 shards on three servers and on six, under light load, a server lost 1, 200 and 2,048 records. It withdrew from 2, 448 and 2,048 shards, the cluster had settled within 3.2 s of each start, and no operation failed.
Those were single runs with 6 MB of data. It has not been tried at full size.

### What can't be pinned on a shard

- **A corrupt log** hides the last commit, so there are no sums to compare with. The commits that are gone may have been to any shard.
- **A damaged manifest** hides which tables are current. We could try to prove the files that we find, but we let nothing earn a vote that Pebble itself can't open or that is missing with no visible cause.
- **A record of the whole server** (the lineage, the ledger, the time bound or the cluster config) guards every shard's vote.
- **A broken table that has the last commit** hides the sums. That takes a flush with no commit after it, as on an idle server.
- **A rollback** takes the sums back with the data.

In those cases every shard may have forgotten something, so every vote goes and the disk is set aside. We had assumed that `recover` could then use that disk. **It could not:** with no manifest Pebble doesn't open, and
one flipped bit in a log hid all the logs. A set-aside disk that is incomplete is now also read file by file (`store/scavenge.go`). Only the manifest says which blob file a table refers to, so a large value is found by the head that it begins with.
That reads every blob file once. `TestRemainsOutliveTheManifestAndALog` finds every object without the manifest, and all but one block's after a flip in the log. Such a copy may show objects whose removal was in a lost file.

## A refusal is not damage

The first bug was one line: Pebble reports a failed fetch from `Close`, and we preferred the error from parsing the empty value. Fixing that line leaves the
cause, which is that we guessed an error's origin after it had passed through Pebble. Now the file system wrapper records a refusal where it happens, and the
first failure is the one that counts. The server exits with its disk untouched. Refusing each operation in turn then found the other bugs in [bugs.md](bugs/earlier.md).

## What we got wrong about Pebble 2.1.7

- It searches a corrupt block for the flipped bit, by trying each one. For a 256 KB value that takes far longer than the 3 s that `Close` waited.
- It panics on a corrupt blob file, also in background goroutines. We first checked each block before Pebble saw it, and returned a plain error.
- Its rewrite of a blob file panics on a plain error too. So the file is verified before the rewrite begins, which reads it once more. A refusal in the
  middle of a rewrite still ends the process with a panic rather than a message. The disk is unharmed.
