package backup

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestAnEntryThatExpiresDuringARestoreGetsNoMoreTime(t *testing.T) {
	bug := openbug.Expect(t, "restore-shows-expired-entries")
	server := frontendtest.NewCluster(t).Add("a")
	server.Intercept(func(req api.Request, done func(api.Result)) {
		for _, s := range req.Steps {
			if s.TTL > 0 {
				bug.Errorf("an entry that expired a minute ago is written with %v to live", s.TTL)
			}
		}
		done(api.Result{Receipt: &api.Receipt{}})
	})
	db, err := client.Dial(t.Context(), server.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	head := logs.New(1)
	head.Append(1)
	entry := logs.EntryName("chat", head.Last)
	w := &placeWriter{restorer: &restorer{}, objects: map[string]client.Object{
		logs.HeadName("chat"): {Value: head.Encode()},
		entry:                 {Value: logs.Entry{}.Encode(), Expires: time.Now().Add(-time.Minute)},
	}}
	if _, err := db.Commit(t.Context(), w.stepFor(entry)); err != nil {
		t.Fatal(err)
	}
}
