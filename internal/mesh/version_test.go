package mesh

import "testing"

func ofRelease04(g *greeting) { g.Stamps, g.Understands = false, FirstVersion }
func ofFirstLogs(g *greeting) { g.Understands = FirstVersion } // as 50514f07 greets

func TestARaisedVersionShutsOutOlderServers(t *testing.T) {
	t.Parallel()
	a := start(t)
	if _, answer := impersonate(t, a, ofRelease04); answer.Refusal != "" {
		t.Fatalf("before the version rose, release 0.4 got %+v", answer)
	}
	eventually(t, "its link opens", func() bool { return a.Stats().Links == 1 })
	if a.Raise(LogsVersion); a.Stats().Links != 0 {
		t.Error("its link has outlived the version")
	}
	if _, answer := impersonate(t, a, ofRelease04); answer.Refusal != "version" {
		t.Errorf("release 0.4 got %+v", answer)
	}
	if _, answer := impersonate(t, a, ofFirstLogs); answer.Refusal != "" || answer.Oldest > wireVersion {
		t.Errorf("a release that has logs and no version got %+v", answer)
	}
	if _, answer := impersonate(t, a, func(g *greeting) { g.Hello.Version = latestVersion + 1 }); answer.Refusal != "version" || a.Version() != LogsVersion {
		t.Errorf("a cluster of a later version got %+v, and this one has %d", answer, a.Version())
	}
}

func TestTheVersionSpreadsWithinItsCluster(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "")
	linkUp(t, a, b)
	impersonate(t, a, func(g *greeting) { g.Hello.Cluster, g.Hello.Version = g.Hello.Cluster+1, LogsVersion })
	if a.Version() != FirstVersion {
		t.Fatal("another cluster has raised this one's version")
	}
	b.Announce(func(self *Member) { self.OlderPlanner = true })
	eventually(t, "the claim is heard", func() bool {
		members := a.Members()
		return len(members) == 2 && (members[0].OlderPlanner || members[1].OlderPlanner)
	})
	if a.Raise(LogsVersion); len(a.Members()) != 1 {
		t.Error("a server that says it is older is still a member")
	}
	eventually(t, "a peer has the version", func() bool { return b.Version() == LogsVersion })
	late := start(t, join(a))
	eventually(t, "a newcomer has it", func() bool { return late.Version() == LogsVersion })
}
