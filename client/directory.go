package client

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

type strike struct {
	count int
	until time.Time
}

// directory is what a client knows of its cluster, under the client's mutex.
type directory struct {
	cluster string
	region  string
	servers []*pb.Server // best first, as a server last advised
	// lastSeen has those, and the last that were advised of each other region. A server that is cut off soon advises only its own.
	lastSeen []*pb.Server
	named    []string          // by the latest lookup that found any
	indirect bool              // the latest server was reached by another address than its own, such as a load balancer's
	strikes  map[string]strike // by address
	cookie   []byte            // from the latest advice, for the next server
	// content is the server that the advice ranked best when WithServer chose another.
	// The client stays with that other server until the advice ranks a different one
	// best.
	content string
}

func (d *directory) learn(advice *pb.Advice) {
	if d.cluster == "" {
		d.cluster = advice.Cluster
	}
	if d.region == "" {
		d.region = advice.GetServer().GetRegion()
	}
	if len(advice.Cookie) > 0 {
		d.cookie = advice.Cookie
	}
	if len(advice.Servers) > 0 {
		d.servers = advice.Servers
		d.lastSeen = slices.Concat(d.servers, slices.DeleteFunc(d.lastSeen, func(old *pb.Server) bool {
			return slices.ContainsFunc(d.servers, func(s *pb.Server) bool { return s.Region == old.Region })
		}))
	}
	// What a live server recommends this long after the trouble isn't retired.
	maps.DeleteFunc(d.strikes, func(_ string, s strike) bool { return time.Since(s.until) > avoidFor })
}

// avoid keeps an address from being chosen for a while.
func (d *directory) avoid(address string, pause time.Duration) {
	s := d.strikes[address]
	s.until = time.Now().Add(max(pause, time.Until(s.until)))
	d.strikes[address] = s
}

// strike records a failed attempt.
func (d *directory) strike(address string) {
	s := d.strikes[address]
	d.strikes[address] = strike{s.count + 1, s.until}
	d.avoid(address, backoff(avoidFor, max(s.count+1-maxStrikes, 0), maxHomePause))
}

func (d *directory) usable(address string) bool {
	s := d.strikes[address]
	return s.count < maxStrikes && time.Now().After(s.until)
}

// known returns the recommended addresses, best first: all, or the usable ones.
func (d *directory) known(all bool) []string {
	var addresses []string
	for _, s := range d.servers {
		if all || d.usable(s.Address) {
			addresses = append(addresses, s.Address)
		}
	}
	return addresses
}

// better returns a usable server that is recommended above current. If there is
// none, later says whether one may become usable without further advice.
func (d *directory) better(current *pb.Server) (server *pb.Server, later bool) {
	if len(d.servers) > 0 && d.servers[0].Id == d.content {
		return nil, false
	}
	for _, s := range d.servers {
		if s.Id == current.Id || current.Region == d.region && s.Region != d.region {
			break
		}
		trouble := d.strikes[s.Address]
		if trouble.count >= maxStrikes && (current.Region == d.region || s.Region != d.region) {
			continue // it is taken for retired, unless it is the way home
		}
		if time.Now().After(trouble.until) {
			return s, false
		}
		later = true
	}
	return nil, later
}

// hasNeighbour reports whether the client's region has a usable server other than current.
func (d *directory) hasNeighbour(current *pb.Server) bool {
	return slices.ContainsFunc(d.servers, func(s *pb.Server) bool { return s.Region == d.region && s.Id != current.Id && d.usable(s.Address) })
}

// outside returns the addresses that may lead out of a region.
func (d *directory) outside(region string, named []string) []string {
	var addresses, inside []string
	for _, s := range d.lastSeen {
		if addresses = append(addresses, s.Address); s.Region == region {
			inside = append(inside, s.Address)
		}
	}
	addresses = d.merge(nil, append(addresses, d.merge(named, nil)...))
	return slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(inside, address) })
}

// candidates is merge, unless the client may be behind a load balancer. The known addresses may then all be out of reach, so only one goes first.
func (d *directory) candidates(named, known []string) []string {
	if !d.indirect || len(known) == 0 {
		return d.merge(named, known)
	}
	named = slices.DeleteFunc(d.merge(named, nil), func(address string) bool { return slices.Contains(known, address) })
	return slices.Concat(known[:1], named[:min(len(named), laterRoundWidth/2)], known[1:])
}

// andUntried adds the servers that are avoided though no attempt to connect has failed. They are better than none.
func (d *directory) andUntried(addresses []string) []string {
	for _, s := range d.servers {
		if d.strikes[s.Address].count == 0 && !slices.Contains(addresses, s.Address) {
			addresses = append(addresses, s.Address)
		}
	}
	return addresses
}

// merge orders the stable name's addresses, at random, and then the known ones,
// with those that have failed least first.
func (d *directory) merge(named, known []string) []string {
	rand.Shuffle(len(named), func(i, j int) { named[i], named[j] = named[j], named[i] })
	var addresses []string
	seen := make(map[string]bool)
	for _, address := range slices.Concat(named, known) {
		if !seen[address] {
			seen[address] = true
			addresses = append(addresses, address)
		}
	}
	trouble := func(address string) int {
		if d.usable(address) {
			return d.strikes[address].count
		}
		return d.strikes[address].count + 1
	}
	slices.SortStableFunc(addresses, func(a, b string) int { return trouble(a) - trouble(b) })
	return addresses
}
