package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func playWithLongLogs(t *testing.T, script func(s roomScene, home []*process)) {
	m := farMix(space.Region, 3)
	m.Spaces[0].Transactions = true
	playFar(t, m, func(far farScene) {
		home, _ := far.members()
		script(roomScene{far}, home)
	})
}

func longLog(i int) string {
	return logs.HeadName(fmt.Sprintf("%s%04d%s", room, i, strings.Repeat("x", 900)))
}

// onLogs is a transaction with this step on each of the logs.
func onLogs(step update.Update, heads ...string) node.Request {
	var steps []update.Step
	for _, head := range heads {
		steps = append(steps, update.Step{Name: head, Update: step})
	}
	u := update.NewTransaction(steps)
	return node.Request{Op: node.Update, Name: room, Update: u, Value: u.Value}
}

func (s roomScene) commit(p *process, req node.Request) {
	s.require(s.inRoom(p, req).Status == register.OK, "a transaction fails")
}

// storedProposal is that of the one place which the disk has.
func (d *disk) storedProposal() (name string, _ otherObject) {
	for name, o := range d.others {
		if strings.HasPrefix(name, update.PlaceProposals) {
			return name, o
		}
	}
	return "", otherObject{}
}

// largestProposal runs for a while, and returns the most bytes that a message has had in one.
func (s roomScene) largestProposal(within time.Duration) (most int) {
	s.loses = func(k *packet) bool {
		if m, ok := k.Body.(*register.Message); ok {
			most = max(most, len(m.Value.Data))
		}
		return false
	}
	s.runFor(within)
	s.loses = nil
	return most
}

func (s roomScene) stopAll() {
	for _, m := range s.machines {
		s.stop(m)
	}
}

func (s roomScene) startAll() {
	for _, m := range s.machines {
		s.start(m)
	}
}

func (s roomScene) requireSwept() {
	s.await(2*time.Minute, func() string {
		home, _ := s.members()
		for name, o := range home[0].disk.others {
			if _, isEntry := logs.Index(name); isEntry && !o.Value.Deleted {
				return "an entry is left"
			}
		}
		return ""
	})
}

func TestLogsThatExpireInAnOutageKeepTheirProposalsSmall(t *testing.T) {
	playWithLongLogs(t, func(s roomScene, home []*process) {
		var heads []string
		for i := range 100 {
			heads = append(heads, longLog(i))
		}
		steps := append([]update.Update{{Action: update.Retain, TTL: 30 * time.Second}}, slices.Repeat([]update.Update{{Action: update.Append}}, 24)...)
		for _, step := range steps {
			s.commit(home[0], onLogs(step, heads...))
		}
		s.runFor(5 * time.Second)
		s.stopAll()
		s.runFor(time.Minute)
		s.startAll()
		most := 0
		for range 300 {
			s.runFor(100 * ms)
			for _, m := range s.machines {
				unswept := map[string]bool{}
				_, proposal := m.disk.storedProposal()
				_, commits := update.ProposedCommits(proposal.Version)
				for _, o := range slices.Concat(commits...) {
					if h, _ := logs.Decode(o.Value.Data); logs.IsHead(o.Name) {
						unswept[o.Name] = h.Unswept()
					}
				}
				n := 0
				for _, is := range unswept {
					if is {
						n++
					}
				}
				most = max(most, n)
			}
		}
		if most == 0 || most > 50 { // 25 fill a sweep, and one batch of expiries has 17
			s.failf("%d logs are swept at once", most)
		}
		home, _ = s.members()
		s.put(home[0], "mayor", 0)
		s.requireSwept()
	})
}

// Each attempt to retire the proposal has a new sequencer, and nothing can leave the proposal.
func TestAProposalWithASweepDoesNotGrowBehindACut(t *testing.T) {
	playWithLongLogs(t, func(s roomScene, home []*process) {
		for range 10 {
			s.commit(home[0], onLogs(update.Update{Action: update.Append}, slices.Repeat([]string{longLog(0)}, 100)...))
		}
		s.runFor(5 * time.Second)
		s.cutOff("a", 3*time.Minute)
		s.startInRoom(home[0], onLogs(update.Update{Action: update.DeleteLog}, longLog(0)))
		if first, later := s.largestProposal(time.Minute), s.largestProposal(2*time.Minute); first == 0 || later > first+100 {
			s.failf("the proposal grows from %d bytes to %d", first, later)
		}
		s.runFor(20 * time.Second)
		s.put(home[0], "mayor", 0)
		s.requireSwept()
	})
}

// inflate gives each copy the proposal that an earlier release could leave: commits follow its own, which leave so many logs to sweep.
func (s roomScene) inflate(members []*process, logCount int) {
	for _, p := range members {
		name, proposal := p.disk.storedProposal()
		base, commits := update.ProposedCommits(proposal.Version)
		s.require(len(commits) > 0, "the proposal has no commit")
		encode := func(revision uint64) []byte {
			return append(binary.AppendUvarint(binary.AppendUvarint(nil, base), revision), update.EncodeCommits(commits).Data...)
		}
		tag := commits[len(commits)-1][0].Tag
		outcomes := proposal.Value.Data[len(encode(tag.Time)):]
		for i := range logCount {
			tag.Time++
			head := logs.Head{Trimmed: 2, Last: 2}.Encode()
			commits = append(commits, update.Commit{{Name: longLog(i), Version: register.Version{Tag: tag, Value: register.Value{Data: head}}}})
		}
		proposal.Value.Data, proposal.Tag.RMW = append(encode(tag.Time), outcomes...), max(proposal.Tag.RMW, tag.Time)&^7+8
		p.disk.others[name] = proposal
	}
}

func TestAPlaceWhoseProposalsCannotBeSentComesBack(t *testing.T) {
	for _, logCount := range []int{9000, 1700} {
		playWithLongLogs(t, func(s roomScene, home []*process) {
			s.put(home[0], "mayor", 0)
			_, far := s.members()
			s.stopAll()
			s.inflate(append(home, far), logCount)
			s.startAll()
			s.loses = func(k *packet) bool {
				m, ok := k.Body.(*register.Message)
				tooLarge := ok && len(m.Value.Data) > mostValueBytes
				if tooLarge && m.Payload != nil {
					s.failf("%v sends a promise or a proposal of %d bytes", k.from, len(m.Value.Data))
				}
				return tooLarge
			}
			s.runFor(time.Minute)
			home, _ = s.members()
			got := s.inRoom(home[1], node.Request{Op: node.Read, Name: room + "mayor"})
			s.require(got.Status == register.OK && !got.Version.Value.Deleted && !got.Version.Tag.IsZero(), "the last write can't be read")
			s.put(home[0], "clerk", 0)
		})
	}
}
