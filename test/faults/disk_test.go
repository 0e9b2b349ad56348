package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// trio is three servers of which the suspect and the laggard are neighbours, so
// they would answer without waiting for the observer.
type trio struct {
	testCluster
	*load
	suspect, observer, laggard *cluster.Server
	own                        []uint64
}

const farObserver = "a-b=60,b-c=60,a-c=2"

func newTrio(c testCluster) trio {
	s := c.Servers()
	return trio{c, startLoad(c.t, c.Target(), everyday()), s[0], s[1], s[2], span(firstOwn, 64)}
}

// cutOffLaggard leaves the laggard behind, until rejoinLaggard.
func (tr trio) cutOffLaggard() {
	t := tr.testCluster.t
	must(t, cluster.Isolate(t.Context(), tr.laggard))
	must(t, cluster.Isolate(t.Context(), tr.suspect, tr.observer))
}

// rejoinLaggard lets it reach the suspect, but still not the observer.
func (tr trio) rejoinLaggard() {
	t := tr.testCluster.t
	must(t, tr.laggard.SetFaults(t.Context(), cluster.Faults{Isolated: true, Except: []string{tr.suspect.ID()}}))
}

func (tr trio) heal() {
	t := tr.testCluster.t
	tr.observer.Resume()
	must(t, cluster.Heal(t.Context(), tr.Servers()...))
	tr.settle()
	tr.awaitEqualCopies(tr.names(tr.own))
}

// The suspect and the observer alone have the latest values. The suspect then
// comes back with its disk spoilt, and is asked for them together with the
// laggard, who would not contradict it.
func TestADiskNeverVotesWithWhatItHasForgotten(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name         string
		spoil        func(*cluster.Server) error // nil leaves the disk intact
		checkpointed bool                        // the latest values are no longer in the log's tail
		repairable   bool                        // the tags may have survived, so that it need only fetch values
		observerDown bool                        // only the laggard can object
	}{
		{name: "intact", observerDown: true},
		{name: "empty", spoil: (*cluster.Server).Wipe, observerDown: true},
		{name: "rolled back", spoil: (*cluster.Server).Rollback},
		{name: "rolled back, observer down", spoil: (*cluster.Server).Rollback, observerDown: true},
		{name: "log truncated", spoil: damage(truncate, segments)},
		{name: "log flipped", spoil: damage(flipFrames, segments)},
		{name: "log's values flipped", spoil: damage(flipBits, segments), repairable: true},
		{name: "all files truncated", spoil: damage(truncate, checkpoints, segments), checkpointed: true},
		{name: "all files flipped", spoil: damage(flipBits, checkpoints, segments), checkpointed: true, repairable: true},
		{name: "checkpoints truncated", spoil: damage(func(b []byte) []byte { return b[:100] }, checkpoints), checkpointed: true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			tr := newTrio(start(t, cluster.Options{Shards: 8, RTT: farObserver}))
			db, before := tr.pinned(tr.suspect), tr.suspect.ID()
			tr.insist(db, history.Put, tr.own...)
			must(t, tr.suspect.Snapshot())
			if tc.observerDown {
				tr.letLaggardSeeProgress()
			}
			tr.cutOffLaggard()
			tr.insist(db, history.Put, tr.own...)
			if tr.suspect.Kill(); tc.checkpointed {
				tr.boot(tr.suspect) // a start makes a checkpoint
				tr.insist(db, history.Get, tr.own[0])
				tr.killAfterAWrite(db)
			}

			if tc.spoil != nil {
				must(t, tc.spoil(tr.suspect))
			}
			if tc.observerDown {
				freeze(tr.observer)
			}
			tr.rejoinLaggard()
			tr.boot(tr.suspect)
			if tc.spoil == nil {
				tr.insist(db, history.Get, tr.own...)
			} else {
				tr.attempt(db, history.Get, tr.own...)
				eventually(t, "the disk to be set aside", func() error {
					if tr.suspect.ID() != before {
						return nil
					}
					if forgotten := tr.forgottenShards(); tc.repairable && forgotten > 0 {
						return tr.servesTheRest(db, forgotten)
					}
					if tc.repairable {
						return tr.repaired(db)
					}
					return errors.New("the server still has its id")
				})
			}
			tr.heal()
			if tc.spoil == nil && tr.suspect.ID() != before {
				t.Error("a sound disk was set aside")
			}
			tr.finish()
		})
	}
}

// repaired requires that the suspect has noticed the damage, has no damaged value left, and
// answers for all of its objects. The history shows whether the answers are right.
func (tr trio) repaired(db *client.Client) error {
	if answered := tr.attempt(db, history.Get, tr.own...); answered < len(tr.own) {
		return fmt.Errorf("only %d objects can be read", answered)
	}
	m, err := tr.suspect.Metrics(tr.testCluster.t.Context())
	if err != nil {
		return err
	}
	log, _ := os.ReadFile(tr.suspect.Log)
	noticed := m.Sum("theseus_damaged_reads_total") > 0 || strings.Contains(string(log), "rebuilt the store")
	if left := m.Sum("theseus_damaged_values"); !noticed || left > 0 {
		return fmt.Errorf("the server still has its id, and %v damaged values; it has noticed the damage: %v", left, noticed)
	}
	return nil
}

// forgottenShards is how many votes a running suspect has given up, while keeping its id.
func (tr trio) forgottenShards() int {
	log, _ := os.ReadFile(tr.suspect.Log)
	said := regexp.MustCompile(`withdrawing from those.*shards\W+(\d+)`).FindSubmatch(log)
	if said == nil || tr.suspect.Joined(tr.testCluster.t.Context()) != nil {
		return 0
	}
	shards, _ := strconv.Atoi(string(said[1]))
	return shards
}

// servesTheRest asks such a suspect for every object. The shards that it has forgotten may have no
// quorum until the cut heals, but the others must answer. The history shows whether the answers are right.
func (tr trio) servesTheRest(db *client.Client, forgotten int) error {
	if answered := tr.attempt(db, history.Get, tr.own...); answered == 0 && forgotten < 8 {
		return fmt.Errorf("it has forgotten only %d shards, and no object can be read", forgotten)
	}
	return nil
}

// killAfterAWrite kills the suspect while the second half of a segment has an acknowledged write of some other object.
// Cutting that in half then loses a commit that the observer has seen, and not just one that nobody had heard of.
func (tr trio) killAfterAWrite(db *client.Client) {
	t, other := tr.testCluster.t, firstOwn+uint64(len(tr.own))
	eventually(t, "a write at the end of the log", func() error {
		other++
		tr.suspect.Resume()
		tr.insist(db, history.Put, other)
		tr.insist(db, history.Get, other) // which tells the observer how far the disk has got
		freeze(tr.suspect)
		files, _ := filepath.Glob(filepath.Join(tr.suspect.DataDir, "theseus.db", segments))
		for _, file := range files { // the last may be a spare, which nothing has been written to
			log, err := os.ReadFile(file)
			if err != nil || bytes.Contains(log[len(log)/2:], []byte(tr.names([]uint64{other})[0])) {
				return err
			}
		}
		return errors.New("much else was written after it")
	})
	tr.suspect.Kill()
}

// letLaggardSeeProgress makes some writes that need both it and the suspect.
func (tr trio) letLaggardSeeProgress() {
	t := tr.testCluster.t
	must(t, cluster.Isolate(t.Context(), tr.observer))
	for range 3 {
		tr.insist(tr.pinned(tr.laggard), history.Put, tr.own...)
	}
	must(t, cluster.Heal(t.Context(), tr.observer))
}

// The store's files: the two copies of its checkpoint, and its log.
const checkpoints, segments = "*.index", "*.log"

// damage changes a server's files beyond its own repair: the log's parity is lost too.
func damage(how func([]byte) []byte, patterns ...string) func(*cluster.Server) error {
	return rewrite(func(b []byte) []byte { return how(withoutParity(b)) }, patterns...)
}

func withoutParity(log []byte) []byte {
	return bytes.ReplaceAll(log, []byte("\x00parity\x00"), []byte("\x00PARITY\x00"))
}

func rewrite(how func([]byte) []byte, patterns ...string) func(*cluster.Server) error {
	return func(s *cluster.Server) error {
		var files []string
		for _, pattern := range patterns {
			found, _ := filepath.Glob(filepath.Join(s.DataDir, "theseus.db", pattern))
			files = append(files, found...)
		}
		if len(files) == 0 {
			return fmt.Errorf("%s has no %v", s.DataDir, patterns)
		}
		for _, file := range files {
			b, err := os.ReadFile(file)
			if err == nil {
				err = os.WriteFile(file, how(b), 0o600)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func truncate(b []byte) []byte { return b[:len(b)/2] }

func flipBits(b []byte) []byte {
	for i := len(b) / 2; i < len(b); i += 16 << 10 {
		b[i] ^= 4
	}
	return b
}

// flipFrames is flipBits, but it is sure to hit a commit's header, which begins as the file does.
func flipFrames(b []byte) []byte {
	b[bytes.LastIndex(b[:len(b)/2], b[:8])] ^= 4
	return flipBits(b)
}

// flipNames damages each place where a file has one of the names, which the store puts after its length.
func flipNames(names ...string) func([]byte) []byte {
	return func(b []byte) []byte {
		for _, name := range names {
			stored := append([]byte{0, byte(len(name))}, name...)
			b = bytes.ReplaceAll(b, stored, append([]byte{0, byte(len(name)), name[0] ^ 1}, name[1:]...))
		}
		return b
	}
}

func TestTwinsNeverBothVote(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"beside the original", "both at once"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr := newTrio(start(t, cluster.Options{Shards: 8, RTT: farObserver}))
			original := tr.suspect
			tr.insist(tr.pinned(original), history.Put, tr.own...)
			twin, err := tr.Prepare(cluster.Spec{Region: original.Region})
			must(t, err)
			must(t, original.CopyDisk(twin.DataDir))
			started := make(chan error, 1)
			if name == "both at once" {
				original.Kill()
				must(t, original.CopyDisk(twin.DataDir))
				go func() { started <- original.Start(t.Context()) }()
			} else {
				started <- nil
			}
			tr.boot(twin)
			must(t, <-started)

			// Each is asked for what was just written through the other.
			one, other := tr.pinned(original), tr.pinned(twin)
			for began := time.Now(); original.ID() == twin.ID(); one, other = other, one {
				if time.Since(began) > waitLimit {
					t.Fatal("both still have the same id")
				}
				tr.attempt(one, history.Put, tr.own...)
				tr.attempt(other, history.Get, tr.own...)
			}
			tr.insist(one, history.Put, tr.own...)
			tr.insist(other, history.Get, tr.own...)
			tr.heal()
			tr.finish()
		})
	}
}
