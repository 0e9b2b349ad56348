package engine

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Clients link package api and not the core, so each has its own constant.
func TestClientsCannotNameAnInternalObject(t *testing.T) {
	if api.ReservedPrefix != register.InternalPrefix {
		t.Fatalf("%q is reserved, but internal names start with %q", api.ReservedPrefix, register.InternalPrefix)
	}
	if _, err := translate(api.Request{Op: api.Delete, Name: register.InternalPrefix + "ak"}); err == nil {
		t.Fatal("a client may delete a proposal")
	}
}
