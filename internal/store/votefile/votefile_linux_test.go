package votefile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

func open(t *testing.T, dir string, id quorum.ServerID, previousBoot uint64) (*File, *node.VoteLogs) {
	t.Helper()
	f, kept, err := Open(dir, id, previousBoot)
	if err != nil {
		t.Fatal(err)
	}
	return f, kept
}

func TestTheNextStartFindsTheLatestRecords(t *testing.T) {
	dir := t.TempDir()
	f, _ := open(t, dir, 1, 0)
	f.Claim(7)
	for i := range uint64(capacity) {
		f.Append(0, votelog.Record{Kind: votelog.Seen, Time: 1_000_000 - i})
	}
	want := []votelog.Record{
		{Kind: votelog.Voted, Time: 1, Proposal: votelog.Proposal{Tag: register.Tag{Time: 1, Bump: 2, Boot: 3, Seq: 4}, Until: 5, Valid: true}},
		{Kind: votelog.Departed, Time: 6, Departure: votelog.Departure{ID: 7, Config: 8, HandedOn: true}},
	}
	for _, rec := range want {
		f.Append(9, rec)
	}
	f.Close(false)
	f, kept := open(t, dir, 1, 7)
	defer f.Close(true)
	if !slices.Equal(kept.Records[9], want) || len(kept.Records[0]) != capacity-2 || kept.Forgotten != 1_000_000 {
		t.Fatalf("found %+v and %d others, and forgot until %d", kept.Records[9], len(kept.Records[0]), kept.Forgotten)
	}
}

func TestADoubtfulFileIsNotBelieved(t *testing.T) {
	for name, spoil := range map[string]func(*File){
		"another start wrote it":     func(f *File) { f.Claim(8) },
		"its start was cut short":    func(*File) {},
		"the machine has rebooted":   func(f *File) { f.Claim(7); f.ring.kernel[0]++ },
		"another release has had it": func(f *File) { f.Claim(7); f.ring.format++ },
	} {
		dir := t.TempDir()
		f, _ := open(t, dir, 1, 0)
		spoil(f)
		f.Close(false)
		f, kept := open(t, dir, 1, 7)
		if f.Close(true); kept != nil {
			t.Errorf("a file is believed although %s", name)
		}
	}
}

func TestOnlyAnAbandonedFileIsRemoved(t *testing.T) {
	dir := t.TempDir()
	running, _ := open(t, dir, 1, 0)
	defer running.Close(true)
	if _, _, err := Open(dir, 1, 0); err == nil {
		t.Fatal("a twin shares the file")
	}
	dead, _ := open(t, dir, 2, 0)
	dead.Close(false)
	for _, want := range []int{2, 1} {
		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, path := range paths {
			os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))
		}
		removeAbandoned(dir)
		if left, _ := os.ReadDir(dir); len(left) != want {
			t.Fatalf("%v are left, not %d files", left, want)
		}
	}
}
