//go:build production

package server

import (
	"net/http"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// faultHooks does nothing in a production build. See faults.go.
type faultHooks struct{}

func (faultHooks) reached(quorum.Shard, reconfig.Step) {}

func (faultHooks) loses(node.Envelope) bool { return false }

func (faultHooks) synced() {}

func (*Server) serveFaults(func(string, http.Handler)) {}
