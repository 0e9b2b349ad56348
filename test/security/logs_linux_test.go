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
		// A server cleans only as much as it must, and may free room while it is being crowded. So the crowding goes on.
		other := filepath.Join(disks[i], "other")
		crowdOut(t, disks[i])
		atFirst := must(os.Stat(other))(t).Size()
		eventually(t, "the garbage has been cleaned away", func() bool {
			var fs unix.Statfs_t
			check(t, unix.Statfs(disks[i], &fs))
			size := must(os.Stat(other))(t).Size()
			if int64(fs.Blocks-fs.Bfree)*fs.Bsize-size < 64<<20 {
				return true
			}
			if spare := int64(fs.Bavail)*fs.Bsize - 36<<20; spare > 0 {
				f := must(os.OpenFile(other, os.O_WRONLY, 0))(t)
				defer f.Close()
				check(t, unix.Fallocate(int(f.Fd()), 0, size, spare))
			}
			return false
		})
		check(t, os.Truncate(other, atFirst))
		eventually(t, "the server has room again", func() bool { return s.rowOf(server).Refusing == "" })
		check(t, os.Rename(other, filepath.Join(disks[i], "another")))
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
