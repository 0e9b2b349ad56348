package wire

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

func (c *Codec) encodeRegister(e node.Envelope, m *register.Message) message {
	c.register = peerpb.Register{
		Shard: uint32(e.Shard), Epoch: uint64(e.Epoch), View: encodeView(e.View),
		Kind: uint32(m.Kind), Flags: uint32(m.Flags), Name: c.name(m.Name), Round: m.Round,
		Tag: c.tag(m.Tag), HoldsTag: m.Held == m.Tag || plant.Bug == "the codec says that a sender holds the tag that it names", ConfigRangeFrom: m.ConfigRange.From, ConfigRangeTo: m.ConfigRange.To,
		Sum: m.Value.Sum, Deleted: m.Value.Deleted, Base: m.Base, Origin: uint64(m.Origin), Writer: uint64(m.Writer),
		Expires: m.Value.Expires, Consensus: encodeConsensus(m.Payload), Next: uint64(m.Next),
	}
	for _, v := range m.Via {
		c.register.Via = append(c.register.Via, &peerpb.Vote{By: uint64(v.By), ConfigRangeFrom: v.ConfigRange.From, ConfigRangeTo: v.ConfigRange.To})
	}
	c.encodeRetry(m)
	if !c.register.HoldsTag {
		c.register.Held = c.tag(m.Held)
	}
	return &c.register
}

func (d *decoder) register(b []byte, m *register.Message) node.Envelope {
	var p peerpb.Register
	d.check(p.UnmarshalVTUnsafe(b))
	*m = register.Message{
		Kind: register.Kind(p.Kind), Flags: register.Flags(p.Flags), Name: d.name(p.Name), Round: p.Round,
		Tag: d.tag(p.Tag), Held: d.tag(p.Held), ConfigRange: quorum.ConfigRange{From: p.ConfigRangeFrom, To: p.ConfigRangeTo},
		Value: d.value(p.Value, p.Sum, p.Deleted, p.Expires), Base: p.Base, Origin: quorum.ServerID(p.Origin), Writer: quorum.ServerID(p.Writer),
		Next: quorum.ServerID(p.Next),
	}
	for _, v := range p.Via {
		m.Via = append(m.Via, quorum.Vote{By: quorum.ServerID(v.By), ConfigRange: quorum.ConfigRange{From: v.ConfigRangeFrom, To: v.ConfigRangeTo}})
	}
	m.Payload = d.consensus(p.Consensus, m.Value)
	d.retry(&p, m)
	if p.HoldsTag {
		m.Held = m.Tag
	}
	return d.envelope(p.Shard, p.Epoch, p.View, m)
}

func (c *Codec) encodeRequest(e node.Envelope, m *node.Request) message {
	c.request = peerpb.Request{
		Shard: uint32(e.Shard), Epoch: uint64(e.Epoch), View: encodeView(e.View),
		Id: m.ID, Op: uint32(m.Op), Name: c.name(m.Name), Known: c.tag(m.Known),
		TimeoutUs: uint32(max(m.Timeout, 0).Microseconds()), After: c.name(m.After), Limit: uint32(m.Limit), MayPause: m.MayPause,
		Prefix: []byte(m.Prefix), WithDeleted: m.ByPlace, Salvaged: m.Salvaged, NamesOnly: m.NamesOnly, WithLogs: m.WithLogs,
		CursorLog: m.Cursor.Log, CursorNext: m.Cursor.Next, Follower: m.Cursor.Follower, EntriesSum: m.Sum,
		Sum: m.Value.Sum, Deleted: m.Value.Deleted, Update: encodeUpdate(m.Update),
	}
	if q := m.Quota; q != nil {
		c.request.QuotaObjects, c.request.QuotaBytes = uint64(q.Most.Objects), uint64(q.Most.Bytes)
		for _, part := range q.Parts {
			c.request.QuotaParts = append(c.request.QuotaParts, c.name(part))
		}
	}
	if plant.Bug == "the codec makes a put of a relayed delete" {
		c.request.Deleted = false
	}
	if m.Attempt.Until != 0 {
		c.request.Attempt = c.encodeAttempt(m.Attempt)
	}
	return &c.request
}

func (d *decoder) request(b []byte, m *node.Request) node.Envelope {
	var p peerpb.Request
	d.check(p.UnmarshalVTUnsafe(b))
	value := d.value(p.Value, p.Sum, p.Deleted, 0)
	d.require(node.Op(p.Op) != node.Update || p.Update != nil, "no update")
	*m = node.Request{
		ID: p.Id, Op: node.Op(p.Op), Name: d.name(p.Name), Known: d.tag(p.Known), Attempt: d.attempt(p.Attempt),
		Timeout: min(time.Duration(p.TimeoutUs)*time.Microsecond, api.MaxTimeout), After: d.name(p.After), Limit: int(p.Limit), MayPause: p.MayPause,
		Prefix: d.name(p.Prefix), ByPlace: p.WithDeleted, Salvaged: p.Salvaged, NamesOnly: p.NamesOnly, WithLogs: p.WithLogs,
		Cursor: feed.Cursor{Log: p.CursorLog, Next: p.CursorNext, Follower: p.Follower}, Sum: p.EntriesSum,
		Value: value, Update: d.update(p.Update, value),
	}
	if len(p.QuotaParts) > 0 {
		m.Quota = &node.Quota{Most: register.Amount{Objects: int(p.QuotaObjects), Bytes: int(p.QuotaBytes)}}
		for _, part := range p.QuotaParts {
			m.Quota.Parts = append(m.Quota.Parts, d.name(part))
		}
	}
	return d.envelope(p.Shard, p.Epoch, p.View, m)
}

func (c *Codec) encodeReply(e node.Envelope, m *node.Reply) message {
	c.reply = peerpb.Reply{
		Shard: uint32(e.Shard), Epoch: uint64(e.Epoch), View: encodeView(e.View),
		Id: m.ID, Status: uint32(m.Status), Tag: c.tag(m.Version.Tag), Unchanged: m.Unchanged,
		Chosen: m.Chosen, Earliest: m.Earliest, WaitMs: uint32(m.Load.Wait.Milliseconds()), SyncMs: uint32(m.Load.Sync.Milliseconds()),
		More: m.More, Full: m.Full, Size: uint32(m.Size), Sum: m.Version.Value.Sum, Deleted: m.Version.Value.Deleted,
		Expires: m.Version.Value.Expires, Verdict: uint32(m.Verdict),
		CursorLog: m.Cursor.Log, CursorNext: m.Cursor.Next, Restarted: m.Reset, Tentative: m.Tentative, ListedIn: uint64(m.Epoch), Cost: uint32(m.Cost),
		Follower: m.Cursor.Follower, Overheard: m.Overheard, WithLogs: m.WithLogs,
	}
	for _, r := range m.Readable {
		v := r.Value
		c.reply.Readable = append(c.reply.Readable, &peerpb.Object{Name: []byte(r.Name), Tag: r.Tag.Append(nil), Value: v.Data, Sum: v.Sum, Deleted: v.Deleted, Expires: v.Expires})
	}
	for _, e := range m.Entries {
		c.reply.Entries = append(c.reply.Entries, &peerpb.Object{Name: []byte(e.Name), Tag: e.Tag.Append(nil), Size: uint32(e.Size), Deleted: e.Deleted, Expires: e.Expires})
	}
	for _, name := range m.Names {
		c.reply.Names = append(c.reply.Names, []byte(name))
	}
	return &c.reply
}

func (d *decoder) reply(b []byte, m *node.Reply) node.Envelope {
	var p peerpb.Reply
	d.check(p.UnmarshalVTUnsafe(b))
	d.require(p.Status <= uint32(update.Void), "unknown status")
	*m = node.Reply{ID: p.Id, More: p.More, Full: p.Full, Size: int(p.Size), Cost: int(p.Cost), Verdict: update.Verdict(p.Verdict), Result: register.Result{
		Status: register.Status(p.Status), Unchanged: p.Unchanged, Chosen: p.Chosen, Earliest: p.Earliest,
		Version: register.Version{Tag: d.tag(p.Tag), Value: d.value(p.Value, p.Sum, p.Deleted, p.Expires)},
	}}
	m.Load = decodeLoad(p.WaitMs, p.SyncMs)
	m.Cursor, m.Reset, m.Epoch = feed.Cursor{Log: p.CursorLog, Next: p.CursorNext, Follower: p.Follower}, p.Restarted, quorum.Epoch(p.ListedIn)
	m.Tentative, m.Overheard, m.WithLogs = p.Tentative, p.Overheard, p.WithLogs
	for _, r := range p.Readable {
		v := register.Version{Tag: d.tag(r.Tag), Value: d.value(r.Value, r.Sum, r.Deleted, r.Expires).Clone()}
		m.Readable = append(m.Readable, feed.Readable{Name: d.name(r.Name), Version: v})
	}
	m.Entries = slices.Grow(m.Entries, len(p.Entries))
	for _, e := range p.Entries {
		m.Entries = append(m.Entries, register.Entry{Name: d.name(e.Name), Tag: d.tag(e.Tag), Size: int(e.Size), Deleted: e.Deleted, Expires: e.Expires})
	}
	for _, name := range p.Names {
		m.Names = append(m.Names, d.name(name))
	}
	return d.envelope(p.Shard, p.Epoch, p.View, m)
}

func decodeLoad(waitMs, syncMs uint32) health.Load {
	return health.Load{Wait: time.Duration(waitMs) * time.Millisecond, Sync: time.Duration(syncMs) * time.Millisecond}
}

// name copies, because a name outlives the frame that it came in.
func (d *decoder) name(b []byte) string {
	d.require(len(b) <= api.MaxName+update.NameOverhead, "name too long")
	if d.names == nil || len(b) == 0 || d.err != nil {
		return string(b)
	}
	slot := d.names.slot(xxhash.Sum64(b))
	if *slot != string(b) {
		*slot = string(b)
	}
	return *slot
}

func (d *decoder) tag(b []byte) register.Tag {
	t, ok := tags.Parse(b)
	d.require(ok || len(b) == 0, "bad tag")
	return t
}

func (d *decoder) value(data []byte, sum uint32, deleted bool, expires uint64) register.Value {
	d.require(len(data) <= api.MaxValue+update.ValueOverhead && (!deleted || len(data) == 0), "bad value")
	d.require(api.Checksum(data) == sum, "value does not match its checksum")
	return register.Value{Data: data, Sum: sum, Deleted: deleted, Expires: expires}
}
