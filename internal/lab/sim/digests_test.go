package sim

import (
	"fmt"
	"math/big"
	"math/bits"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// A client knows the source, and all that servers show. It writes objects of its own so that the sum
// of an object's bucket is that of an empty bucket, if the key is what it has guessed.
func TestSteeredDigestsHideNothing(t *testing.T) {
	guesses := map[string]func(scene) register.DigestKey{
		"no key":           func(scene) register.DigestKey { return register.DigestKey{} },
		"the cluster's id": func(s scene) register.DigestKey { return register.DigestKey{s.clusterConfig.ID} },
	}
	for guessed, guess := range guesses {
		for _, upgraded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/upgraded=%v", guessed, upgraded), func(t *testing.T) {
				play(t, func(s scene) {
					if upgraded {
						s.restartWithoutDigestKeys()
					}
					s.do(1, opWrite)
					s.steerDigest(guess(s), s.objects[0])
					s.requireIndex()
					s.replaceEveryServer()
				})
			})
		}
	}
}

// The attack itself is sound, so the test above would see a key that can be guessed.
func TestAKnownDigestKeyHidesObjects(t *testing.T) {
	for name, check := range map[string]func(scene){"index": scene.requireIndex, "handovers": scene.replaceEveryServer} {
		play(t, func(s scene) {
			s.do(1, opWrite)
			s.steerDigest(s.clusterConfig.DigestKey, s.objects[0])
			if s.try(func() { check(s) }) == nil {
				t.Errorf("the %s missed nothing", name)
			}
			s.history = nil
		})
	}
}

func TestUpgradedServersAgreeOnADigestKey(t *testing.T) {
	play(t, func(s scene) {
		s.do(1, opWrite)
		s.restartWithoutDigestKeys()
		s.await(time.Minute, s.differentDigestKeys)
		s.runFor(5 * time.Second)
		listed := false
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*reconfig.Listing)
			listed = listed || ok
			s.require(!ok || len(m.Entries) == 0, "equal copies still list their names")
			return false
		}
		s.awaitDone(settleLimit, "anti-entropy", func() bool { return listed })
	})
}

// restartWithoutDigestKeys leaves the disks as an older build would.
func (s scene) restartWithoutDigestKeys() {
	for _, m := range s.machines {
		s.stop(m)
		m.disk.clusterConfig.DigestKey = register.DigestKey{}
	}
	for _, m := range s.machines {
		s.start(m)
	}
	s.runFor(10 * time.Second)
}

func (s scene) requireIndex() {
	ended := false
	s.index(s.listener(1), &indexer{}, time.Second, func(status register.Status) { ended = status == register.OK })
	s.awaitDone(time.Second, "the index", func() bool { return ended })
}

func (s scene) replaceEveryServer() {
	for _, m := range s.machines {
		s.swapOut(m)
	}
	s.runFor(5 * time.Second)
	s.do(s.machines[0].id, opRead)
}

// steerDigest finds by Gaussian elimination some writes whose fingerprints cancel the victim's, and makes
// them. A tag range of one microsecond tells it their tags beforehand.
func (s scene) steerDigest(key register.DigestKey, victim *object) {
	bucket := func(name string) uint64 { return quorum.HashName(name) % uint64(len(register.Digest{})) }
	type row struct {
		sum uint64
		of  *big.Int // the writes that make it up
	}
	var basis [65]*row
	reduce := func(e register.Entry, of *big.Int) *row {
		r := &row{key.SumEntries([]register.Entry{e}) ^ key.SumEntries(nil), of}
		for r.sum != 0 && basis[bits.Len64(r.sum)] != nil {
			pivot := basis[bits.Len64(r.sum)]
			r.sum ^= pivot.sum
			r.of.Xor(r.of, pivot.of)
		}
		return r
	}
	p := s.listener(1)
	now, target := p.Time()+100_000, register.Entry{Name: victim.name, Tag: victim.told}
	var writes []node.Request
	for i := uint64(0); reduce(target, new(big.Int)).sum != 0; i++ {
		if name, id := fmt.Sprint("steered/", i), tags.NewWriteID(5, i); bucket(name) == bucket(victim.name) {
			e := register.Entry{Name: name, Tag: register.Tag{Time: now, Boot: id.Boot, Seq: id.Seq}}
			if r := reduce(e, new(big.Int).SetBit(new(big.Int), len(writes), 1)); r.sum != 0 {
				basis[bits.Len64(r.sum)] = r
			}
			writes = append(writes, node.Request{Op: node.Write, Name: name, Timeout: time.Second, Attempt: register.Attempt{ID: id, Born: now, Until: now + 1}})
		}
	}
	s.runFor(100 * ms)
	chosen := reduce(target, new(big.Int)).of
	for i, req := range writes {
		if chosen.Bit(i) == 1 {
			p.run(func() {
				p.do(req, func(r node.Reply) {
					s.require(r.Status == register.OK && r.Version.Tag.Time == now, "a write did not get the tag that was foreseen")
				})
			})
		}
	}
	s.runFor(time.Second)
}
