package main

import (
	"fmt"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
)

// rivals names the other side of two recoveries that knew nothing of each other.
func rivals(self api.Report) string {
	if len(self.Rivals) == 0 {
		return ""
	}
	out := fmt.Sprintf("These servers follow another recovery than server %s does, and have other data: %s.\n", self.ID, strings.Join(self.Rivals, ", "))
	if self.Halted {
		out += "Nothing shows which recovery was the later, so this server takes no call. Ask one of those too.\n"
	}
	return out + "Choose one side. Kill the other's servers, and start them with empty folders. Then kill and start any server that still takes no call.\n" +
		"Keep the old folders if you may want their values: see \"Rival recoveries\" in docs/runbook.md.\n"
}
