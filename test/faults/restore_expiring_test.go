package faults

import (
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

// A line of the chat falls due while the restore lists the next space.
func TestARestoreTakesNoExpiryForAChange(t *testing.T) {
	t.Parallel()
	const life = 2 * time.Second
	g := startGameSpace(t)
	_, err := g.db.CreateSpace(bounded(t), client.SpaceInfo{Name: "next", Shards: 1, Transactions: true})
	must(t, err)
	for _, existing := range []backup.Existing{backup.Keep, backup.Overwrite} {
		g.commit(client.Put("{room}/floor", nil), client.Put("{room}/chat", nil, client.TTL(life)))
		b := backedUp(t, g.db)
		g.commit(client.Delete("{room}/floor"))
		out, err := b.Restore(bounded(t), overtaken{g.db, new(int), func() { time.Sleep(life) }}, existing, restoreOptions)
		if _, missing := g.game.Get(bounded(t), "{room}/floor"); err != nil || missing != nil {
			t.Errorf("%s did %+v: %v", existing, out, errors.Join(err, missing))
		}
	}
}
