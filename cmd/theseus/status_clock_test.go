package main

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func TestStatusSaysWhyTheTimeIsInDoubt(t *testing.T) {
	out := wrongClocks([]client.ServerStatus{{Member: api.Member{ID: "1"}, ClockDoubt: api.ClocksDisagree}, {Member: api.Member{ID: "2"}}})
	if !strings.Contains(out, "in doubt at server 1: the machines' clocks disagree") || strings.Contains(out, "server 2") {
		t.Error(out)
	}
}
