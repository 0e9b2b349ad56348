//go:build !linux

package votefile

import (
	"errors"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Open works only on Linux.
func Open(string, quorum.ServerID, uint64) (*File, *node.VoteLogs, error) {
	return nil, nil, errors.ErrUnsupported
}

// OpenWitness works only on Linux.
func OpenWitness(string, quorum.ServerID, string) (*Witness, error) {
	return nil, errors.ErrUnsupported
}
