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
	if self.SpacesClash {
		out += "Each side has made a space. The side that gives way loses its new spaces, and sets its disks aside, which keep their values. Back those spaces up first.\n"
	}
	return out + fmt.Sprintf("The spaces at issue: %s. Wipe no server: either side may have the only copies of other spaces.\n", strings.Join(self.Contested, ", ")) +
		"Choose one side to give way in those spaces, and ask one of its servers for its status. If it is this one's, kill all the servers of this side,\n" +
		fmt.Sprintf("and then start each with: --give-way %s\nSee \"Rival recoveries\" in docs/runbook.md.\n", self.GiveWay)
}
