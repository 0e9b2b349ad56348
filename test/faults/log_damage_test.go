package faults

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func TestLogsOutliveRecordsThatNoServerCanRead(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db := c.bankClient("a")
	const holed, headless = "{r}/holed", "{r}/headless"
	fill(t, db, holed, 1, 20, 40)
	fill(t, db, headless, 1, 20, 8)
	records, err := recordsOf(t, db, headless)
	must(t, err)
	head := records[logs.HeadName(headless)]
	for range 3 { // so that the place's proposal no longer has the records
		_, err = db.Put(bounded(t), "{r}/large", make([]byte, client.MaxValue))
		must(t, err)
	}
	c.killAll()
	for _, s := range c.Servers() {
		for _, value := range [][]byte{numbered(10, 40), head.Value} {
			must(t, damage(func(b []byte) []byte { return bytes.ReplaceAll(b, value, bytes.Repeat([]byte("!"), len(value))) }, segments)(s))
		}
	}
	c.boot(c.Servers()...)
	read := func(log string) (client.LogPage, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return db.ReadLog(ctx, log, 0, 0)
	}

	eventually(t, "the entries before the damaged one", func() error { _, err := read(holed); return err })
	reader := follow(t, db, holed, 0).yields(1, 9, 40)
	must(t, db.Trim(bounded(t), holed, 10))
	reader.isTrimmedTo(11)
	follow(t, db, holed, 10).yields(11, 20, 40)

	eventually(t, "a head that is put back", func() error {
		if _, err := read(headless); err == nil {
			return nil
		}
		_, err := db.PutBack(bounded(t), logs.HeadName(headless), hex.EncodeToString([]byte(head.Version)))
		return errors.Join(errors.New("the log can't be read"), err)
	})
	fill(t, db, headless, 21, 21, 8)
	follow(t, db, headless, 0).yields(1, 21, 8)
	must(t, db.DeleteLog(bounded(t), headless))
	awaitRecords(t, db, "{r}", 11)
}
