package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/store"
	"github.com/theseus-mem/theseus/internal/wait"
)

// recordsEvery is how often a lasting server is frozen for a moment, to count its records.
const recordsEvery = time.Minute

type column struct {
	name, metric string
	counter      bool // it only ever rises
}

var columns = []column{
	{"cpu_s", "process_cpu_seconds_total", true},
	{"memory", "process_resident_memory_bytes", false},
	{"heap", "go_memstats_next_gc_bytes", false},
	{"goroutines", "go_goroutines", false},
	{"files", "process_open_fds", false},
	{"links", "theseus_peer_links", false},
	{"sent", "theseus_peer_sent_bytes_total", true},
	{"copied", "theseus_copied_bytes_total", true},
	{"names", "theseus_names_bytes", false},
	{"disk", "theseus_disk_bytes", false},
	{"live", "theseus_live_bytes", false},
}

// sampler writes a row of CSV for each server, now and then.
type sampler struct {
	cluster *cluster.Cluster
	out     io.Writer
	began   time.Time
	counted time.Time
	lasting []*series // of the elders, since the first replacement
}

func newSampler(c *cluster.Cluster, out io.Writer) *sampler {
	fmt.Fprint(out, "at,server,region,shards")
	for _, c := range columns {
		fmt.Fprint(out, ",", c.name)
	}
	fmt.Fprintln(out, ",records,record_bytes")
	s := &sampler{cluster: c, out: out, began: time.Now(), counted: time.Now()}
	for _, server := range c.Servers()[:max(*elders, 1)] {
		for _, column := range columns {
			if column.name != "copied" { // an elder copies only now and then
				s.lasting = append(s.lasting, &series{server: server.Name, column: column})
			}
		}
	}
	return s
}

func (s *sampler) run(ctx context.Context) {
	for next := s.began; wait.Sleep(ctx, time.Until(next)); next = next.Add(*period) {
		s.sample(ctx)
	}
}

func (s *sampler) sample(ctx context.Context) {
	first := s.cluster.Servers()[0]
	status, _ := first.Status(ctx) // without it, the shards read as zero
	held := map[string]int{}
	for _, row := range status.Servers {
		held[row.Address] = row.Shards
	}
	for _, server := range s.cluster.Running() {
		metrics, err := server.Metrics(ctx)
		if err != nil {
			continue // it has just gone
		}
		row := fmt.Sprintf("%.2f,%s,%s,%d", time.Since(s.began).Seconds(), server.Name, server.Region, held[server.Address])
		for _, c := range columns {
			row += fmt.Sprintf(",%.12g", metrics.Sum(c.metric))
		}
		for _, kept := range s.lasting {
			if kept.server == server.Name && time.Since(s.began) > *calm {
				kept.values = append(kept.values, metrics.Sum(kept.column.metric))
			}
		}
		records := ","
		if server == first && time.Since(s.counted) > recordsEvery {
			s.counted = time.Now()
			if records, err = countRecords(server, filepath.Join(s.cluster.Dir(), "copy")); err != nil {
				log.Printf("counting records: %v", err)
			}
		}
		fmt.Fprintf(s.out, "%s,%s\n", row, records)
	}
}

// countRecords opens a copy of the server's disk, for all that isn't an object.
func countRecords(server *cluster.Server, dir string) (string, error) {
	defer os.RemoveAll(dir)
	if err := server.CopyDisk(dir); err != nil {
		return ",", err
	}
	disk, err := store.Open(store.Options{Dir: dir, Region: server.Region})
	if err != nil {
		return ",", err
	}
	defer disk.Close()
	records := disk.Records()
	bytes := 0
	for key, record := range records {
		bytes += len(key) + len(record)
	}
	return fmt.Sprintf("%d,%d", len(records), bytes), nil
}
