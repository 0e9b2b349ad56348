package conformance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// The objects of the writer in TestChains.
const (
	putAtFrameRate = iota
	addedAtFrameRate
	ownedAtFrameRate
	atFrameRate // how many there are
)

// TestChains has a client in each language put, add and put as an owner in every frame, with no reads to end its chains.
// Its own server is killed, and then each member of the place's shard, while a client in another region reads and watches.
func TestChains(t *testing.T) {
	t.Parallel()
	each(t, func(t *testing.T, l *language) { playChains(t, l, "") })
}

// In a space with transactions, the servers order plain puts in another way.
func TestChainsInASequencedPlace(t *testing.T) {
	t.Parallel()
	languages[0].prepare(t)
	playChains(t, languages[0], "market")
}

func playChains(t *testing.T, l *language, space string) {
	opts := options(6)
	opts.RTT = cluster.ThreeRegions
	c := clustertest.Start(t, opts)
	db := must(client.Dial(t.Context(), c.Target()))(t)
	defer db.Close()
	if space != "" {
		must(db.CreateSpace(t.Context(), client.SpaceInfo{Name: space, Transactions: true}))(t)
	}
	record := history.NewRecorder()
	writer := &player{driver: l.start(t).connect(l.target("http", c.Servers()...), "region=c"), record: record, id: 1, space: space}
	reader := &player{driver: l.start(t).connect(l.target("http", c.Servers()...), "region=a"), record: record, id: 2, space: space}
	writer.call(history.Op{Kind: history.Put, Object: ownedAtFrameRate, Value: 1 << 40}, "put", value(fmt.Sprint(1<<40)))
	owner := writer.send("own", "name="+nameOf(ownedAtFrameRate), "label=ada", "ttl=30000")
	owner.want("event")

	var playing, watching sync.WaitGroup
	watch := reader.watch(&watching, "watch_place", prefix, 3, atFrameRate)
	load, stop := context.WithCancel(t.Context())
	defer playing.Wait()
	defer stop()
	playing.Go(func() { writer.playEveryFrame(load, owner) })
	for object := range uint64(atFrameRate) {
		playing.Go(func() {
			for load.Err() == nil && !t.Failed() {
				reader.call(history.Op{Kind: history.Get, Object: object}, "get")
			}
		})
	}
	for _, region := range []string{"", "c", "b"} {
		before := writer.made.Load()
		eventually(t, "the writer is at work", func() bool { return writer.made.Load() > before+100 || t.Failed() })
		victim := writer.server(c)
		if region != "" {
			victim = memberIn(c, must(db.Space(space).Inspect(t.Context(), nameOf(0)))(t).Current, region)
		}
		victim.Kill()
		must(c.Add(t.Context(), victim.Region))(t)
		check(t, c.WaitSettled(t.Context()))
	}
	stop()
	playing.Wait()
	reader.readPlace()
	time.Sleep(watchLag)
	reader.do("cancel", "id="+watch.id)
	watching.Wait()
	check(t, history.Check(record.History(), history.Options{CallOrder: true}).Err())
}

// memberIn returns a region's member of a shard.
func memberIn(c *cluster.Cluster, members []string, region string) *cluster.Server {
	i := slices.IndexFunc(members, func(id string) bool { return c.ByID(id).Region == region })
	return c.ByID(members[max(i, 0)])
}

// playEveryFrame requires that every call succeeds, and that some put was sent while two earlier ones were under way.
func (p *player) playEveryFrame(ctx context.Context, owner *call) {
	var answers sync.WaitGroup
	var unmerged sync.Map // of puts, by frame
	versionSize := tags.PlainSize
	if p.space != "" { // whose puts are updates
		versionSize = tags.MaxSize
	}
	start := func(op history.Op, verb string, args ...string) {
		op.Client, op.Start = p.id, p.record.Now()
		c := p.send(verb, args...)
		answers.Go(func() {
			a := c.next()
			if op.End = p.record.At(a.at); a.status != "ok" || op.Kind == history.Add && a.Get("total") != fmt.Sprint(op.Value) {
				p.t.Errorf("%s in frame %d: %v", c.line, op.Value, a)
				op.Outcome = history.Unknown
			}
			if len(a.Get("version")) == 2*versionSize {
				unmerged.Store(op.Value, op)
			}
			p.made.Add(1)
			p.record.Record(op)
		})
	}
	frame := uint64(1)
	for ; ctx.Err() == nil && !p.t.Failed(); frame++ {
		time.Sleep(16 * time.Millisecond)
		pose := value(fmt.Sprint(frame))
		start(history.Op{Kind: history.Put, Object: putAtFrameRate, Value: frame}, "put", "name="+nameOf(putAtFrameRate), pose)
		start(history.Op{Kind: history.Add, Object: addedAtFrameRate, Base: 1, Value: frame}, "add", "name="+nameOf(addedAtFrameRate), "delta=1")
		start(history.Op{Kind: history.Put, Object: ownedAtFrameRate, Value: frame}, "owner_put", "id="+owner.id, pose)
	}
	answers.Wait()
	for ; frame > 2; frame-- {
		first, _ := unmerged.Load(frame - 2)
		second, _ := unmerged.Load(frame - 1)
		if third, _ := unmerged.Load(frame); first != nil && second != nil && third != nil && third.(history.Op).Start < first.(history.Op).End {
			return
		}
	}
	p.t.Error("no three puts were under way together")
}
