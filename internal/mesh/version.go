package mesh

import (
	"errors"
	"strconv"
)

// Version is the least that a release must understand to serve a cluster. It rises when the cluster first stores
// something that an older release would misread, and never falls. Greetings carry it, and the highest wins.
//
// Invariant: no link is open to a server that doesn't understand this one's Version, and Members lists none.
// journal/cluster-version.md has the reasons.
type Version uint8

// The versions. A release understands all up to its latest.
const (
	FirstVersion  Version = iota // release 0.4
	LogsVersion                  // there may be logs or revocations
	latestVersion = LogsVersion
)

var errOutdated = errors.New("its release is older than the cluster's version")

// understands is the sender's latest Version. Up to 50514f07 it doesn't say, but stamps came in the release that has logs.
func (g greeting) understands() Version {
	if g.Stamps {
		return max(g.Understands, LogsVersion)
	}
	return g.Understands
}

// Version is the cluster's, as far as this server knows.
func (m *Mesh) Version() Version { return Version(m.version.Load()) }

// Raise cuts off the servers that don't understand v, and tells the others and Handler.Changed.
func (m *Mesh) Raise(v Version) {
	if v <= m.Version() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if v <= m.Version() {
		return
	}
	m.gossip.HideOlder()
	m.eachLink(func(l *link) {
		if l.understands < v {
			l.close(errOutdated)
		}
	})
	m.version.Store(uint32(v)) // only now, since whoever sees it counts on the invariant
	m.eachLink((*link).greetAgain)
	m.changed.Wake()
}

// compatible reports whether the two releases can work together in this cluster. If so it takes on a fellow member's Version.
func (m *Mesh) compatible(theirs greeting) bool {
	var warning string
	switch {
	case theirs.Version < oldestWireVersion || theirs.Oldest > wireVersion || theirs.Hello.Version > latestVersion:
		warning = "refused a server whose release can't run beside this one; stop all the servers, and start them all with one release"
	case theirs.understands() < m.Version():
		warning = "refused a server whose release knows no logs or revocations, which this cluster has; upgrade that server"
	default:
		if cluster := m.cluster.Load(); cluster != 0 && theirs.Hello.Cluster == cluster {
			m.Raise(theirs.Hello.Version)
		}
		return true
	}
	if m.mayWarn(&m.nextReleaseWarning) {
		m.log.Warn(warning, "peer", theirs.Hello.ID, "address", theirs.Address, "its_release_is_older", theirs.Version < wireVersion || theirs.understands() < latestVersion)
	}
	return false
}

// ParseVersion reads a decimal Version, and refuses one that this release doesn't understand.
func ParseVersion(b []byte) (Version, error) {
	v, err := strconv.ParseUint(string(b), 10, 8)
	if err == nil && Version(v) > latestVersion {
		return 0, errors.New("the cluster's version is that of a later release")
	}
	return Version(v), err
}
