package security

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func (s site) market() *client.Client {
	must(s.admin.CreateSpace(bounded(s.t), space.Space{Name: "market", Shards: 1, Transactions: true}))(s.t)
	return s.admin.Space("market")
}

func TestDisksInTheirReserveTakeTrimsOfLogs(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	s, disks := onSmallDisks(t)
	db := s.market()
	for _, log := range []string{"trimmed", "deleted"} {
		for range 150 {
			must(db.Append(bounded(t), log, bytes.Repeat([]byte("v"), 200<<10)))(t)
		}
	}
	for i, server := range s.cluster.Servers() {
		crowdOut(t, disks[i])
		eventually(t, "the garbage has been cleaned away", func() bool {
			var fs unix.Statfs_t
			check(t, unix.Statfs(disks[i], &fs))
			return int64(fs.Blocks-fs.Bfree)*fs.Bsize-must(os.Stat(filepath.Join(disks[i], "other")))(t).Size() < 64<<20 && s.rowOf(server).Refusing == ""
		})
		check(t, os.Rename(filepath.Join(disks[i], "other"), filepath.Join(disks[i], "another")))
		crowdOut(t, disks[i])
		s.awaitExhausted(server)
	}
	_, err := db.Append(bounded(t), "trimmed", []byte("refused"))
	s.wantFull("an append", err)
	check(t, db.Trim(bounded(t), "trimmed", 149))
	check(t, db.DeleteLog(bounded(t), "deleted"))
	if page := must(db.ReadLog(bounded(t), "trimmed", client.Oldest, 0))(t); len(page.Entries) != 1 || page.Last != 150 {
		t.Errorf("the trimmed log has %d entries, up to %d", len(page.Entries), page.Last)
	}
	eventually(t, "the sweeps have made room", func() bool {
		n, err := db.Append(bounded(t), "trimmed", []byte("v"))
		if err == nil && n != 151 || err != nil && !errors.Is(err, client.ErrFull) {
			t.Fatalf("the next append: %d, %v", n, err)
		}
		return err == nil
	})
}
