// Command churn runs a local cluster for a long time, or at a large size, while
// its servers are replaced. It records what each of them uses, and fails if that keeps growing.
//
// Unlike theseus bench it spares some servers, so that a slow leak has time to
// show, sends deletes, and asks so little of the servers that their background
// cost can be seen. See results/large-fleets-and-churn.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/wait"
)

var (
	program   = flag.String("binary", "theseus", "the server program")
	dir       = flag.String("dir", "", "folder for the servers' disks and logs (default: a temporary one)")
	servers   = flag.Int("servers", 9, "servers, in three regions")
	fleet     = flag.Int("fleet", 0, "servers to wait for before init, counting those of other machines")
	host      = flag.String("host", "", "this machine's name, if the fleet spans several (no TLS)")
	join      = flag.String("join", "", "address of the first machine's first server: only run servers and sample them, until interrupted")
	elders    = flag.Int("elders", 3, "servers that are never replaced")
	shards    = flag.Int("shards", 0, "shards (default: as for init)")
	ports     = flag.Int("ports", 0, "first port; stale seeds would capture another cluster's new servers at the same ports (default: any)")
	rtt       = flag.String("rtt", cluster.ThreeRegions, "emulated round trips")
	objects   = flag.Int("objects", 20000, "objects, of 1 to 64 KB")
	clients   = flag.Int("clients", 30, "connections")
	rate      = flag.Int("rate", 300, "operations a second: 70% gets, 27% puts, 3% deletes")
	passing   = flag.Int("passing", 30, "new names a second, each of which expires or is deleted at once")
	calm      = flag.Duration("calm", 30*time.Second, "time under load before the first replacement")
	duration  = flag.Duration("for", time.Hour, "time of churn")
	every     = flag.Duration("every", 12*time.Second, "gap between replacements, unless one takes longer")
	killEvery = flag.Int("kill-every", 8, "one replacement in this many has no notice")
	period    = flag.Duration("sample", 10*time.Second, "gap between samples")
	samples   = flag.String("samples", "samples.csv", "file for the samples")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	cluster, err := cluster.New(cluster.Options{
		Binary: *program, Dir: *dir, Shards: *shards, RTT: *rtt, Cores: 2, PortBase: *ports, Host: *host,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Crashes(), cluster.Close()) }()
	out, err := os.Create(*samples)
	if err != nil {
		return err
	}
	defer out.Close()
	if err := start(ctx, cluster); err != nil {
		return err
	}
	if *join != "" {
		return assist(ctx, cluster, out)
	}
	if err := bootstrap(ctx, cluster); err != nil {
		return err
	}
	l, err := newLoad(ctx, cluster.Target())
	if err != nil {
		return err
	}
	defer l.close()
	s := newSampler(cluster, out)

	running, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { l.offer(running) })
	background.Go(func() { l.passThrough(running) })
	background.Go(func() { s.run(running) })
	wait.Sleep(ctx, *calm)
	err = churn(ctx, cluster)
	stop()
	background.Wait()
	if err != nil {
		return fmt.Errorf("replacing a server: %w", err)
	}
	return errors.Join(l.check(), checkLevel(s.lasting))
}

// assist samples servers that belong to another machine's run.
func assist(ctx context.Context, cluster *cluster.Cluster, out io.Writer) error {
	if err := awaitReady(ctx, cluster); err != nil {
		return err
	}
	log.Printf("%d servers are ready", *servers)
	newSampler(cluster, out).run(ctx)
	return nil
}

// region deals servers and clients to the regions in turn.
func region(i int) string { return []string{"a", "b", "c"}[i%3] }
