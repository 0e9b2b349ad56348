package reconfig

import "testing"

// The lost copy may have consented in configuration 2, so a proposal that names it may yet be chosen.
func TestAmnesiaOutlastsAViewThatDoesNotNameTheServer(t *testing.T) {
	s := &stage{}
	s.Shard = NewShard(1, s, Amnesia(stable(1, 1, 2, 3)))
	s.Wake()
	s.Learn(stable(2, 2, 3, 4))
	if s.runFor(0); !s.HasAmnesia() {
		t.Fatal("amnesia has ended before any majority promised a ballot of this start")
	}
	ballot := last[*Prepare](s.told).Ballot
	s.hear(2, &Promise{Ballot: ballot})
	s.hear(3, &Promise{Ballot: ballot})
	if s.Learn(stable(3, 2, 3, 4)); s.HasAmnesia() {
		t.Fatal("the server has withdrawn, and still has amnesia")
	}
}
