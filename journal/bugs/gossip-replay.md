# Recorded gossip could be replayed

**Fixed.** Security. Found by a review of the documented limits.

**How it showed.** By reading: a sealed packet counted each time that it came, as a sign of life and as a reason to compare lists.

**Fix.** A packet's nonce now has its sender's series, a number, and 12 random bytes. A receiver takes each number once. A sender that has heard nothing for 3 s begins a new series, so a machine that is resumed from a snapshot isn't left mute.

**The first form broke restarts.** A server that heard a packet before it had sent one never chose a series, so restarted servers shared the series zero. Their packets were dropped as replays, they were taken for dead, and shards moved. `TestAnOperatorsDay` caught that. A first packet now always begins a series.

**Not built.** A date in each packet would silence a server whose clock is wrong.

**Cost.** No bytes. A packet that 64 of its sender's have overtaken is dropped.

**What is left.** A receiver forgets its series when it restarts, or after 8,192 others. A packet from before that can count once more, as if the network had held it up.

**Test.** `TestRecordedGossipIsHeardOnce`.
