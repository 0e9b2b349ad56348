package room

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

const entryBytes = 100

// A chat is what one part's players of a room have been told of its log.
type chat struct {
	mu  sync.Mutex
	log *record.Log
}

func (c *chat) note(number int64, f frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.log.Note(number, record.Append{Player: f.object, Number: f.number})
}

// A follower checks one player's entries.
type follower struct {
	chat   *chat
	sights []*sight // by writer
	last   int64
}

func (r *follower) take(entry client.Entry, now float64) error {
	last := r.last
	if r.last = entry.Number; entry.Number != last+1 {
		return fmt.Errorf("entry %d after entry %d", entry.Number, last)
	}
	f, whole := decode(entry.Value)
	if !whole || int(f.object) >= len(r.sights) {
		return fmt.Errorf("%d bytes that nobody appended", len(entry.Value))
	}
	if err := r.chat.note(entry.Number, f); err != nil {
		return err
	}
	return r.sights[f.object].see(entry.Value, now)
}

func (p *player) logName() string { return p.place + "chat" }

// talk makes this player's share of the room's appends.
func (p *player) talk(ctx context.Context) {
	b := p.chatBeat(p.number)
	p.write(ctx, uint32(p.number), entryBytes, b, 1, p.w.Duration+overtime, func(ctx context.Context, value []byte) error {
		f, _ := decode(value)
		began := time.Now()
		number, err := p.market.Append(ctx, p.logName(), value)
		if p.countCommit(record.Chat, b.due(f.number), 1, time.Since(began), err); err != nil {
			return err
		}
		if err := p.chat.note(number, f); err != nil {
			p.violation("an append to %s showed %v", p.logName(), err)
		}
		return nil
	})
}

// chatBeat is out of step with the trades, whatever the two rates.
func (p *player) chatBeat(number int) beat {
	return p.sharedBeat(p.room.Appends, number+p.room.Players())
}

func (p *player) follow(ctx context.Context) {
	g := p.newGaze()
	for writer := range p.room.Players() {
		g.add(record.Chat, uint32(writer), p.chatBeat(writer), writer)
	}
	ctx, cancel := g.limit(ctx)
	defer cancel()
	look(ctx, g, "a follower of "+p.logName(), p.market.Follow(ctx, p.logName(), 0), (&follower{chat: p.chat, sights: g.sights}).take)
}
