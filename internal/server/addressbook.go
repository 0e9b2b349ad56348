package server

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// addressBook is where other servers were last seen. It is kept on disk, as a list
// of words: a bare address for a seed, and id@address for a shard peer. One more word lists releases.
type addressBook struct {
	// seeds are a few live servers, for a restart at which --join leads nowhere.
	seeds []string
	// peers are the other members of this server's shards. Only they can tell that
	// its disk was rolled back, so it must find each of them after a restart.
	peers map[quorum.ServerID]string
	// wasOlder says of the servers that were seen before the cluster's version rose whether they last ran release 0.4.
	wasOlder map[quorum.ServerID]bool

	// The book is up to date with these.
	live  *liveList
	views uint64
}

const maxRememberedSeeds = 16

// releasesWord is followed by a list of id=old and id=new. An older release must still open the disk, and would refuse a new kind of record.
// It takes this word for the address of a server that doesn't exist, and soon drops it.
const releasesWord = "0000000000000000@"

func parseAddressBook(record []byte) addressBook {
	b := addressBook{peers: map[quorum.ServerID]string{}, wasOlder: map[quorum.ServerID]bool{}}
	for _, word := range strings.Fields(string(record)) {
		name, address, _ := strings.Cut(word, "@")
		if strings.HasPrefix(word, releasesWord) {
			b.parseReleases(address)
		} else if id, err := quorum.ParseServerID(name); err == nil {
			b.peers[id] = address
		} else {
			b.seeds = append(b.seeds, word)
		}
	}
	return b
}

func (b *addressBook) parseReleases(list string) {
	for item := range strings.SplitSeq(list, ",") {
		name, release, _ := strings.Cut(item, "=")
		if id, err := quorum.ParseServerID(name); err == nil {
			b.wasOlder[id] = release == "old"
		}
	}
}

func (b *addressBook) encode() []byte {
	words := slices.Clone(b.seeds)
	for _, id := range slices.Sorted(maps.Keys(b.peers)) {
		words = append(words, id.String()+"@"+b.peers[id])
	}
	var releases []string
	for _, id := range slices.Sorted(maps.Keys(b.wasOlder)) {
		release := "=new"
		if b.wasOlder[id] {
			release = "=old"
		}
		releases = append(releases, id.String()+release)
	}
	if len(releases) > 0 {
		words = append(words, releasesWord+strings.Join(releases, ","))
	}
	return []byte(strings.Join(words, " "))
}

// lookUp returns where a server may be. Until a peer has been saved, that is at any seed.
func (b *addressBook) lookUp(id quorum.ServerID) []string {
	if address, ok := b.peers[id]; ok {
		return []string{address}
	}
	if len(b.peers) == 0 {
		return b.seeds
	}
	return nil
}

// updateAddressBook runs in a turn of the engine. A shard peer that is down keeps its address.
func (s *Server) updateAddressBook() {
	b, live, views := &s.addresses, s.live.Load(), s.node.Status().ViewsEntered()
	if len(live.members) <= 1 || live == b.live && views == b.views {
		return
	}
	running, peers := s.running(), map[quorum.ServerID]string{}
	for _, id := range s.node.Status().ShardPeers() {
		if m, ok := running[id]; ok {
			peers[id] = m.Address
		} else if address, ok := b.peers[id]; ok {
			peers[id] = address
		}
	}
	changed := live != b.live || !maps.Equal(peers, b.peers)
	if live != b.live {
		b.seeds = nil
		for _, i := range rand.Perm(len(live.members))[:min(maxRememberedSeeds, len(live.members))] {
			b.seeds = append(b.seeds, live.members[i].Address)
		}
	}
	b.peers, b.live, b.views = peers, live, views
	if changed {
		s.saveAddressBook()
	}
}

func (s *Server) saveAddressBook() {
	s.engine.Changed(s.store.SetRecord(addressesKey, s.addresses.encode()))
}

func (h host) Search(id quorum.ServerID, done func(live quorum.Set)) {
	var addresses []string
	if id != h.store.ID() {
		addresses = h.addresses.lookUp(id)
	}
	h.background.Go(func() {
		live := h.mesh.Search(id, addresses)
		peers(h).Changed() // the node must have the new member list first
		h.event(func() { h.node.Run(func() { done(live) }) })
	})
}
