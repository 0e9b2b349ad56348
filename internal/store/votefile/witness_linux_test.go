package votefile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// vouchedWitness leaves a witness that has seen start 7 get to 100 commits.
func vouchedWitness(t *testing.T, dir string) *Witness {
	w, err := OpenWitness(dir, 1, "data")
	if err != nil {
		t.Fatal(err)
	}
	votes, _ := open(t, dir, 1, 0)
	votes.Close(false)
	w.Begin(0, 7, false)
	w.Note(7, 100)
	w.Vouch()
	return w
}

func TestOnlyTheSameDiskOnTheSameKernelIsVouchedFor(t *testing.T) {
	for name, tc := range map[string]struct {
		spoil          func(*Witness)
		folder         string
		boot, progress uint64
		want           bool
	}{
		"a killed process":       {nil, "data", 7, 100, true},
		"killed while starting":  {func(w *Witness) { w.Begin(7, 8, true) }, "data", 8, 101, true},
		"a lost commit":          {nil, "data", 7, 99, false},
		"another start":          {nil, "data", 6, 100, false},
		"another folder":         {nil, "copy", 7, 100, false},
		"a reboot":               {func(w *Witness) { w.page.kernel[0]++ }, "data", 7, 100, false},
		"an old disk's next try": {func(w *Witness) { w.Begin(6, 8, false); w.Note(8, 50) }, "data", 8, 50, false},
	} {
		dir := t.TempDir()
		w := vouchedWitness(t, dir)
		if tc.spoil != nil {
			tc.spoil(w)
		}
		w.Close(false)
		w, err := OpenWitness(dir, 1, tc.folder)
		if err != nil {
			t.Fatal(err)
		}
		saw := w.Saw(tc.boot)
		if w.Begin(tc.boot, 9, saw != 0 && tc.progress >= saw); w.Vouches() != tc.want {
			t.Errorf("%s: vouches is not %v", name, tc.want)
		}
		w.Close(true)
	}
}

func TestNoOtherServerRemovesAWitness(t *testing.T) {
	dir := t.TempDir()
	vouchedWitness(t, dir).Close(false)
	paths := witnesses(dir)
	for range 2 {
		if err := os.Chtimes(paths[0], time.Time{}, time.Now().Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
		removeAbandoned(dir)
	}
	if _, err := os.Stat(paths[0]); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyAnOlderBuildsVoteFileStandsInForAWitness(t *testing.T) {
	for _, wrote := range []uint64{unwitnessedFormat, format} {
		dir := t.TempDir()
		f, _ := open(t, dir, 1, 0)
		f.Claim(7)
		f.ring.format = wrote
		f.Close(false)
		f, kept := open(t, dir, 1, 7)
		if f.Close(true); kept == nil || f.Upgraded() != (wrote == unwitnessedFormat) {
			t.Errorf("a file of format %d is misjudged", wrote)
		}
	}
}

func TestAWitnessIsVoidOnceAnOlderBuildHasRun(t *testing.T) {
	for _, wrote := range []uint64{unwitnessedFormat, format} {
		dir := t.TempDir()
		vouchedWitness(t, dir).Close(false)
		f, _ := open(t, dir, 1, 7)
		f.Claim(8)
		f.ring.format = wrote
		f.Close(false)
		w, err := OpenWitness(dir, 1, "data")
		if err != nil {
			t.Fatal(err)
		}
		if valid := wrote == format; w.Vouches() != valid || (w.Saw(7) != 0) != valid {
			t.Errorf("beside a vote file of format %d, the witness saw %d commits and vouches: %v", wrote, w.Saw(7), w.Vouches())
		}
		w.Close(true)
	}
}

// An older build removes its vote file when it is asked to drain, and those of others when they have lain unused.
func TestOnlyAnOlderBuildLeavesAWitnessWithoutAVoteFile(t *testing.T) {
	for name, tc := range map[string]struct {
		lose func(dir, votes string)
		want bool
	}{
		"an older build": {func(_, votes string) { os.Remove(votes) }, false},
		"a drain that was stopped": {func(dir, _ string) {
			f, _ := open(t, dir, 1, 7)
			f.Close(true)
		}, true},
		"another server": {func(dir, votes string) {
			for range 4 {
				os.Chtimes(votes, time.Time{}, time.Now().Add(-time.Hour))
				removeAbandoned(dir)
			}
		}, true},
	} {
		dir := t.TempDir()
		votes := filepath.Join(dir, prefix+quorum.ServerID(1).String())
		vouchedWitness(t, dir).Close(false)
		tc.lose(dir, votes)
		if info, err := os.Stat(votes); err == nil && info.Size() > 0 {
			t.Errorf("%s has not freed the vote file", name)
		}
		w, err := OpenWitness(dir, 1, "data")
		if err != nil {
			t.Fatal(err)
		}
		if w.Vouches() != tc.want {
			t.Errorf("after %s, vouches is not %v", name, tc.want)
		}
		w.Close(true)
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("after %s, a server that has retired leaves %v", name, left)
		}
	}
}
