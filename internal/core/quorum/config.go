// Package quorum says who holds a shard and which of them may speak for it.
package quorum

import (
	"fmt"
	"slices"
	"strconv"
)

// ServerID names a disk, not a machine or an address: it is minted with the
// data folder, so a server that comes back empty is a stranger. Zero is nobody.
type ServerID uint64

func (id ServerID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseServerID is the inverse of String.
func ParseServerID(s string) (ServerID, error) {
	n, err := strconv.ParseUint(s, 16, 64)
	if err != nil || len(s) != 16 {
		return 0, fmt.Errorf("%q is not a server id (16 hex digits)", s)
	}
	return ServerID(n), nil
}

// Shard numbers a hash range of names.
type Shard uint32

// ShardOf hashes a name or a hash tag to one of count shards. It is part of the disk
// format and of the client protocol. To find the shard of a name, use Sharding.
func ShardOf(name string, count int) Shard {
	return Shard((HashName(name) >> 32) * uint64(count) >> 32)
}

// HashName is FNV-1a with a final mix, because names often differ only in
// their last bytes and FNV alone leaves those out of the high bits.
func HashName(name string) uint64 {
	h := uint64(14695981039346656037)
	for i := 0; i < len(name); i++ {
		h = (h ^ uint64(name[i])) * 1099511628211
	}
	return Mix(h)
}

// Mix is the SplitMix64 finaliser.
func Mix(h uint64) uint64 {
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

// Config is one of a shard's successive configurations. It is immutable once made.
type Config struct {
	Number   uint64 // position in the sequence, from 1
	Members  []ServerID
	StandIns []StandIn // those of the members that have no complete copy yet
}

// Has reports whether id is a member.
func (c Config) Has(id ServerID) bool { return slices.Contains(c.Members, id) }

// Majority reports whether yes holds for more than half of the members.
func (c Config) Majority(yes func(ServerID) bool) bool {
	n := 0
	for _, id := range c.Members {
		if yes(id) {
			n++
		}
	}
	return n > len(c.Members)/2
}

// MajorityRegion is the region that has more than half of the members, or empty if none has.
func (c Config) MajorityRegion(regionOf func(ServerID) string) string {
	for _, id := range c.Members {
		if region := regionOf(id); c.Majority(func(other ServerID) bool { return regionOf(other) == region }) {
			return region
		}
	}
	return ""
}

// MeetsEveryMajority reports whether yes holds for some member of every majority. With
// an odd number of members that takes a majority, and with an even number it takes half.
func (c Config) MeetsEveryMajority(yes func(ServerID) bool) bool {
	return !c.Majority(func(id ServerID) bool { return !yes(id) })
}

// Disproves reports whether a write can't have finished if the members for which lack holds don't have it.
//
// Releases up to a7246072 didn't make a recovery's heirs equal, so either of two may be alone in having a write that finished before it.
// Nothing marks that configuration, so every pair since is taken for it, unless the caller knows of a recovery that has levelled its heirs.
func (c Config) Disproves(levelled bool, lack func(ServerID) bool) bool {
	mayBeHeirs := len(c.Members) == 2 && c.Number >= RecoveryLeap && !levelled
	return !mayBeHeirs && c.MeetsEveryMajority(lack)
}

// RecoveryLeap is the least by which a recovery raises a configuration's number. That puts
// the forced configuration beyond any that the lost servers could have agreed on unnoticed.
const RecoveryLeap = 1 << 16
