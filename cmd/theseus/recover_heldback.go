package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

const partialFlag = "accept-partial-transactions"

func releaseCommand(lost, spaces []string) string {
	command := "theseus recover --accept-data-loss " + strings.Join(lost, ",")
	if len(spaces) > 0 {
		command += " --spaces " + strings.Join(spaces, ",")
	}
	return command + " --" + partialFlag
}

// explainUnproven says what a recovery of these spaces has held back, or has released.
func explainUnproven(r client.Recovered, spaces []string) string {
	if len(r.Partial) > 0 {
		return "\nThese are served again, and may have parts of transactions. Check their totals, or restore a backup:\n\n" + listUnproven(r.Partial)
	}
	if len(r.HeldBack) == 0 {
		return ""
	}
	return fmt.Sprintf(`
Held back, because the surviving copies may have only parts of some transactions:

%s
Those shards go on refusing every call, and all their copies are kept. Once they are served,
a trade may show on one side only, or a log may have a gap. So keep applications out of those
places, run this command, and then check their totals or restore a backup:

  %s
`, listUnproven(r.HeldBack), releaseCommand(r.Lost, spaces))
}

func listUnproven(shards []api.Unproven) (out string) {
	const mostShards, mostPlaces = 20, 5
	for _, u := range shards[:min(len(shards), mostShards)] {
		out += fmt.Sprintf("  shard %d of the space %s", u.Shard, u.Space)
		named := u.Places[:min(len(u.Places), mostPlaces)]
		for _, place := range named {
			out += fmt.Sprintf(", %q", place)
		}
		if others := len(u.Places) - len(named) + u.More; others > 0 {
			out += " and " + count(others, "other place") + "; --json has more"
		}
		out += "\n"
	}
	if len(shards) > mostShards {
		out += "  ...; --json has them all\n"
	}
	return out
}

// heldBackAdvice is for the refusing shards that have transactions. No server remembers which of them a recovery has held back.
func heldBackAdvice(s client.Status) (out string) {
	var lost []string
	for _, server := range unable(s) {
		if server.Shards > 0 {
			lost = append(lost, server.ID)
		}
	}
	for _, sp := range s.Spaces {
		shards := slices.DeleteFunc(slices.Clone(s.Lost), func(shard int) bool { return shard < sp.FirstShard || shard >= sp.FirstShard+sp.Shards })
		if sp.Transactions && len(shards) > 0 && len(lost) > 0 {
			out += fmt.Sprintf("Space %s has transactions, so a recovery holds back any of these that it can't prove whole: %s.\n", sp.Name, shardList(shards)) +
				"Only if 'theseus recover' has held them back, this serves them, perhaps with parts of transactions:\n  " + releaseCommand(lost, []string{sp.Name}) + "\n"
		}
	}
	return out
}
