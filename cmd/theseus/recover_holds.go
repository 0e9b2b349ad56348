package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func (o unreadableObject) tag() tags.Tag {
	encoded, _ := hex.DecodeString(o.Version)
	tag, _ := tags.Parse(encoded)
	return tag
}

func (o unreadableObject) isHold() bool { return update.IsHold(o.tag()) }

// findHeldPlaces asks every running server, since gossip may not yet say which of them hold a place back.
func findHeldPlaces(ctx context.Context, r *remote, c *client.Client, s client.Status) (held []unreadableObject, advice string) {
	if !slices.ContainsFunc(s.Spaces, func(sp api.SpaceStatus) bool { return sp.Transactions }) {
		return nil, ""
	}
	s.Servers = slices.DeleteFunc(slices.Clone(s.Servers), stopped)
	for i := range s.Servers {
		s.Servers[i].HoldsBack = true
	}
	d := surveyDamage(ctx, r, c, s)
	if advice = explainHolds(d.Held); d.unasked != "" {
		advice += "Not every server has said which places it holds back. 'theseus status' names them.\n"
	}
	return d.Held, advice
}

func explainHolds(held []unreadableObject) (out string) {
	const most = 20
	for _, o := range held[:min(len(held), most)] {
		others := ""
		if update.HoldsWholeShard(o.tag()) {
			others = ", and every other place of its shard"
		}
		out += fmt.Sprintf("  %q%s\n    %s\n", o.Name, others, o.PutBack)
	}
	if len(held) > most {
		out += "  ...; --json has more\n"
	}
	if out == "" {
		return ""
	}
	return "A recovery has held these places back, since they may have parts of transactions. Each one's command\n" +
		"lets it serve as it is. Keep applications out until you have then checked it, or restored a backup.\n" + out
}
