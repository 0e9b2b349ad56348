package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// Faults are done to a server's traffic with other servers. The zero value heals it.
type Faults struct {
	DelayMS  int      `json:"delay_ms,omitempty"` // everything it sends is this late
	Isolated bool     `json:"isolated,omitempty"`
	Except   []string `json:"except,omitempty"` // ids of servers on its side of the cut
}

// SetFaults replaces the server's faults.
func (s *Server) SetFaults(ctx context.Context, faults Faults) error {
	body, err := json.Marshal(faults)
	if err == nil {
		_, err = s.call(ctx, http.MethodPost, "/debug/faults", body)
	}
	return err
}

// SlowDisk makes each sync of the server's store take this much longer.
func (s *Server) SlowDisk(ctx context.Context, delay time.Duration) error {
	_, err := s.call(ctx, http.MethodPost, fmt.Sprintf("/debug/slow-disk?sync=%dns", delay), nil)
	return err
}

// DieAt makes the server kill itself on reaching a step of a shard's handover.
func (s *Server) DieAt(ctx context.Context, shard int, step string) error {
	s.ExpectExit()
	_, err := s.call(ctx, http.MethodPost, "/debug/die-at", fmt.Appendf(nil, `{"shard":%d,"step":%q}`, shard, step))
	return err
}

// LoseFilled has the network lose, or no longer lose, each message in which the server says that it is filled.
func (s *Server) LoseFilled(ctx context.Context, on bool) error {
	_, err := s.call(ctx, http.MethodPost, fmt.Sprint("/debug/lose-filled?on=", on), nil)
	return err
}

// Isolate cuts a group of servers off from all others. Clients still reach them.
func Isolate(ctx context.Context, group ...*Server) error {
	faults := Faults{Isolated: true}
	for _, s := range group {
		faults.Except = append(faults.Except, s.ID())
	}
	return setFaults(ctx, group, faults)
}

// Slow delays everything that the servers send to other servers.
func Slow(ctx context.Context, delay time.Duration, servers ...*Server) error {
	return setFaults(ctx, servers, Faults{DelayMS: int(delay.Milliseconds())})
}

// Heal undoes Isolate and Slow.
func Heal(ctx context.Context, servers ...*Server) error { return setFaults(ctx, servers, Faults{}) }

func setFaults(ctx context.Context, servers []*Server, faults Faults) error {
	for _, s := range servers {
		if err := s.SetFaults(ctx, faults); err != nil {
			return err
		}
	}
	return nil
}

// Ready is nil while the server can serve clients.
func (s *Server) Ready(ctx context.Context) error {
	_, err := s.call(ctx, http.MethodGet, "/readyz", nil)
	return err
}

// Whole is Ready, and also requires that no shard is waiting for a copy.
func (s *Server) Whole(ctx context.Context) error {
	_, err := s.call(ctx, http.MethodGet, "/readyz?whole=now", nil)
	return err
}

// Joined is Ready for a server whose shards may all have lost their majority.
func (s *Server) Joined(ctx context.Context) error {
	if err := s.Ready(ctx); err != nil && !strings.Contains(err.Error(), "no majority in reach") {
		return err
	}
	return nil
}

// ID is the server's id, or the last one that it gave if it can't answer now.
// It asks each time, because a server that distrusts its disk takes a new id.
func (s *Server) ID() string {
	if s.Running() && !s.Paused() {
		_ = s.refreshID(context.Background())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.id
}

func (s *Server) refreshID(ctx context.Context) error {
	body, err := s.call(ctx, http.MethodGet, "/v1/self", nil)
	if err != nil {
		return err
	}
	var self api.Member
	if err := json.Unmarshal(body, &self); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.id = self.ID
	return nil
}

// Metrics maps each series, spelled as /metrics spells it, to its value.
type Metrics map[string]float64

// Sum adds up the series of a name whose labels include all those given, such as `scope="in_region"`.
func (m Metrics) Sum(name string, labels ...string) float64 {
	var sum float64
	for series, value := range m {
		base, has, _ := strings.Cut(series, "{")
		if base == name && !slices.ContainsFunc(labels, func(label string) bool { return !strings.Contains(has, label) }) {
			sum += value
		}
	}
	return sum
}

// Buckets adds up all the series of a histogram, by their upper bounds.
func (m Metrics) Buckets(name string) map[float64]float64 {
	counts := map[float64]float64{}
	for series, value := range m {
		if labels, ok := strings.CutPrefix(series, name+"_bucket{"); ok {
			_, text, _ := strings.Cut(labels, `le="`)
			if bound, err := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64); err == nil {
				counts[bound] += value
			}
		}
	}
	return counts
}

// Metrics reads the server's /metrics.
func (s *Server) Metrics(ctx context.Context) (Metrics, error) {
	body, err := s.call(ctx, http.MethodGet, "/metrics", nil)
	return ParseMetrics(body), err
}

// ParseMetrics reads Prometheus's text format.
func ParseMetrics(text []byte) Metrics {
	metrics := Metrics{}
	for line := range strings.Lines(string(text)) {
		space := strings.LastIndexByte(line, ' ')
		if space < 0 || line[0] == '#' {
			continue
		}
		if value, err := strconv.ParseFloat(strings.TrimSpace(line[space:]), 64); err == nil {
			metrics[line[:space]] = value
		}
	}
	return metrics
}

func (s *Server) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	return Fetch(ctx, s.cluster.send, method, "http://"+s.HTTP+path, body)
}

// Fetch returns the body of a successful answer. The request's body is JSON, or nil.
func Fetch(ctx context.Context, send func(*http.Request) (*http.Response, error), method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := send(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		return nil, fmt.Errorf("%s: %s: %s", request.URL, response.Status, bytes.TrimSpace(answer))
	}
	return answer, err
}
