package server

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
)

// readings are the metrics that are looked up at each scrape, and so cost a
// request nothing. It describes none ahead of time, as their labels vary.
type readings struct{ *Server }

func (readings) Describe(chan<- *prometheus.Desc) {}

func (r readings) Collect(out chan<- prometheus.Metric) {
	r.ofSelf(out)
	r.ofClients(out)
	r.ofCluster(out)
	r.ofDisk(out)
	r.ofPeers(out)
	r.ofHomes(out)
}

// scrape takes labels as pairs of a name and a value.
type scrape chan<- prometheus.Metric

func (out scrape) gauge(name, help string, value float64, labels ...string) {
	out.add(prometheus.GaugeValue, name, help, value, labels)
}

func (out scrape) counter(name, help string, value float64, labels ...string) {
	out.add(prometheus.CounterValue, name, help, value, labels)
}

func (out scrape) byScope(name, help string, inRegion, acrossRegions uint64) {
	out.counter(name, help, float64(inRegion), "scope", "in_region")
	out.counter(name, help, float64(acrossRegions), "scope", "across_regions")
}

func (out scrape) add(kind prometheus.ValueType, name, help string, value float64, pairs []string) {
	labels := prometheus.Labels{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	// Only a label that isn't UTF-8 can fail, and that costs just its own series.
	if m, err := prometheus.NewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, value); err == nil {
		out <- m
	}
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

var allStates = []api.State{api.Waiting, api.Live, api.Leaving, api.Restarting, api.Dead}

func (r readings) ofSelf(out scrape) {
	var self api.Report
	var calls int64
	var refused, relayed, shared, falseAlarms, views uint64
	var deletions node.Deletions
	var work [background.Classes]background.Stats
	if !r.event(func() {
		calls, refused = r.engine.Calls()
		shared = r.engine.SharedReads()
		self, work, deletions = r.report(), r.node.Status().BackgroundStats(), r.node.Status().Deletions()
		refused, relayed, falseAlarms, views = r.node.Status().Refused()+refused, r.node.Status().Relayed(), r.node.Status().FalseAlarms(), r.node.Status().ViewsEntered()
	}) {
		return
	}
	out.gauge("theseus_info", "Who this server is.", 1, "id", self.ID, "region", self.Region, "cluster_id", r.ClusterID(), "release", self.Release)
	for _, state := range allStates[:len(allStates)-1] {
		out.gauge("theseus_state", "1 for the state that this server is in.", flag(state == self.State), "state", string(state))
	}
	out.gauge("theseus_copies", "Copies of shards held here, arriving and going included.", float64(self.Copies))
	out.gauge("theseus_copies_behind", "Copies held here that are waiting to be brought up to date.", float64(self.Behind))
	out.gauge("theseus_damaged_values", "Values that this disk can't read, and no peer has yet replaced.", float64(self.Damaged))
	const fullHelp = "How close this server is to refusing growth, which it does at 1."
	out.gauge("theseus_fullness_ratio", fullHelp, float64(self.DiskPercent)/100, "resource", "disk")
	out.gauge("theseus_fullness_ratio", fullHelp, float64(self.NamesPercent)/100, "resource", "names")
	out.gauge("theseus_set_aside_awaits_room", "1 while this server is short of disk beside a set-aside one.", flag(self.AwaitsRoom))
	out.gauge("theseus_names_bytes", "Estimated memory for the names held here, tombstones included.", float64(r.store.Space().NameBytes))
	out.counter("theseus_expired_total", "Copies of objects that were deleted here after their time to live.", float64(deletions.Expired))
	out.gauge("theseus_expiry_overdue_seconds", "How long ago the objects that are next to be deleted here fell due.", deletions.Overdue.Seconds())
	out.gauge("theseus_tombstones", "Deleted objects that are still on record here.", float64(deletions.Tombstones))
	out.counter("theseus_tombstones_dropped_total", "Tombstones that were collected here.", float64(deletions.Dropped))
	out.gauge("theseus_clock_error_seconds", "How far this machine's clock is ahead of the cluster clock.", r.mesh.ClockError().Seconds())
	out.gauge("theseus_clock_in_doubt", "1 while the cluster has not confirmed this server's time, so that it refuses the calls that need it.", float64(min(r.mesh.ClockStatus(), 1)))
	for i, w := range work {
		class := []string{"class", background.Class(i).String()}
		out.counter("theseus_background_work_bytes_total", "Background work done, as the bytes that would cost as much to copy.", float64(w.Done), class...)
		out.gauge("theseus_background_rate_bytes", "Background work that may be done in a second.", w.Rate, class...)
		out.gauge("theseus_background_link_rate_bytes", "Bytes that may be copied in a second, as far as the link has been seen to carry them without a queue.", w.LinkRate, class...)
		out.gauge("theseus_background_waiting", "Slices of background work that are waiting for their turn.", float64(w.Waiting), class...)
		out.gauge("theseus_background_wait_seconds", "How long the oldest of those slices has waited.", w.Waited.Seconds(), class...)
	}
	out.gauge("theseus_requests_in_flight", "Clients' requests under way.", float64(calls))
	out.counter("theseus_refused_total", "Operations turned away for lack of capacity.", float64(refused+r.frontends.native.Refused()))
	out.counter("theseus_shared_reads_total", "Reads that arrived together with another of the same object, and got its answer.", float64(shared))
	out.counter("theseus_relayed_total", "Operations of this server's clients on shards that it doesn't hold.", float64(relayed))
	out.counter("theseus_false_alarms_total", "Times that this server was voted out of shards while it was running.", float64(falseAlarms))
	out.counter("theseus_views_entered_total", "Changes of view that this server has learnt of.", float64(views))
}

func (r readings) ofClients(out scrape) {
	watches := r.frontends.watches.Stats()
	const watchedHelp = "Objects and places that this server's clients watch."
	out.gauge("theseus_watched", watchedHelp, float64(watches.Objects), "kind", "object")
	out.gauge("theseus_watched", watchedHelp, float64(watches.Places), "kind", "place")
	out.gauge("theseus_watches_fullness_ratio", "How close this server is to refusing watches, which it does at 1.", watches.Fullness)
	const help = "Clients connected. Native includes WebSocket."
	out.gauge("theseus_connections", help, float64(r.frontends.native.Connections()), "door", "native")
	out.gauge("theseus_connections", help, float64(r.frontends.resp.Connections()), "door", "resp")
	out.gauge("theseus_client_buffer_bytes", "Memory held by native clients' requests and replies.", float64(r.frontends.native.Buffered()))
	out.counter("theseus_client_hellos_total", "Connections that native and WebSocket clients have opened.", float64(r.frontends.native.Hellos()))
	conns := r.frontends.limiter.Stats()
	out.gauge("theseus_unauthenticated_connections", "Connections that have yet to authenticate.", float64(conns.Unauthenticated))
	out.gauge("theseus_admitted_connections", "Clients' connections, on all ports.", float64(conns.Clients))
	out.gauge("theseus_admitted_connections_limit", "Clients' connections that the limit on open files allows.", float64(conns.MaxClients))
	out.counter("theseus_unauthenticated_dropped_total", "Connections that were cut off before they had authenticated.", float64(conns.Dropped))
	if r.keys == nil {
		return
	}
	keys := r.keys.Current()
	out.gauge("theseus_credentials_revision", "Revision of the keys in force.", float64(keys.Revision()))
	out.gauge("theseus_certificate_expiry_timestamp_seconds", "When the servers' certificate expires.", float64(keys.Expires().Unix()))
	for reason, count := range map[string]uint64{"unauthenticated": r.gate.Unauthenticated.Load(), "denied": r.gate.Denied.Load(), "limited": r.gate.Limited.Load()} {
		out.counter("theseus_client_refusals_total", "Refusals for a client's token, rights or limits.", float64(count), "reason", reason)
	}
}

func (r readings) ofCluster(out scrape) {
	st := r.monitor.last()
	if st.Cluster == "" || st.Self.State == api.Waiting {
		return
	}
	out.gauge("theseus_shards", "Shards in the cluster.", float64(st.Shards))
	out.gauge("theseus_shards_lost", "Shards without a live majority, as this server sees it.", float64(len(st.Lost)))
	out.gauge("theseus_shards_degraded", "Shards that serve but are short of a complete copy, as this server sees it.", float64(len(st.Degraded)))
	out.gauge("theseus_shards_exposed", "Shards that serve but could not lose another server, as this server sees it.", float64(len(st.Exposed)))
	out.gauge("theseus_shards_region_exposed", "Shards that serve but would not survive the loss of a region, as this server sees it.", float64(len(st.RegionExposed)))
	out.gauge("theseus_shards_zone_exposed", "Shards that serve but would not survive the loss of a zone, as this server sees it.", float64(len(st.ZoneExposed)))
	out.ofSpaces(st.Spaces)
	var stalled int
	if w := st.WaitOf(st.Self.ID); len(w.For) > 0 {
		stalled = len(w.Shards)
	}
	out.gauge("theseus_copies_awaiting_members", "Copies held here that have yet to catch up, while a member that they need doesn't answer.", float64(stalled))
	out.gauge("theseus_shards_moving", "Shards that are changing servers or are due to, as this server sees it.", float64(st.Moving))
	out.gauge("theseus_unsettled_seconds", "How long this server has seen the cluster unsettled.", st.UnsettledFor)
	regions := map[string]map[api.State]int{}
	for _, row := range st.Servers {
		if row.Sick != "" || row.ID == st.Self.ID { // so there is always a series, and one without a reason is 0
			out.gauge("theseus_sick_servers", "1 for each server that is much slower than the others of its region.", flag(row.Sick != ""), "server", row.ID, "peer_region", row.Region, "reason", row.Sick)
		}
		if row.ID == st.Self.ID {
			out.gauge("theseus_region_slow", "1 while most of this server's region is so slow that clients are sent to the others.", flag(row.RegionSlow))
		}
		if regions[row.Region] == nil {
			regions[row.Region] = map[api.State]int{}
		}
		regions[row.Region][row.State]++
	}
	for region, counts := range regions {
		for _, state := range allStates {
			out.gauge("theseus_servers", "Servers that this one knows of.", float64(counts[state]), "peer_region", region, "state", string(state))
		}
	}
}

func (r readings) ofDisk(out scrape) {
	disk := r.store.Stats()
	out.gauge("theseus_disk_bytes", "Size of the data folder.", float64(disk.DiskBytes))
	out.gauge("theseus_live_bytes", "Size of the current values held here.", float64(disk.LiveBytes))
	out.counter("theseus_damaged_reads_total", "Reads of this disk that met a damaged value.", float64(disk.BadValues))
	out.counter("theseus_disk_syncs_total", "Commits synced.", float64(disk.Commits))
	out.counter("theseus_disk_sync_seconds_total", "Time spent on those commits.", disk.SyncTime.Seconds())
	out.counter("theseus_disk_written_bytes_total", "Bytes in those commits.", float64(disk.BytesWritten))
	out.gauge("theseus_disk_backlog_bytes", "Bytes waiting to be synced.", float64(r.store.Backlog()))
	if free, err := r.store.FreeBytes(); err == nil {
		out.gauge("theseus_disk_free_bytes", "Room left where the data folder is.", float64(free))
	}
}

func (r readings) ofPeers(out scrape) {
	total, measured, suspects := map[string]time.Duration{}, map[string]int{}, 0
	for _, m := range r.mesh.Members() {
		switch p := r.mesh.Peer(m.ID); {
		case m.ID == r.store.ID():
		case p.Suspect && m.State == placement.Live:
			suspects++
		case p.RTT > 0:
			total[m.Region] += p.RTT
			measured[m.Region]++
		}
	}
	for region, n := range measured {
		out.gauge("theseus_peer_rtt_seconds", "Mean round trip to a region's servers.", total[region].Seconds()/float64(n), "peer_region", region)
	}
	out.gauge("theseus_peers_suspect", "Live servers that are unreachable from here, or late in answering.", float64(suspects))
	var longest time.Duration
	r.event(func() {
		for _, m := range r.node.Status().SilentMembers() {
			if !m.InDarkRegion() {
				longest = max(longest, m.For)
			}
		}
	})
	out.gauge("theseus_silent_member_seconds", "The longest silence of a server that still shares a shard with this one, unless its whole region is silent.", longest.Seconds())
	stats := r.mesh.Stats()
	out.gauge("theseus_peer_links", "Open connections to other servers.", float64(stats.Links))
	out.counter("theseus_peer_dropped_frames_total", "Messages to other servers that were dropped unsent.", float64(stats.Dropped))
	out.byScope("theseus_peer_sent_bytes_total", "Bytes sent to other servers.", stats.SentInRegion, stats.SentAcrossRegions)
	out.counter("theseus_peer_sent_across_zones_bytes_total", "Bytes sent to servers in the other named zones of this region, without gossip.", float64(stats.SentAcrossZones))
	out.byScope("theseus_copied_bytes_total", "Bytes received by handovers and anti-entropy.", r.metrics.copiedInRegion.Load(), r.metrics.copiedAcrossRegions.Load())
}

func (r readings) ofHomes(out scrape) {
	var lags map[string]time.Duration
	r.event(func() { lags = r.node.Status().FarLags() })
	for name, lag := range lags {
		seconds := lag.Seconds()
		if lag == node.UnboundedLag {
			seconds = math.Inf(1)
		}
		out.gauge("theseus_far_copy_lag_seconds", "The age of the oldest write that the copies outside the home may lack, as far as this server knows.", seconds, "space", name)
	}
}
