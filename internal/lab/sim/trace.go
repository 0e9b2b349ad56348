package sim

import (
	"fmt"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	fd "github.com/theseus-mem/theseus/internal/core/detector"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Tracing must never roll the dice, or a traced seed would take another course.
// The helpers for frequent events check for a trace before they box anything.

var (
	internalNames = strings.NewReplacer(register.InternalPrefix+"p", "promise:", register.InternalPrefix+"a", "proposal:", register.InternalPrefix+"o", "page:")

	statusNames = [...]string{register.OK: "ok", register.Moved: "moved", register.Unavailable: "unavailable", register.Unknown: "unknown", update.OutOfWindow: "out of window", update.Void: "void", register.Expired: "expired"}
	stateNames  = [...]string{"waiting", "live", "leaving", "restarting", "absent"}
	opNames     = [...]string{node.Read: "read", node.Await: "await", node.Write: "write", node.Scan: "scan", node.Peek: "peek", node.Update: "update", node.Follow: "follow", node.Index: "index", node.Flush: "flush",
		node.Snapshot: "snapshot", node.SnapshotPage: "snapshot page", node.Replay: "replay", node.Spread: "spread", node.Proposals: "proposals", node.PlaceIndex: "place index",
		node.QuorumIndex: "quorum index"}
)

func (w *world) logf(m *machine, format string, args ...any) {
	if w.trace == nil {
		return
	}
	who := ""
	if m != nil {
		who = m.String() + " "
	}
	fmt.Fprintf(w.trace, "%10.6f %s%s\n", w.now.Seconds(), who, internalNames.Replace(fmt.Sprintf(format, args...)))
}

// String is in hex, as servers are within a view.
func (m *machine) String() string {
	if m.stale != nil {
		return fmt.Sprintf("s%x'", uint64(m.id))
	}
	return fmt.Sprintf("s%x", uint64(m.id))
}

func (c *call) String() string {
	return fmt.Sprintf("call %d (%v %s at %v)", c.number, c.kind, c.object.name, c.at)
}

func short(ids []quorum.ServerID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = fmt.Sprintf("%x", uint64(id))
	}
	return "[" + strings.Join(names, " ") + "]"
}

func (w *world) logPacket(k *packet, fate string) {
	if w.trace == nil || k.Body == nil {
		return
	}
	if fate != "" {
		fate = " (" + fate + ")"
	}
	w.logf(k.from.machine, "-> s%x %s%s", uint64(k.to), describe(k.Envelope), fate)
}

func (w *world) logSync(p *process, changes []change) {
	if w.trace == nil {
		return
	}
	var b strings.Builder
	for _, c := range changes {
		b.WriteString(" " + c.what)
		if c.object != nil {
			fmt.Fprintf(&b, "@%v", c.version.Tag)
		}
	}
	w.logf(p.machine, "synced%s", &b)
}

func (w *world) logCall(c *call) {
	if w.trace != nil {
		w.logf(nil, "%v begins, knowing %v", c, c.req.Known)
	}
}

func (w *world) logReply(c *call, r node.Reply) {
	if w.trace != nil {
		w.logf(nil, "%v ends: %s", c, describeReply(&r))
	}
}

func (w *world) logMembers(p *process) {
	if w.trace == nil {
		return
	}
	var b strings.Builder
	for _, m := range p.members {
		fmt.Fprintf(&b, " s%x:%s:%s", uint64(m.ID), m.Region, stateNames[m.State])
	}
	w.logf(p.machine, "hears of%s", &b)
}

// logRoles shows and marks each change of a copy's role, from one event to the next.
func (w *world) logRoles(p *process) {
	for s := range quorum.Shard(p.node.Status().Shards()) {
		role := p.node.Status().Role(s)
		if int(s) == len(p.roles) {
			p.roles = append(p.roles, role)
		} else if was := p.roles[s]; was != role {
			p.roles[s] = role
			w.mark(fmt.Sprintf("role: %v -> %v", was, role))
			w.logf(p.machine, "shard %d: role: %v -> %v", s, was, role)
		}
	}
}

// logState describes every disk, after a failure.
func (w *world) logState() {
	for _, m := range w.machines {
		w.logf(m, "running=%v draining=%v", m.proc != nil, m.draining)
		for s, r := range m.disk.records {
			w.logf(m, "  shard %d: %v since=%d consent=%s accepted=%s", s, r.View, r.Since, short(r.Consent), short(r.Proposal))
		}
		for _, o := range w.objects {
			w.logf(m, "  %s: %v", o.name, m.disk.objects[o.index].Tag)
		}
	}
}

func describe(e node.Envelope) string {
	about := fmt.Sprintf("shard %d e%d", e.Shard, e.Epoch)
	if e.View != nil {
		about = fmt.Sprintf("shard %d %v", e.Shard, e.View)
	}
	switch m := e.Body.(type) {
	case *register.Message:
		return fmt.Sprintf("%s %v range=%v", about, m, m.ConfigRange)
	case reconfig.Message:
		return about + " " + describeReconfig(m)
	case *node.Request:
		return fmt.Sprintf("%s request %s %q id=%x value=%s", about, opNames[m.Op], m.Name, m.ID, m.Value.Data)
	case *node.Reply:
		return fmt.Sprintf("%s reply id=%x %s", about, m.ID, describeReply(m))
	case *node.Gossip:
		return fmt.Sprintf("gossip epochs=%v views=%v", m.Epochs, m.Views)
	case *node.CatalogueNews:
		c, _ := catalogue.Decode(m.Encoded)
		return fmt.Sprintf("catalogue version=%d ask=%x pledge=%v answer=%x", c.Version, m.Ask, m.Pledge, m.Answer)
	case *fd.Heartbeat:
		return fmt.Sprintf("heartbeat silent=%s probe=%v available=%v", short(m.Silent), m.Probe, m.Available)
	case *health.Probe:
		return fmt.Sprintf("probe %d answer=%+v", m.Seq, m.Answer)
	case *node.Bootstrap:
		text := fmt.Sprintf("bootstrap ask=%v ballot=%x", m.Ask, m.Ballot)
		if c := m.ClusterConfig; c != nil {
			text += fmt.Sprintf(" cluster=%x founders=%s started=%v promised=%x accepted=%x", c.ID, short(c.Founders), c.Started, c.Promised, c.Accepted)
		}
		return text
	}
	return fmt.Sprintf("%s %+v", about, e.Body)
}

// describeReconfig shows a message's own ballot, its members, the member that it replaces, and the versions that it names.
func describeReconfig(m reconfig.Message) string {
	text := m.Kind()
	var ballots []paxos.Ballot
	if fieldsOf(m, func(b *paxos.Ballot) { ballots = append(ballots, *b) }); len(ballots) > 0 && ballots[0].Round != 0 {
		text += fmt.Sprintf(" ballot=%d/%x", ballots[0].Round, ballots[0].Boot)
	}
	fieldsOf(m, func(members *[]quorum.ServerID) {
		if *members != nil {
			text += " " + short(*members)
		}
	})
	fieldsOf(m, func(out *quorum.ServerID) {
		if *out != 0 {
			text += fmt.Sprintf(" for s%x", uint64(*out))
		}
	})
	fieldsOf(m, func(entries *[]register.Entry) {
		for _, e := range *entries {
			text += fmt.Sprintf(" %s@%v", e.Name, e.Tag)
		}
	})
	for _, o := range reconfig.ObjectsIn(m) {
		text += fmt.Sprintf(" %s@%v", o.Name, o.Version.Tag)
	}
	return text
}

func describeReply(r *node.Reply) string {
	text := statusNames[r.Status]
	if v := r.Version; !v.Tag.IsZero() {
		text += fmt.Sprintf(" tag=%v value=%s deleted=%v", v.Tag, v.Value.Data, v.Value.Deleted)
	}
	if r.Names != nil {
		text += fmt.Sprintf(" %q", r.Names)
	}
	return text
}
