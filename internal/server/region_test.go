package server

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/mesh"
	"github.com/theseus-mem/theseus/internal/store"
)

// Gossip lists servers one by one, and still lists one that has just been refused.
func TestARefusedSpellingKeepsNoRightOneOut(t *testing.T) {
	disk, err := store.Open(store.Options{Dir: t.TempDir(), Region: "b"})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	s := &Server{cfg: Config{Region: "b"}, store: disk}
	if err := s.checkSpelling([]mesh.Member{{ID: 1, Region: "a", Cluster: 7}, {ID: 2, Region: "B"}}); err != nil {
		t.Error(err)
	}
	if s.checkSpelling([]mesh.Member{{ID: 2, Region: "B", Cluster: 7}}) == nil {
		t.Error("it was let in beside a member of another spelling")
	}
}
