package update

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// busyRoom is the state of a place that is halfway to a page of outcomes, with two commits of three objects that are not yet stored.
func busyRoom() (*tail, *outcomes) {
	const now = 1_800_000_000_000_000
	t, outs := &tail{base: now, revision: now + 2}, &outcomes{forgotten: now - 10_000_000}
	for revision := t.base + 1; revision <= t.revision; revision++ {
		var c Commit
		for i := range 3 {
			c = append(c, Object{fmt.Sprintf("{room}/item/%d", i), register.Version{Tag: register.Tag{Time: revision, RMW: 1}, Value: valueOf(make([]byte, 64))}})
		}
		t.commits = append(t.commits, c)
	}
	for i := range uint64(64) {
		at := now - (64-i)*25_000
		outs.record(outcome{id: register.Tag{Time: at, Boot: 1 << 63, Seq: 1000 + i}, tag: register.Tag{Time: at, RMW: 1 << 31}, inPlace: true, totals: "1234"})
	}
	return t, outs
}

func TestAPlacesProposalIsItsCommitsAndThenAPlainProposal(t *testing.T) {
	room, outs := busyRoom()
	got, rest, ok := decodeTail(register.Version{Tag: register.Tag{Time: 1}, Value: room.encode(outs)})
	if !ok || got.base != room.base || got.revision != room.revision || !bytes.Equal(appendCommits(nil, got.commits), appendCommits(nil, room.commits)) {
		t.Errorf("decoded %+v (%v), want %+v", got, ok, *room)
	}
	if want := encodeProposal(register.Version{}, outs).Data; !bytes.Equal(rest.Data, want) {
		t.Errorf("the rest is %x, want %x", rest.Data, want)
	}
}

func BenchmarkEncodeTail(b *testing.B) {
	room, outs := busyRoom()
	b.ReportAllocs()
	for b.Loop() {
		room.encode(outs)
	}
}

func BenchmarkDecodeTail(b *testing.B) {
	room, outs := busyRoom()
	proposal := register.Version{Tag: register.Tag{Time: 1}, Value: room.encode(outs)}
	b.ReportAllocs()
	for b.Loop() {
		decodeTail(proposal)
	}
}
