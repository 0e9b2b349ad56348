package server

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/register"
)

type metrics struct {
	registry *prometheus.Registry
	steps    *prometheus.CounterVec

	copiedInRegion, copiedAcrossRegions atomic.Uint64

	// By operation and status, looked up once, as they are on the hot path.
	latency [api.Expire + 1][register.Unknown + 1]prometheus.Observer
}

func (m *metrics) copied(sameRegion bool, bytes int) {
	if sameRegion {
		m.copiedInRegion.Add(uint64(bytes))
	} else {
		m.copiedAcrossRegions.Add(uint64(bytes))
	}
}

func newMetrics(s *Server) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.registry.MustRegister(readings{s})
	with := promauto.With(m.registry)

	m.steps = with.NewCounterVec(prometheus.CounterOpts{Name: "theseus_handover_steps_total", Help: "Steps of handovers that this server has passed."}, []string{"step"})
	latency := with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "theseus_request_duration_seconds", Help: "Time from a request's arrival to its answer.", Buckets: prometheus.ExponentialBuckets(0.001, 1.414, 26),
	}, []string{"op", "outcome"})
	for op, opName := range map[api.Op]string{api.Get: "get", api.Put: "put", api.Delete: "delete", api.Add: "add", api.Expire: "expire"} {
		for status, outcome := range map[register.Status]string{register.OK: "ok", register.Moved: "unavailable", register.Unavailable: "unavailable", register.Unknown: "unknown"} {
			m.latency[op][status] = latency.WithLabelValues(opName, outcome)
		}
	}

	byScope := func(name, help string, inRegion, acrossRegions func() uint64) {
		for scope, bytes := range map[string]func() uint64{"in_region": inRegion, "across_regions": acrossRegions} {
			with.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"scope": scope}}, func() float64 { return float64(bytes()) })
		}
	}
	byScope("theseus_copied_bytes_total", "Bytes received by handovers and anti-entropy.", m.copiedInRegion.Load, m.copiedAcrossRegions.Load)
	byScope("theseus_peer_sent_bytes_total", "Bytes sent to other servers.",
		func() uint64 { return s.mesh.Stats().SentInRegion }, func() uint64 { return s.mesh.Stats().SentAcrossRegions })

	counter := func(name, help string, underLock func() uint64) {
		with.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() (n float64) {
			s.event(func() { n = float64(underLock()) })
			return n
		})
	}
	counter("theseus_refused_total", "Operations turned away for lack of capacity.", func() uint64 { return s.node.Refused() + s.refused })
	counter("theseus_relayed_total", "Operations of this server's clients on shards that it doesn't hold.", func() uint64 { return s.node.Relayed() })
	counter("theseus_false_alarms_total", "Times that this server was voted out of shards while it was running.", func() uint64 { return s.node.FalseAlarms() })
	counter("theseus_views_entered_total", "Changes of view that this server has learnt of.", func() uint64 { return s.node.ViewsEntered() })

	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("theseus_disk_bytes", "Size of the data folder.", func() int64 { return s.store.Stats().DiskBytes })
	gauge("theseus_damaged_values", "Values that this disk can't read, and no peer has yet replaced.", func() (n int64) {
		s.event(func() { n = int64(s.node.DamagedValues()) })
		return n
	})
	with.NewCounterFunc(prometheus.CounterOpts{Name: "theseus_damaged_reads_total", Help: "Reads of this disk that met a damaged value."},
		func() float64 { return float64(s.store.Stats().BadValues) })
	gauge("theseus_live_bytes", "Size of the current values held here.", func() int64 { return s.store.Stats().LiveBytes })
	gauge("theseus_peer_links", "Open connections to other servers.", func() int64 { return int64(s.mesh.Stats().Links) })
	return m
}

func (m *metrics) observe(op api.Op, status register.Status, took time.Duration) {
	if status > register.Unknown {
		status = register.Unavailable // the others all mean that nothing was applied
	}
	m.latency[op][status].Observe(took.Seconds())
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}
