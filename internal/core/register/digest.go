package register

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/siphash"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Digest sums a copy's names and tags in a few buckets, so that two copies can
// find where they differ without listing everything.
//
// What has the same sum is not copied, and clients choose names and can foresee tags. If they could work
// a sum out, some thirty writes would give it any value. So every sum is keyed with a secret.
//
// Invariant: two sums are equal only if they cover the same versions under the same key, but for a
// chance of one in 2^64. That includes sums of nothing, so servers whose keys differ only list more.
type Digest [16]uint64

// Sum folds the buckets into one.
func (d Digest) Sum() (sum uint64) {
	for _, bucket := range d {
		sum = quorum.Mix(sum ^ bucket)
	}
	return sum
}

// DigestKey is the secret of a cluster's servers. No client may see it, or any sum that it has keyed.
type DigestKey siphash.Key

// Less orders keys, so that servers which have several can agree on one. No key at all comes last.
func (k DigestKey) Less(other DigestKey) bool {
	return k != DigestKey{} && (other == DigestKey{} || slices.Compare(k[:], other[:]) < 0)
}

// SumEntries is a digest of names and tags, in one bucket.
func (k DigestKey) SumEntries(entries []Entry) uint64 {
	if plant.Bug == "an index's sum has no key" {
		k = DigestKey{}
	}
	sum := k.sumOfNothing()
	for _, e := range entries {
		sum ^= k.fingerprint(k.hashName(e.Name), e.Tag)
	}
	return sum
}

func (k DigestKey) sumOfNothing() uint64 { return k.hashName("") }

// hashName can't be quorum.HashName, for which anybody can find names that collide.
func (k DigestKey) hashName(name string) uint64 { return siphash.Key(k).String(name) }

func (k DigestKey) fingerprint(nameHash uint64, t Tag) uint64 {
	if t.IsZero() {
		return 0
	}
	return siphash.Key(k).Words(nameHash, t.Time, uint64(t.Bump), t.Boot, t.Seq, t.RMW)
}

// bucketOf takes the public hash of a name. A client that crowds one bucket only makes listings longer.
func bucketOf(nameHash uint64) int { return int(nameHash % uint64(len(Digest{}))) }

// keyedDigest is a Digest that is kept up to date.
type keyedDigest struct {
	key  DigestKey
	sums Digest
}

func newDigest(key DigestKey) keyedDigest {
	d, nothing := keyedDigest{key: key}, key.sumOfNothing()
	for i := range d.sums {
		d.sums[i] = nothing
	}
	return d
}

func (d *keyedDigest) replace(name string, old, latest Tag) {
	h := d.key.hashName(name)
	d.sums[bucketOf(quorum.HashName(name))] ^= d.key.fingerprint(h, old) ^ d.key.fingerprint(h, latest)
}

// rekeying is the digest under a new key, of the names up to through.
type rekeying struct {
	keyedDigest
	through string
}

// Digest sums the latest versions.
func (x *index) Digest() Digest { return x.digest.sums }

// ClientsDigest is Digest without the internal objects, which even an update that fails can change.
func (x *index) ClientsDigest() Digest {
	d := x.digest
	for name := range x.sorted.Under(InternalPrefix, "") {
		d.replace(name, x.known.Get(name).latest, Tag{})
	}
	return d.sums
}

// SetDigestKey changes the key. A copy that has names keeps its old digest until Rekey has gone through them all.
func (x *index) SetDigestKey(key DigestKey) {
	if plant.Bug == "a copy's digest has no key" {
		key = DigestKey{}
	}
	x.rekeying = &rekeying{keyedDigest: newDigest(key)}
	x.Rekey(0)
}

// Rekeying reports whether the digest is still under an earlier key.
func (x *index) Rekeying() bool { return x.rekeying != nil }

// Rekey sums up to limit more names under the new key, and returns how many it did.
func (x *index) Rekey(limit int) (count int) {
	next := x.rekeying
	if next == nil {
		return 0
	}
	for name := range x.sorted.Under("", next.through) {
		if count == limit {
			return count
		}
		next.replace(name, Tag{}, x.known.Get(name).latest)
		next.through, count = name, count+1
	}
	x.digest, x.rekeying = next.keyedDigest, nil
	return count
}

// noteInDigest replaces a name's tag in the sums.
func (x *index) noteInDigest(name string, old, latest Tag) {
	x.digest.replace(name, old, latest)
	if next := x.rekeying; next != nil && name <= next.through {
		next.replace(name, old, latest)
	}
}
