package main

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// web uses no proxy, and doesn't make etcd spend CPU on compressing.
var web = &http.Client{Transport: &http.Transport{DisableCompression: true}}

func scrape(ctx context.Context, address string) (cluster.Metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the metrics of %s: %s", address, response.Status)
	}
	text, err := io.ReadAll(response.Body)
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
