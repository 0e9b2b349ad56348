package wire

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/detector"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

var (
	members       = []quorum.ServerID{1, 2, 3}
	view          = quorum.View{Current: quorum.Config{Number: 4, Members: members}, Next: quorum.Config{Number: 5, Members: []quorum.ServerID{1, 2, 9}}}
	tag           = register.Tag{Time: 1, Bump: 2, Boot: 3, Seq: 4}
	value         = register.Value{Data: []byte("value"), Sum: api.Checksum([]byte("value"))}
	version       = register.Version{Tag: tag, Value: value}
	ballot        = paxos.Ballot{Round: 1, Boot: 2}
	clusterConfig = node.ClusterConfig{ID: 7, Replicas: 3, Regions: 2, Founders: members, Layout: [][]quorum.ServerID{{3, 1, 2}, members}, Started: true,
		DigestKey: register.DigestKey{8, 9}, Absent: members[:1], Acceptor: paxos.Acceptor{Promised: ballot, Accepted: ballot},
		Recoveries: rollback.Recoveries{{Top: 4, ID: 5, Spaces: 6}}}
	record     = reconfig.Record{View: view, Since: 2, Heir: true, GaveWay: true, Included: reconfig.Inclusion{Digest: register.Digest{1}, Config: 2, Holds: true}, Gapless: true, Awaited: true, Horizon: register.Horizon{Floor: 4, Fence: 2, Collected: 3, Cutoff: 5, Expired: 6}, Consent: members, Acceptor: paxos.Acceptor{Promised: ballot, Accepted: ballot}, Proposal: members, Tentatives: tentatives, OwesReread: true, MissedDeletes: true, DoubtedThrough: 5, Past: reconfig.Past{Config: 7, LastMember: 6}}
	tentatives = []reconfig.Tentative{{Name: "n", Tag: tag, Polls: []reconfig.Poll{{Config: view.Current, Lacking: members[:1]}}, Fallback: tag, FallbackDeleted: true}}
	attempt    = register.Attempt{ID: tags.WriteID{Boot: 1, Seq: 2}, Born: 3, From: 4, Until: 5, Prior: tag}
	views      = []node.ShardView{{Shard: 1, View: view}}
)

func samples() []node.Envelope {
	about := func(body any) node.Envelope { return node.Envelope{Shard: 3, Epoch: 9, View: &view, Body: body} }
	return append([]node.Envelope{
		about(&register.Message{Kind: register.Store, Flags: register.WantHolds, Name: "\xffn", Round: 8, Tag: tag, Value: value,
			Held: register.Tag{Bump: 1, RMW: 5}, ConfigRange: quorum.ConfigRange{From: 1, To: 2},
			Origin: 4, Base: 5, Writer: 6, Next: 3, Via: quorum.Votes{{By: 7, ConfigRange: quorum.ConfigRange{From: 8, To: 9}}}}),
		about(&register.Message{Kind: register.Carrier, Name: "n", Tag: tag, Value: value, Payload: &update.Message{
			Kind: update.Promise, Round: 1, Epoch: 2, Timeout: time.Second, Status: update.Void, Verdict: update.Overflow,
			Reach: time.Millisecond, Ballot: tag, Damaged: true, Collected: 3, Expired: 4, Update: &update.Update{ID: tag, Action: update.Put, Value: value}}}),
		{Body: &register.Message{Kind: register.Answer, Name: "n", Tag: tag, Held: tag}},
		about(&register.Message{Kind: register.Offer, Name: "n", Tag: tag, TagProposal: &votelog.Proposal{Tag: tag, Until: 5, Valid: true}}),
		about(&register.Message{Kind: register.Query, Name: "n", TagProposal: &votelog.Proposal{Tag: tag, Until: 5}, Inquiry: &attempt, Cutoff: 6, Confirmed: []register.Tag{tag},
			Report: &votelog.Report{Complete: true, Voted: votelog.Proposal{Tag: tag, Until: 7}, Stored: tag, Departed: []votelog.Departure{{ID: 1, Config: 2, HandedOn: true}}}}),
		about(&node.Request{ID: 1, Op: node.Write, Name: "n", Attempt: attempt, Quota: &node.Quota{Most: register.Amount{Objects: 2, Bytes: 3}, Parts: []string{"{p}/a/", "{p}/b/"}}}),
		about(&node.Reply{ID: 1, Result: register.Result{Status: register.Expired, Chosen: true, Earliest: 5}}),
		about(&node.Request{ID: 1, Op: node.Write, Name: "n", Value: value, Known: tag, Timeout: time.Second, After: "a", Limit: 2}),
		about(&node.Reply{ID: 1, Result: register.Result{Status: register.Moved, Version: version, Unchanged: true}, Names: []string{"a"}, More: true, Tentative: true, Size: 3, Cost: 7}),
		{Body: &node.Gossip{Sum: 1, Epochs: []quorum.Epoch{2}, Views: views, DigestKey: register.DigestKey{8, 9}}},
		{Body: &node.Gossip{Strays: []rescue.StrayCopy{{Shard: 1, AsOf: 2, Sum: 3, Orphan: true}, {Source: reconfig.Source{Disk: 1}}}}},
		{Body: &node.Gossip{Census: node.Census{Round: 5, Exclusive: true}, Counted: 6, OldRecoveries: 8, Keepers: []rescue.StrayCopy{{Source: reconfig.Source{Server: 7}, AsOf: 2}}}},
		{Body: &node.Gossip{Absences: []node.Absence{{Server: 3, Since: 9, Seen: true}, {Server: 4, Since: 1}}}},
		{Body: &node.Gossip{Wait: &node.Wait{Shards: []quorum.Shard{0, 7}, For: quorum.Set{3}}}},
		{Body: &node.Gossip{Lag: &node.Lag{Shards: []quorum.Shard{0, 7}}}},
		{Body: &node.Gossip{Lag: &node.Lag{}}},
		{Body: &detector.Heartbeat{Arrears: health.Endangering, NeedsRoom: true, Sent: 1 << 40}},
		{Body: &detector.Heartbeat{Silent: []quorum.ServerID{7}, Probe: true, Available: true, Sick: health.SlowDisk}},
		{Body: &health.Probe{Seq: 1, Worried: true}},
		{Body: &health.Probe{Seq: 2, Large: true, Answer: &health.Report{Boot: 3, Late: 4 * time.Millisecond, Least: 5 * time.Microsecond, Wait: time.Millisecond, Work: 6, Busy: true}}},
		{Body: &node.Bootstrap{Ask: true, ClusterConfig: &clusterConfig, Views: views, Ballot: ballot, Regions: []string{"a"}}},
		{Body: &node.Bootstrap{ClusterConfig: &node.ClusterConfig{Acceptor: paxos.Acceptor{Promised: ballot}}}},
	}, each(reconfigSamples(), func(m reconfig.Message) node.Envelope { return about(m) })...)
}

func encode(e node.Envelope) []byte { return slices.Concat(new(Codec).Encode(e)) }

func TestEnvelopesSurviveTheWire(t *testing.T) {
	for _, want := range samples() {
		if got, err := new(Codec).Decode(encode(want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("sent %+v, got %+v, %v", want.Body, got.Body, err)
		}
	}
}

func TestDamagedValueIsRefused(t *testing.T) {
	frame := encode(samples()[0])
	frame[len(frame)-1] ^= 1
	if _, err := new(Codec).Decode(frame); err == nil {
		t.Error("a flipped bit in a value went unnoticed")
	}
}

func TestRecordsSurviveTheDisk(t *testing.T) {
	same := func(want, got any, err error) {
		t.Helper()
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("saved %+v, got %+v, %v", want, got, err)
		}
	}
	r, err := DecodeRecord(EncodeRecord(record))
	same(record, r, err)
	c, err := DecodeClusterConfig(EncodeClusterConfig(clusterConfig))
	same(clusterConfig, c, err)
	ledger := rollback.Ledger{1: {Number: 1, Boot: 2, Progress: 3}}
	l, err := DecodeLedger(EncodeLedger(ledger))
	same(ledger, l, err)
}

func FuzzDecode(f *testing.F) {
	for _, e := range samples() {
		f.Add(encode(e))
	}
	f.Add(EncodeRecord(record))
	f.Add(EncodeClusterConfig(clusterConfig))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = DecodeRecord(b)
		_, _ = DecodeClusterConfig(b)
		_, _ = DecodeLedger(b)
		if e, err := new(Codec).Decode(b); err == nil {
			if _, err := new(Codec).Decode(encode(e)); err != nil {
				t.Errorf("what was accepted once is refused when passed on: %v", err)
			}
		}
	})
}
