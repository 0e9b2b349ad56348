package conformance

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

var (
	benchRTT     = flag.String("rtt", cluster.ThreeRegions, "the benchmarks' round trips, as for --emulate-rtt; empty for none")
	benchServers = flag.Int("servers", 3, "the benchmarks' servers")
)

// site is a secured cluster of two-core servers, and a benchmark's way into it from region a.
type site struct {
	*cluster.Cluster
	server                       *cluster.Server
	binary, ca, token, tokenFile string
	database                     int             // the number of benchSpace
	loaded                       map[string]bool // prefixes
}

func newSite(b *testing.B) *site {
	c := must(cluster.Start(b.Context(), cluster.Options{Binary: clustertest.Binary(b), Servers: *benchServers, RTT: *benchRTT, Cores: 2, Secure: true}))(b)
	b.Cleanup(func() { check(b, c.Close()) })
	s := &site{Cluster: c, server: c.Servers()[0], binary: clustertest.Binary(b), loaded: map[string]bool{}}
	s.ca, s.tokenFile = filepath.Join(c.Credentials(), credentials.CAFile), filepath.Join(c.Credentials(), credentials.AdminTokenFile)
	s.token = strings.TrimSpace(string(must(os.ReadFile(s.tokenFile))(b)))
	return s
}

func (s *site) dial(b *testing.B) *client.Client {
	db := must(client.Dial(b.Context(), s.server.Address, s.Login()...))(b)
	b.Cleanup(func() { db.Close() })
	return db
}

// dataset is some objects of one size.
type dataset struct{ count, size int }

func (d dataset) String() string { return fmt.Sprintf("%dx%dB", d.count, d.size) }

func (d dataset) names(prefix string) (names []string) {
	for i := range d.count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// each makes a call for every object, with as many under way as one connection allows.
func (d dataset) each(names []string, call func(name string) error) error {
	var calls errgroup.Group
	calls.SetLimit(min(frontend.MaxRequests, frontend.ConnectionBytes*3/4/(d.size+frontend.RequestCost)))
	for _, name := range names {
		calls.Go(func() error { return call(name) })
	}
	return calls.Wait()
}

// load writes the objects, unless it has before.
func (s *site) load(b *testing.B, prefix string, d dataset) []string {
	names, content := d.names(prefix), letters(d.size)
	if !s.loaded[prefix] {
		db := s.dial(b)
		check(b, d.each(names, func(name string) error { return errorOf(db.Put(b.Context(), name, content)) }))
	}
	s.loaded[prefix] = true
	return names
}

func letters(n int) []byte {
	text := make([]byte, n)
	for i := range text {
		text[i] = 'a' + rand.N[byte](26)
	}
	return text
}

func (s *site) cpuSeconds(b *testing.B) (all float64) {
	for _, server := range s.Servers() {
		all += must(server.Metrics(b.Context()))(b).Sum("process_cpu_seconds_total")
	}
	return all
}

// measure repeats each call, side by side. It reports their latency, and the CPU of all servers for one, idling included.
func (s *site) measure(b *testing.B, repeats int, calls ...func() error) {
	took, before := make([][]time.Duration, len(calls)), s.cpuSeconds(b)
	for b.Loop() {
		var all errgroup.Group
		for i, call := range calls {
			all.Go(func() error {
				time.Sleep(time.Duration(i) * time.Millisecond) // or they would come in bursts, which cost less
				for range repeats {
					began := time.Now()
					if err := call(); err != nil {
						return err
					}
					took[i] = append(took[i], time.Since(began))
				}
				return nil
			})
		}
		check(b, all.Wait())
	}
	all := slices.Sorted(slices.Values(slices.Concat(took...)))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((s.cpuSeconds(b)-before)*1e6/float64(len(all)), "server-µs")
}
