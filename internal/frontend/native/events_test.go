package native

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// Every client has spoken before, and then all but one lose their network.
func TestAClientThatSpeaksGoesAheadOfACrowdThatHasGoneDark(t *testing.T) {
	var budget frontend.Budget
	clients := make([]outbox, 600)
	for i := range clients {
		clients[i].events = budget.Open()
		clients[i].heard.Store(true)
	}
	var waiting []*outbox
	for i := range clients {
		if o := &clients[i]; !o.takeForEvent(api.MaxValue) {
			waiting = append(waiting, o)
		}
	}
	live := waiting[len(waiting)-1]
	live.heard.Store(true)
	for _, o := range waiting {
		if o.takeForEvent(api.MaxValue) != (o == live) {
			t.Fatalf("with %d bytes taken, the live client isn't the only one to find room", budget.Used())
		}
	}
}
