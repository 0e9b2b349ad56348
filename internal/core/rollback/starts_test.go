package rollback

import "testing"

// Each start counts as a commit, even if it then fails.
func TestFailedStartsMakeUpForNoLostCommit(t *testing.T) {
	for _, found := range []uint64{99, 100} {
		disk, seen := Lineage{}.Restart(1, 0), Mark{Number: 1, Boot: 1, Progress: 100}
		for i := range uint64(10 * MaxLineage) {
			if disk = disk.Restart(2+i, found+i); disk.Remembers(seen) != (found == seen.Progress) {
				t.Fatalf("after %d starts, a disk that had %d commits of %d is misjudged", i+1, found, seen.Progress)
			}
			if !disk.Remembers(Mark{}) {
				t.Fatal("a peer that has never seen the disk objects")
			}
		}
	}
}

func TestOnlyAMarkFromBeforeACatchUpIsKnownToBeMadeUpFor(t *testing.T) {
	l := Lineage(nil).Restart(11, 0).Restart(12, 5).Restart(13, 9)
	for seen, want := range map[Mark]bool{{1, 11, 7}: true, {2, 99, 7}: true, {2, 12, 10}: false, {3, 99, 10}: false, {}: false} {
		if l.LostBefore(seen, 2) != want || l.LostBefore(seen, 0) {
			t.Errorf("%+v is misjudged", seen)
		}
	}
}
