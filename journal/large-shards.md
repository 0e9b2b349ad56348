# Large shards

**The problem.** A digest has 16 buckets, and the writes that are under way spoil most of them. So each fill, and each round of anti-entropy, listed the whole shard at 2,048 names a round trip.
At 220 writes a second, a death was covered in 2.3 s with 1,000 names in a shard, in 6.7 s with 100,000, and in 43 s with a million. Copying was bound by round trips too: a page took one for its names, and three for its values.

## Comparing busy copies

| option | |
| --- | --- |
| More buckets, or a Merkle tree | Names lie in order of name, so to list a bucket is to scan the shard. A tree over ranges of names needs boundaries that copies agree on, and a round trip for each level, while the writes move on |
| An invertible Bloom table, kept up with each write | It finds any small difference, new or old. But it yields hashes, and no table leads from those to names. Each write would also miss the caches three times more. Not built |
| The source lists its recent changes, and the puller takes its own newest writes out of its digest | The prototype. The puller must guess which of its writes are still on their way, by their count and their tags' times. An update keeps its base's time, so that guess is wrong for it. And to take out a removal would be unsafe |
| **Both sides name their recent changes, and the source gives its tags for all of them** | Chosen. Nothing is guessed, and no clock is read |

**The rule** (`register/recent.go`). The puller sends its digest and its recent names, and keeps a *baseline*: that digest, and the earlier tag of each name that changes from then on.
The source answers, after its seal, with its digest and its tags for those names and its own recent ones. The puller puts these tags into the baseline's digest. A bucket that then matches is done, and any other is listed as before.
After a death, both go [further back](bugs/busy-large-shard-covers-death-late.md).

A match shows that each unlisted version of the source's is one that the puller had when it asked. That is just what an equal bucket showed before, so no other rule changes:

| case | |
| --- | --- |
| a removal, by tombstone GC or a retraction | It is a change like any other. A name that the source lacks is listed with the zero tag |
| a damaged value | Its tag is listed, and its fetch fails as before |
| a place | Its proposal is a name like any other. Gaps are closed by a whole gather, as before |
| a reclaim, a sifting, the comparison under `--survive region` | These must learn what the source lacks, so they list every bucket that differs |
| a source of `423a2fdf`, or a small one | It answers with an ordinary page, and the pull goes on from there |
| a puller of `423a2fdf` | It never asks |
| two digest keys | No bucket matches |

A copy is large beyond one page of names. It remembers between 1,024 and 2,048 names, or fewer if they are long, and forgets each within 10 s. So a calm copy keeps and sends nothing.

**What still lists.** A difference that is older than that costs its bucket: a sixteenth of the names, at a round trip for each 16,384 of the shard's. A newcomer whose warm-up outlasted that memory lists the shard once more, from its nearest source.
No vote waits for that, since the members that stay install the view.

## Copying

`reconfig/window.go` has three changes.

- **The window is 768 KB** of names, tags and values. It was three chunks, which is 768 names, or 77 KB of values of 100 bytes. Large values get the same window as before.
- **The next page is asked for** as soon as the last has come, unless two are waiting for room.
- **A gather's next pull from a source resumes** after the last page that was copied whole. The mark is for that source alone: another may have other versions before it.

## The result

`theseus bench WORKLOAD --duration 35s --set warmup_s=5 --sample 8`, at `4d7be6cf` and with this change alone, in turn on a quiet machine. `large-shards` had 14 cores, and `small` the other 18, at the same time.
So the first has only its silent death, and the second one drain. Every sampled history was atomic.

| | before | after |
| --- | --- | --- |
| `large-shards`: votes restored, s | 4.3, 4.5, 4.5 | 1.6, 1.5, 1.6 |
| copies restored, s | 35.0, 33.3, 30.8 | 13.8, 9.5, 12.8 |
| p99, ms | 124, 125, 126 | 88, 88, 88 |
| p99 of the worst 5 s, ms | 154, 262, 322 | 185, 191, 236 |
| failed calls | none | none |
| the fullest server's memory, MB | 377, 365, 317 | 465, 365, 429 |
| `small`: the drain, of 30 s | 20.3, 17.8, 17.6 | 18.7, 17.8, 17.6 |
| p99, ms | none, 257, 228 | 520, 258, 210 |
| p99 of the worst 5 s, ms | none, 334, 281 | 848, 389, 338 |
| failed calls | 63,183, 0, 0 | none |

The host stole CPU in the first pair, most of it from the old build. `small`'s worst 5 s were about a fifth worse in the other two pairs, perhaps because a whole shard now fits in the window. That was not traced.

## What each gains

Six servers and the load shared three cores: four shards of 100,000 names, 5,000 calls a second, and one silent death. The builds ran in turn, and the last runs beside other work. No call failed, and every history was atomic.

| | votes restored, s | copies restored, s | p99, ms |
| --- | --- | --- | --- |
| before | 5.2, 5.2, 5.3 | 24.5, 24.2, 24.5 | 141, 142, 158 |
| recent changes alone, one run | 1.6 | 13.3 | 129 |
| the window and early pages alone, one run | 5.3 | 11.0 | 165 |
| both | 1.5, 1.5, 1.5 | 7.7, 8.3, 7.8 | 126, 129, 128 |

No pull was made to fail, so these don't show what resuming gains. With places, a run may kill a server that holds no large shard, which is why these have four equal ones.
A listing still goes at a page for each round trip. And the scheduler's deadlines go by a space's mean shard, so they expect too little of a large place. The source could say how much it has.

## Tests

`spec/recent.pml` has six planted bugs. Seeds with pages of one or two names reach the new path, and catch three of the eight in `planted/bugs/digests.txt` within a few seeds. `reconfig/window_test.go` joins three copies of up to 100,000 names, and catches the rest.

**A wrong guess.** The first test of a comparison only asked that an old version be found ahead, and passed with the bug planted. A comparison that is cut short calls the whole bucket ahead, which is safe and slow. The test now asks for exactly that version.
