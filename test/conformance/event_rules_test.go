package conformance

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// keptOf requires a subscription to hold just these entries. It returns Response.kept for the first so many.
func (s scene) keptOf(subscription request, n int, entries ...*pb.Entry) []byte {
	s.t.Helper()
	words := slices.Collect(slices.Chunk(subscription.Held, frame.DigestBytes))
	if len(words) != 1+len(entries) {
		s.t.Fatalf("the subscription holds %d entries, want %d", len(words)-1, len(entries))
	}
	kept := make([]byte, (len(entries)+7)/8)
	for i, e := range entries {
		digest := binary.BigEndian.AppendUint64(nil, frame.Digest(binary.BigEndian.Uint64(words[0]), string(e.Name), e.Version))
		at := slices.IndexFunc(words[1:], func(word []byte) bool { return bytes.Equal(word, digest) })
		if at < 0 {
			s.t.Fatalf("the subscription doesn't hold %s at %x", e.Name, e.Version)
		} else if i < n {
			kept[at/8] |= 1 << (at % 8)
		}
	}
	return kept
}

func (s scene) watchAgain(subscription request) request {
	s.t.Helper()
	subscription.reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE})
	return s.first.next(subscription.Op)
}

// barrier returns once the client has read all that was sent before.
func (s scene) barrier() {
	s.t.Helper()
	get := s.send("get", "name=other")
	s.first.next(pb.Op_OP_GET).reply(found("1", 1))
	get.want("ok")
}

func eventsComeInParts(s scene) {
	if !s.hello.Hello.PacedEvents {
		s.t.Error("the hello doesn't ask for paced events")
	}
	w := s.send("watch", ball)
	subscription := s.first.next(pb.Op_OP_WATCH)
	for version := range byte(2) {
		event := must(found("a large value", 1+version).MarshalVT())(s.t)
		subscription.reply(&pb.Response{Part: event[:12]})
		subscription.push(&pb.Response{WantsAck: true})
		s.first.next(pb.Op_OP_ACK)
		s.barrier()
		subscription.reply(&pb.Response{Part: event[12:], LastPart: true})
		w.want("event", value("a large value"))
	}
}

func watchSaysWhatItHolds(s scene) {
	w := s.send("watch", ball)
	subscription := s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 7))
	w.want("event", value("1"))
	if subscription = s.watchAgain(subscription); !bytes.Equal(subscription.Known, []byte{7}) {
		s.t.Errorf("the second subscription knows version %x", subscription.Known)
	}
	subscription.reply(&pb.Response{Code: pb.Code_CODE_UNCHANGED, Version: []byte{7}})
	s.barrier()
	subscription.reply(found("2", 8))
	w.want("event", value("2"))
}

func placeKeepsWhatItHolds(s scene) {
	same, changed, gone := entry("{p}same", "1", 1), entry("{p}changed", "1", 1), entry("{p}gone", "1", 1)
	w := s.send("watch_place", "name={p}", "rate=90")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{Entries: []*pb.Entry{same, changed}, More: true})
	s.barrier()
	subscription.conn.Close()
	select {
	case subscription = <-s.first.requests:
	case subscription = <-s.second.requests:
		s.first = s.second
	case <-time.After(waitLimit):
		s.t.Fatal("the client didn't watch again")
	}
	subscription.reply(&pb.Response{Entries: []*pb.Entry{gone}, Kept: s.keptOf(subscription, 2, same, changed)})
	w.want("event", "@{p}same=31", "@{p}changed=31", "@{p}gone=31")

	if subscription = s.watchAgain(subscription); subscription.Limit != 90 {
		s.t.Errorf("the subscription has a rate of %d", subscription.Limit)
	}
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}changed", "2", 2)}, Kept: s.keptOf(subscription, 1, same, changed, gone)})
	w.want("event", "-@{p}same", "@{p}changed=32", "@{p}gone=-")
}

func packedEntries(s scene) {
	w := s.send("watch_place", "name={p}")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	var entries []*pb.Entry
	for i, name := range []string{"{p}a", "{p}b", "{p}c", "{p}d"} {
		entries = append(entries, entry(name, "0", 0))
		entries[i].Number = uint32(1 + 3000*i)
	}
	subscription.reply(&pb.Response{Entries: entries})
	w.want("event")

	const now = 1_800_000_000_000_000
	id := tags.NewWriteID(0xfedcba9876543210, 0xabcdef01234)
	var packer, damaged frame.Packer
	for i, tag := range []tags.Tag{{Time: now, RMW: 1 << 33}, {Time: now - 70_000}, {Time: now, Bump: 1}, {Time: now + 1}} {
		tag.Boot, tag.Seq = id.Boot, id.Seq
		e, value := entries[i], []byte([]string{"11", "22", "3", "4"}[i])
		e.Version = tag.Append(nil)
		packer.Add(e.Number, e.Version, value, api.Checksum(value))
		damaged.Add(e.Number, []byte{0xff}, []byte{byte(min(i, 1))}, api.Checksum([]byte{1}))
	}
	subscription.reply(&pb.Response{Packed: packer.Bytes})
	w.want("event", "@{p}a=3131", "@{p}b=3232", "@{p}c=33", "@{p}d=34")
	subscription.reply(&pb.Response{Packed: damaged.Bytes})
	s.keptOf(s.first.next(pb.Op_OP_WATCH_PLACE), 0, entries...)
}

// A sword goes from one bag to the other, and back.
func wholeBatchIsNeverTorn(s scene) {
	bags := func(first, second string, version byte) []*pb.Entry {
		return []*pb.Entry{entry("{p}1", first, version), entry("{p}2", second, version)}
	}
	w := s.send("watch_place", "name={p}")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{Entries: bags("1", "0", 1), Whole: true})
	w.want("event")
	subscription.reply(&pb.Response{Entries: bags("0", "1", 2)[:1], Whole: true, More: true})
	s.barrier()
	subscription.reply(&pb.Response{Entries: bags("0", "1", 2)[1:], Whole: true})
	w.want("event", "@{p}1=30", "@{p}2=31")

	get := s.send("get", "name={p}2")
	s.first.next(pb.Op_OP_GET).reply(found("1", 4))
	get.want("ok")
	subscription.reply(&pb.Response{Entries: bags("1", "0", 3), Whole: true})
	subscription = s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{Entries: bags("0", "1", 4), Whole: true})
	w.want("event", "@{p}1=30", "@{p}2=31")

	get = s.send("get", "name={p}2") // a batch that has passed this version without it will never catch up
	s.first.next(pb.Op_OP_GET).reply(found("1", 6))
	get.want("ok")
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}1", "1", 7), entry("{p}2", "0", 5)}, Whole: true})
	s.first.next(pb.Op_OP_WATCH_PLACE).reply(&pb.Response{Entries: bags("0", "1", 8), Whole: true})
	w.want("event", "@{p}1=30", "@{p}2=31")
}

// watchScore returns a function that sends a whole batch, in which the score and the other objects have one value and version.
func (s scene) watchScore() (w *call, push func(version byte, others ...string)) {
	w = s.send("watch_place", "name={p}")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	push = func(version byte, others ...string) {
		batch := &pb.Response{Whole: true}
		for _, name := range append(others, "{p}score") {
			batch.Entries = append(batch.Entries, entry(name, fmt.Sprint(version), version))
		}
		subscription.reply(batch)
		s.barrier()
	}
	push(1)
	w.want("event", "@{p}score=31")
	return w, push
}

// addScore returns a function that answers the add.
func (s scene) addScore() (c *call, answer func(total byte)) {
	c = s.send("add", "name={p}score", "delta=1")
	add := s.nextAdd(1)
	return c, func(total byte) { add.reply(found(fmt.Sprint(total), total)) }
}

func newerTotalWaitsForBatch(s scene) {
	w, push := s.watchScore()
	add, answer := s.addScore()
	push(2, "{p}bag")
	s.nothingElse()
	answer(3)
	w.want("event", "@{p}score=32", "@{p}bag=32")
	add.want("ok", "total=3")
}

func getManyAndWholeBatch(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no GetMany")
	}
	w, push := s.watchScore()
	for _, versions := range [][3]byte{{2, 3, 3}, {5, 4, 6}} { // the second GetMany is on both sides of its batch
		many := s.send("get_many", "name={p}score,{p}bag")
		reads := []request{s.first.next(pb.Op_OP_GET), s.first.next(pb.Op_OP_GET)}
		push(versions[0], "{p}bag")
		s.nothingElse()
		for i, read := range reads {
			read.reply(found(fmt.Sprint(versions[1+i]), versions[1+i]))
		}
		many.want("ok")
	}
	w.want("event", "@{p}score=32", "@{p}bag=32")
	push(6, "{p}bag")
	w.want("event", "@{p}score=36", "@{p}bag=36")
}

func overtakenBatchWaitsForNext(s scene) {
	w, push := s.watchScore()
	add, answer := s.addScore()
	answer(3)
	add.want("ok", "total=3")
	push(2, "{p}bag")
	add, answer = s.addScore()
	answer(4)
	push(5)
	add.want("ok", "total=4")
	w.want("event", "@{p}score=35", "@{p}bag=32")
	s.nothingElse()
}

// Two later gets wait behind a batch. If the GetMany took the second's answer, the first would go backward.
func heldGetSharesNothing(s scene) {
	if s.language.name != "typescript" {
		s.t.Skip("only its driver prints answers in the order in which the application gets them")
	}
	_, push := s.watchScore()
	add, answer := s.addScore()
	answer(3)
	add.want("ok", "total=3")
	many := s.send("get_many", "name={p}score,slow")
	quick, slow := s.first.next(pb.Op_OP_GET), s.first.next(pb.Op_OP_GET)
	if string(quick.Name) == "slow" {
		quick, slow = slow, quick
	}
	quick.reply(found("3", 3))
	gets := []*call{s.send("get", "name={p}score"), s.send("get", "name={p}score")}
	earlier, later := s.first.next(pb.Op_OP_GET), s.first.next(pb.Op_OP_GET)
	push(2)
	earlier.reply(found("5", 5))
	later.reply(found("6", 6))
	time.Sleep(50 * time.Millisecond)
	slow.reply(found("1", 1))
	time.Sleep(50 * time.Millisecond)
	push(7)
	all, first := many.want("ok"), gets[0].want("ok", value("5"))
	if all.Get("@{p}score") == hexOf("6") && all.at.Before(first.at) {
		s.t.Error("the GetMany gave 6, and then a get 5")
	}
}

func refusedAddOrdersEvents(s scene) {
	w := s.send("watch", ball)
	subscription := s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 1))
	w.want("event", value("1"))
	c := s.send("add", ball, "delta=1")
	s.first.next(pb.Op_OP_UPDATE).reply(&pb.Response{Code: pb.Code_CODE_NOT_A_NUMBER, Version: []byte{3}})
	c.want("not_a_number")
	subscription.reply(found("2", 2))
	s.first.next(pb.Op_OP_WATCH).reply(found("closed", 3))
	w.want("event", value("closed"))
}

// The subscription ends while an overtaken batch waits, and the new state takes longer than that wait.
func slowStateAfterOvertakenBatch(s scene) {
	w := s.send("watch_place", "name={p}")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}score", "1", 1), entry("{p}sword", "1", 1)}, Whole: true})
	w.want("event")
	time.Sleep(600 * time.Millisecond) // a server that gives a watch up so late is left, however long the next steps take
	add, answer := s.addScore()
	answer(3)
	add.want("ok")
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}score", "2", 2)}, Whole: true})
	s.nothingElse()
	subscription.reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE})
	subscription = s.second.next(pb.Op_OP_WATCH_PLACE)
	for i := range 15 {
		subscription.reply(&pb.Response{Entries: []*pb.Entry{entry(fmt.Sprint("{p}mesh", i), "4", 4)}, Whole: true, More: true})
		time.Sleep(100 * time.Millisecond)
	}
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}score", "3", 3)}, Whole: true})
	w.want("event", "@{p}sword=-", "@{p}score=33")
}
