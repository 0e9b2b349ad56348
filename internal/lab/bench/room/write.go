package room

import (
	"context"
	"errors"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/wait"
)

const (
	ballTurn  = 2 // seconds for which one headset has the ball
	ballTTL   = 3 * time.Second
	ballRetry = 5 * time.Millisecond
)

func (p *player) poseName(number int) string { return p.place + strconv.Itoa(number) }

func (p *player) ballName() string { return p.place + "ball" }

// beatOf spreads the players' frames over the period, and the rooms' too.
func (p *player) beatOf(hz float64, number int) beat {
	_, phase := math.Modf(float64(p.index*p.room.Players()+number) * math.Phi)
	return beat{first: phase/hz - p.w.Warmup, hz: hz}
}

func (p *player) poseBeat(number int) beat { return p.beatOf(p.room.PoseHz, number) }

// sharedBeat is one player's share of a rate that is the whole room's.
func (p *player) sharedBeat(perSecond float64, number int) beat {
	return p.beatOf(perSecond/float64(p.room.Players()), number)
}

func (p *player) ballBeat() beat {
	_, phase := math.Modf(float64(p.index) * math.Phi)
	return beat{first: phase/p.room.BallHz - p.w.Warmup, hz: p.room.BallHz}
}

// write starts a put for each frame from first until a time, without waiting, and returns when all have ended.
func (p *player) write(ctx context.Context, object uint32, size int, b beat, first uint32, until float64, put func(context.Context, []byte) error) {
	var puts sync.WaitGroup
	var open underWay
	for n := first; n < b.from(until) && p.timeline.Wait(ctx, b.due(n)); n++ {
		f := open.begin(object, n)
		puts.Go(func() {
			// Not the run's context: every put would contend for its lock.
			ctx, cancel := context.WithTimeout(context.Background(), api.DefaultTimeout)
			defer cancel()
			if object != ballObject {
				p.countStart(b.due(f.number))
			}
			value := f.encode(max(size, workload.MinValue))
			err := put(ctx, value)
			if p.countPut(b.due(f.number), len(value), err); err == nil { // one that failed may yet take effect
				open.end(f)
			}
		})
	}
	puts.Wait()
}

func (p *player) move(ctx context.Context) {
	name := p.poseName(p.number)
	p.write(ctx, uint32(p.number), p.room.PoseBytes, p.poseBeat(p.number), 1, p.w.Duration+overtime, func(ctx context.Context, value []byte) error {
		_, err := p.db.Put(ctx, name, value)
		return err
	})
}

// playBall takes this headset's turns.
func (p *player) playBall(ctx context.Context) {
	for turn := p.number; ; turn += p.room.Headsets {
		from := p.ballBeat().first + float64(turn*ballTurn)
		if from >= p.w.Duration+overtime || !p.timeline.Wait(ctx, from) {
			return
		}
		p.takeTurn(ctx, from, from+ballTurn)
	}
}

// takeTurn writes the ball from when it gets it. The frames that were due before that are late, not lost.
func (p *player) takeTurn(ctx context.Context, from, until float64) {
	b := p.ballBeat()
	for p.timeline.Now() < until {
		asking, cancel := context.WithTimeout(ctx, api.DefaultTimeout)
		ball, err := p.db.Own(asking, p.ballName(), strconv.Itoa(p.number), ballTTL)
		cancel()
		if err == nil {
			// After its time another headset may have had the ball, so then it writes nothing.
			if now := p.timeline.Now(); now < until {
				p.write(ctx, ballObject, p.room.PoseBytes, b, max(b.from(now)-1, b.from(from)), until, ball.Put)
			}
			_ = ball.Release() // otherwise its lock expires, which the watchers measure
			return
		}
		if !errors.Is(err, api.ErrConditionFailed) {
			p.countPut(from, 0, err)
		}
		if !wait.Sleep(ctx, ballRetry) {
			return
		}
	}
}
