package room

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

func TestHalfATradeIsAViolation(t *testing.T) {
	giver, taker := newBag(0), newBag(2)
	giver.items, taker.items = giver.items[1:], append(taker.items, giver.items[0])
	for want, batch := range map[string][]bag{"<nil>": {taker, giver}, "item 0 in 2 bags": {taker}, "item 0 in 0 bags": {giver}} {
		s := newStock(3)
		for _, written := range batch {
			seen, err := decodeBag(int(written.owner), written.encode())
			if err != nil {
				t.Fatal(err)
			}
			s.replace(seen)
		}
		if got := fmt.Sprint(s.check()); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func entry(number int64, writer uint32) client.Entry {
	return client.Entry{Number: number, Value: frame{object: writer, number: 1}.encode(entryBytes)}
}

// followAll has a new follower take the entries.
func followAll(c *chat, entries ...client.Entry) (err error) {
	r := follower{chat: c}
	for writer := range uint32(3) {
		r.sights = append(r.sights, &sight{object: writer, beat: beat{hz: 1}, duration: 1, view: new(record.View)})
	}
	for _, e := range entries {
		err = errors.Join(err, r.take(e, 0.1))
	}
	return err
}

func TestWhatAFollowerMayNotShow(t *testing.T) {
	for want, rest := range map[string][]client.Entry{
		"<nil>":                       {entry(2, 1), entry(3, 2)},
		"entry 3 after entry 1":       {entry(3, 2)},
		"entry 2 after entry 2":       {entry(2, 1), entry(2, 1)},
		"as both entry 2 and entry 3": {entry(2, 1), entry(3, 1)},
		"entry 2 as both":             {entry(2, 2)},
		"nobody appended":             {entry(2, 3)},
	} {
		c := &chat{log: record.NewLog()}
		if err := followAll(c, entry(1, 0), entry(2, 1)); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(followAll(c, append([]client.Entry{entry(1, 0)}, rest...)...)); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestMachinesMustSeeOneOrder(t *testing.T) {
	part := func(entries ...client.Entry) (loaded record.Rooms) {
		c, file := &chat{log: record.NewLog()}, new(bytes.Buffer)
		saved := record.Rooms{Logs: map[int]*record.Log{4: c.log}}
		if err := errors.Join(followAll(c, entries...), gob.NewEncoder(file).Encode(saved), gob.NewDecoder(file).Decode(&loaded)); err != nil {
			t.Fatal(err)
		}
		return loaded
	}
	first := part(entry(1, 0), entry(2, 1))
	if faults := record.CompareLogs([]record.Rooms{first, part(entry(1, 0))}); len(faults) > 0 {
		t.Error(faults)
	}
	if record.CompareLogs([]record.Rooms{first, part(entry(1, 1), entry(2, 0))})[4] == nil {
		t.Error("two orders passed")
	}
}
