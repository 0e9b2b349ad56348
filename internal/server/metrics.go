package server

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// metrics are what the server counts as it works. All that can be looked up is in readings.
type metrics struct {
	registry *prometheus.Registry
	steps    *prometheus.CounterVec

	copiedInRegion, copiedAcrossRegions atomic.Uint64
	copiesSent                          uint64 // bytes; belongs to the engine's turn

	// By operation and status, looked up once, as they are on the hot path.
	latency [api.Replay + 1][register.Unknown + 1]prometheus.Observer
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
	for op, opName := range map[api.Op]string{
		api.Get: "get", api.Put: "put", api.Delete: "delete", api.Add: "add", api.Expire: "expire",
		api.Commit: "commit", api.Snapshot: "snapshot", api.ReadPage: "snapshot", api.Replay: "replay",
	} {
		for status, outcome := range map[register.Status]string{register.OK: "ok", register.Moved: "unavailable", register.Unavailable: "unavailable", register.Unknown: "unknown"} {
			m.latency[op][status] = latency.WithLabelValues(opName, outcome)
		}
	}
	return m
}

func (m *metrics) observe(op api.Op, status register.Status, took time.Duration) {
	if status > register.Unknown {
		status = register.Unavailable // the others all mean that nothing was applied
	}
	m.latency[op][status].Observe(took.Seconds())
}
