package main

import (
	"context"
	"net/http"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// web uses no proxy, and doesn't make etcd spend CPU on compressing.
var web = &http.Client{Transport: &http.Transport{DisableCompression: true}}

func scrape(ctx context.Context, address string) (cluster.Metrics, error) {
	text, err := cluster.Fetch(ctx, web.Do, http.MethodGet, "http://"+address+"/metrics", nil)
	return cluster.ParseMetrics(text), err
}

// sampleAt takes all that a member sends to its peers as crossing regions.
func sampleAt(ctx context.Context, address string) (record.Sample, error) {
	m, err := scrape(ctx, address)
	return record.Sample{
		Counters:   record.Counters{record.CPU: m.Sum("process_cpu_seconds_total"), record.SentAcross: m.Sum("etcd_network_peer_sent_bytes_total")},
		Memory:     m.Sum("process_resident_memory_bytes"),
		Disk:       m.Sum("etcd_mvcc_db_total_size_in_bytes"),
		Live:       m.Sum("etcd_mvcc_db_total_size_in_use_in_bytes"),
		Goroutines: m.Sum("go_goroutines"),
		Links:      m.Sum("etcd_network_active_peers"),
	}, err
}
