package clock

import "github.com/theseus-mem/theseus/internal/core/quorum"

// An operator's word may leave an outage out, while servers that nobody can reach run on by the later time. No reading
// of a clock proves which of the two is left behind. So each time carries the number of such words that it has been through.
//
// The number never moves a clock. It only makes the time that has been through fewer need a quorum.

// countWord is for a word that may leave an outage out. It has heard a quorum, and so a server that has saved the last to count.
func (c *Clock) countWord() {
	for _, p := range c.peers {
		c.words = max(c.words, p.words)
	}
	c.words++
}

// shareWords takes the number from a peer that has the same time.
func (c *Clock) shareWords(p peer) {
	if c.Set && p.isSet && c.agrees(p.cluster) && p.cluster.to-p.cluster.from <= Tolerance {
		c.words = max(c.words, p.words)
	}
}

// wordsOf is the number that goes with a time, as far as this server can hear.
func (c *Clock) wordsOf(t interval) (words uint64) {
	if c.Set && c.agrees(t) {
		words = c.words
	}
	for _, p := range c.peers {
		if p.isSet && p.cluster.within(t.from, Tolerance) {
			words = max(words, p.words)
		}
	}
	return words
}

// overruled reports whether a peer that has had a later word contradicts this set clock, and has the earlier time.
func (c *Clock) overruled() bool {
	for _, p := range c.peers {
		if p.words > c.words && (p.isSet && p.cluster.to < c.Offset-Tolerance || c.denies(p, interval{c.Offset, c.Offset})) {
			return true
		}
	}
	return false
}

// stopLeftBehind reports whether a word has left behind the time at which p's clock last stopped.
// Either a server that has had a later word can't account for that time, or p has itself given it up since.
func stopLeftBehind(p peer, all map[quorum.ServerID]peer) bool {
	contradicts := func(q peer) bool {
		if q.isSet {
			return q.claim.to < p.stopped-Tolerance
		}
		return q.latest < p.stopped-Tolerance
	}
	for _, q := range all {
		if q.words > p.words && contradicts(q) {
			return true
		}
	}
	return p.isSet && p.words > 0 && contradicts(p)
}
