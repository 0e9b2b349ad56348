package gossip

import (
	"sync"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// maxSearches bounds the addresses of seeds that a search tries at once.
const maxSearches = 256

// Search exchanges member lists with whoever is at the addresses, and returns when
// each has answered, refused or timed out. Unlike seek, it leaves nothing to chance.
//
// Those that are listed, live or not, may have found only each other. So the first
// search tries every address of every seed too. It returns the cluster's other servers that are listed in the end.
// Those that have only just started count too, since after a power cut no server that knows of a recovery is live yet.
func (g *Gossip) Search(id quorum.ServerID, addresses []string) quorum.Set {
	s := g.current()
	var tries sync.WaitGroup
	for _, address := range addresses {
		tries.Go(func() { s.exchange(id, address) })
	}
	g.seedsSearched.Do(s.searchSeeds)
	tries.Wait()
	return g.othersInCluster()
}

func (g *Gossip) othersInCluster() (listed quorum.Set) {
	for _, m := range g.Members() {
		if m.ID != g.id() && m.Cluster != 0 {
			listed.Add(m.ID)
		}
	}
	return listed
}

func (s *session) searchSeeds() {
	var tries sync.WaitGroup
	turns := make(chan struct{}, maxSearches)
	for _, seed := range s.g.cfg.Join {
		tries.Go(func() {
			for _, address := range s.absentAt(seed) {
				turns <- struct{}{}
				tries.Go(func() {
					s.join(address)
					<-turns
				})
			}
		})
	}
	tries.Wait()
}
