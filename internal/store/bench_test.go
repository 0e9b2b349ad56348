//go:build unix

package store

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// One server's share of workloads/driftline.json.
const (
	shareShards = 200
	shareWrites = 2300
	shareReads  = 4300
	shareZipf   = 0.9
)

var (
	shareTime    = flag.Duration("share.time", time.Minute, "how long BenchmarkShare offers its load")
	shareObjects = flag.Int("share.objects", 100_000, "its objects, of 15 KB on average")
	shareRate    = flag.Float64("share.rate", 1, "multiplies its rates")
)

// BenchmarkShare offers that load to a real disk, alone and beside a copy that
// replaces whole shards. Give it two cores:
//
//	taskset -c 0,1 go test ./internal/store -run - -bench Share -benchtime 1x
func BenchmarkShare(b *testing.B) {
	for _, bulkMB := range []int{0, 75} {
		b.Run(fmt.Sprintf("copy=%dMBps", bulkMB), func(b *testing.B) {
			l := newLoad(b)
			for l.copied < *shareObjects {
				l.copyNext()
				for l.store.Flush(); l.store.Backlog() > 8<<20; {
					time.Sleep(time.Millisecond)
				}
			}
			time.Sleep(5 * time.Second)
			l.run(b, float64(bulkMB<<20))
			l.reopen(b)
		})
	}
}

type load struct {
	store  *Store
	rng    *rand.Rand
	names  []string
	values []register.Value
	copied int

	mu            sync.Mutex
	waiting       []pendingWrite
	writes, reads []time.Duration
}

type pendingWrite struct {
	seq   uint64
	began time.Time
}

func newLoad(b *testing.B) *load {
	l := &load{rng: rand.New(rand.NewPCG(1, 2))}
	for i := range *shareObjects {
		l.names = append(l.names, fmt.Sprintf("world/%d/object", i))
	}
	noise := version(1, 1<<20).Value.Data
	for range 4096 {
		data := noise[l.rng.IntN(900<<10):][:int(1024*math.Pow(64, l.rng.Float64()))]
		l.values = append(l.values, register.Value{Data: data, Sum: api.Checksum(data)})
	}
	var err error
	l.store, err = Open(Options{Dir: b.TempDir(), Synced: l.synced, Failed: func(err error) { b.Error(err) }})
	must(b, err)
	return l
}

func (l *load) synced(seq uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; len(l.waiting) > 0 && l.waiting[0].seq <= seq; l.waiting = l.waiting[1:] {
		l.writes = append(l.writes, time.Since(l.waiting[0].began))
	}
}

func (l *load) popular() int {
	const e = 1 - shareZipf
	return int(math.Pow(1+l.rng.Float64()*(math.Pow(float64(*shareObjects), e)-1), 1/e)) - 1
}

func (l *load) put(i int) (seq uint64, size int) {
	v := register.Version{Tag: register.Tag{Time: l.rng.Uint64()}, Value: l.values[l.rng.IntN(len(l.values))]}
	return l.store.Put(quorum.Shard(i%shareShards), l.names[i], v), len(v.Value.Data)
}

// copyNext writes the next object of the shard being copied, having dropped the old copy.
func (l *load) copyNext() int {
	perShard := *shareObjects / shareShards
	shard, nth := l.copied/perShard*73%shareShards, l.copied%perShard
	if l.copied++; nth == 0 {
		l.store.DropShard(quorum.Shard(shard))
	}
	_, size := l.put(nth*shareShards + shard)
	return size
}

func (l *load) reader(wanted <-chan int) {
	for i := range wanted {
		began := time.Now()
		v, _ := l.store.Get(quorum.Shard(i%shareShards), l.names[i]) // Failed reports errors
		bufpool.Put(v.Value.Data)
		took := time.Since(began)
		l.mu.Lock()
		l.reads = append(l.reads, took)
		l.mu.Unlock()
	}
}

func (l *load) run(b *testing.B, bulkRate float64) {
	var readers sync.WaitGroup
	wanted := make(chan int, 4096)
	for range 16 {
		readers.Go(func() { l.reader(wanted) })
	}
	before, stats, began := usage(), l.store.Stats(), time.Now()
	var writes, reads, bulk, worstDisk float64
	for ; time.Since(began) < *shareTime; time.Sleep(200 * time.Microsecond) {
		elapsed := time.Since(began).Seconds() * *shareRate
		l.mu.Lock()
		for ; writes < elapsed*shareWrites; writes++ {
			seq, _ := l.put(l.popular())
			l.waiting = append(l.waiting, pendingWrite{seq, began.Add(time.Duration(writes / shareWrites / *shareRate * 1e9))})
		}
		l.mu.Unlock()
		for bulk < elapsed*bulkRate && l.store.Backlog() < 1<<20 {
			bulk += float64(l.copyNext())
		}
		l.store.Flush()
		for ; reads < elapsed*shareReads; reads++ {
			wanted <- l.popular()
		}
		now := l.store.Stats()
		worstDisk = max(worstDisk, float64(now.DiskBytes)/float64(now.LiveBytes))
	}
	close(wanted)
	readers.Wait()
	after, end, seconds := usage(), l.store.Stats(), shareTime.Seconds()
	must(b, l.store.Close())

	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cpu)/1e9/seconds, "cores")
	b.ReportMetric(percentile(l.writes, 0.5), "write-p50-ms")
	b.ReportMetric(percentile(l.writes, 0.99), "write-p99-ms")
	b.ReportMetric(percentile(l.reads, 0.99), "read-p99-ms")
	b.ReportMetric(bulk/seconds/(1<<20), "copied-MB/s")
	b.ReportMetric(float64(end.Commits-stats.Commits)/seconds, "commits/s")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(end.BytesWritten-stats.BytesWritten), "written/byte")
	b.ReportMetric(worstDisk, "disk/live")
	b.ReportMetric(float64(after.Maxrss>>10), "rss-MB")
}

func (l *load) reopen(b *testing.B) {
	began := time.Now()
	s, err := Open(Options{Dir: l.store.opts.Dir})
	must(b, err)
	b.ReportMetric(time.Since(began).Seconds()*1000, "open-ms")
	began = time.Now()
	s.Entries(func(quorum.Shard, register.Entry) {})
	b.ReportMetric(time.Since(began).Seconds()*1000, "entries-ms")
	must(b, s.Close())
}

// BenchmarkIdle is what an empty store costs, among many in one process.
func BenchmarkIdle(b *testing.B) {
	const count, rest = 100, 10 * time.Second
	empty, began := usage(), time.Now()
	var last *rig
	for range count {
		last = mustOpen(b, Options{Dir: b.TempDir()})
	}
	b.ReportMetric(time.Since(began).Seconds()*1000/count, "open-ms")
	before := usage()
	time.Sleep(rest)
	after := usage()
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cpu)/1e3/rest.Seconds()/count, "cpu-µs/s")
	b.ReportMetric(float64(after.Maxrss-empty.Maxrss)/count, "rss-KB")
	b.ReportMetric(float64(last.Stats().DiskBytes), "disk-bytes")
}

func usage() (u syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return u
}

func percentile(all []time.Duration, p float64) (ms float64) {
	slices.Sort(all)
	return all[int(p*float64(len(all)))].Seconds() * 1000
}
