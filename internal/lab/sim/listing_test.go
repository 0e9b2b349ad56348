package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// The other two members agree, so a listing has no need to read the values that the first lacks.
func TestAListingAtAMemberThatIsBehindReadsNoValues(t *testing.T) {
	m := plain
	m.Objects, m.Limits.FetchBytes = 6, 1
	playWith(t, m, func(s scene) {
		behind := s.machines[0]
		for _, other := range s.machines[1:] {
			s.cut(other, behind, 500*ms, false)
		}
		for _, o := range s.objects {
			s.call(s.listener(2), opWrite, o, 5*time.Second, nil)
		}
		s.runFor(501 * ms)
		s.require(behind.disk.objects[0].Tag.IsZero(), "the member is not behind")
		var reply *node.Reply
		behind.proc.run(func() {
			behind.proc.node.DoInShard(0, node.Request{Op: node.Scan, Name: "k", Limit: 100, Timeout: time.Second}, func(r node.Reply) { reply = &r })
		})
		s.stepUntil(func() bool { return reply != nil })
		s.require(reply.Status == register.OK && len(reply.Names) == len(s.objects), "the listing is incomplete")
		s.require(reply.Cost == 0, "the listing has read values")
	})
}

// One member is behind and another is down, so listings must read what the first lacks. They share one budget.
func TestScansReadABoundedNumberOfBytesAtOnce(t *testing.T) {
	const objects, size, budget = 48, 1 << 20, 16 << 20
	play(t, func(s scene) {
		behind, holder, down := s.machines[0], s.machines[1], s.machines[2]
		s.stop(behind)
		stored := 0
		for i := range objects {
			holder.proc.run(func() {
				req := node.Request{Op: node.Write, Name: fmt.Sprint("mass/", i%2, "/", i), Value: register.Value{Data: make([]byte, size)}, Timeout: 5 * time.Second}
				holder.proc.do(req, func(r node.Reply) {
					s.require(r.Status == register.OK, "a write failed")
					stored++
				})
			})
			s.stepUntil(func() bool { return stored > i })
		}
		s.stop(down)
		reading, most := map[string]bool{}, 0
		s.loses = func(k *packet) bool {
			switch m := k.Body.(type) {
			case *reconfig.Values:
				return true // so that only the scans copy anything
			case *register.Message:
				if k.to == behind.id && len(m.Value.Data) == size {
					reading[m.Name] = true
					maps.DeleteFunc(reading, func(name string, _ bool) bool { return !behind.disk.others[name].Tag.IsZero() })
					most = max(most, len(reading))
				}
			}
			return false
		}
		s.start(behind)
		s.runFor(5 * time.Second)
		ended, listed := 0, 0
		for _, prefix := range []string{"mass/0", "mass/1"} {
			behind.proc.run(func() {
				behind.proc.node.DoInShard(0, node.Request{Op: node.Scan, Name: prefix, Limit: 100, Timeout: 5 * time.Second}, func(r node.Reply) {
					ended, listed = ended+1, listed+len(r.Names)
				})
			})
		}
		s.stepUntil(func() bool { return ended == 2 })
		s.require(listed == objects, "the listings are incomplete")
		s.require(most > 0 && most*size <= budget, fmt.Sprint(most, " values were being read at once"))
	})
}

// One member alone has a write, and can't read it. A listing waits for its retraction, and never guesses.
func TestAListingOutlastsAnEntryThatIsDamagedAndNotAgreed(t *testing.T) {
	for _, existed := range []bool{false, true} {
		play(t, func(s scene) {
			if existed {
				s.do(1, opWrite)
			}
			damaged := s.writeToOne()
			for began, ok := s.now, false; !ok; {
				s.require(s.now < began+20*time.Second, "listings keep failing")
				var reply *node.Reply
				damaged.proc.run(func() {
					damaged.proc.node.DoInShard(0, node.Request{Op: node.Scan, Name: "k", Limit: 100, Timeout: 5 * time.Second}, func(r node.Reply) { reply = &r })
				})
				s.stepUntil(func() bool { return reply != nil })
				ok = reply.Status == register.OK
				s.require(!ok || (len(reply.Names) == 1) == existed, "the listing is wrong")
			}
		})
	}
}

// A member whose disk is full drops the values that it lacks, so a read there would stall however small they are.
func TestAListingAtAFullMemberReadsNoValues(t *testing.T) {
	play(t, func(s scene) {
		full := s.machines[0]
		members := slices.Clone(full.proc.members)
		members[slices.IndexFunc(members, func(m node.Member) bool { return m.ID == full.id })].Fullness = node.DiskFull
		full.proc.liedUntil = s.now + time.Minute
		full.proc.tell(members)
		s.loses = func(k *packet) bool { return k.to == full.id && carriesValues(k.Envelope) }
		s.do(s.machines[1].id, opWrite)
		s.require(full.disk.objects[0].Tag.IsZero(), "the member is not behind")
		var reply *node.Reply
		full.proc.run(func() {
			full.proc.node.DoInShard(0, node.Request{Op: node.Scan, Name: "k", Limit: 100, Timeout: time.Second}, func(r node.Reply) { reply = &r })
		})
		began := s.now
		s.stepUntil(func() bool { return reply != nil })
		s.require(reply.Status == register.OK && len(reply.Names) == 1 && s.now < began+50*ms, "the listing has stalled")
	})
}
