package gossip

import (
	"bytes"
	"encoding/hex"
	"net"
	"strings"
	"testing"

	"github.com/hashicorp/memberlist"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh/netem"
)

func FuzzNode(f *testing.F) {
	m := Member{ID: 1, Boot: 2, Cluster: 3, Region: "eu.west", Public: Public{Native: "a0.example.com:7400", HTTP: "h:1", Release: "v1"}, State: placement.Live, Sickness: health.Sickness{Cause: health.Flapping, Cut: true, Lasting: true, Strained: true}, Bytes: 4, Number: 5, Undialable: true, Refused: placement.Refused("").With(300), Stranded: true, Unreached: 1<<63 | 5, Replaces: 1 << 63, Recoveries: 300}
	f.Add(m.name(), m.meta())
	f.Fuzz(func(t *testing.T, name string, meta []byte) {
		node := memberlist.Node{Name: name, Meta: meta, Addr: net.IPv4(10, 0, 0, 1)}
		m, err := parseNode(&node)
		if err != nil {
			return
		}
		node.Name, node.Meta = m.name(), m.meta()
		if again, err := parseNode(&node); err != nil || again != m {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}

func FuzzEnvelope(f *testing.F) {
	f.Add(envelope{1, 2, 3, 4}.wrap([]byte("packet")))
	f.Fuzz(func(t *testing.T, b []byte) {
		if e, packet, err := unwrap(b); err == nil && !bytes.Equal(e.wrap(packet), b) {
			t.Fatalf("%+v does not encode to what it came from", e)
		}
	})
}

func FuzzLosses(f *testing.F) {
	network := netem.New("a", netem.Emulation{})
	s := &session{g: &Gossip{cfg: Config{Network: network}, lost: map[string]loss{}}}
	f.Add([]byte(`{"10.0.0.1:7":{"ID":1,"Age":5}}`))
	f.Fuzz(func(t *testing.T, b []byte) {
		s.MergeRemoteState(b, true)
		if len(s.g.lost) > maxLost {
			t.Fatal("the list of losses has no bound")
		}
	})
}

func TestRefusedShardsGiveWayToLongAddresses(t *testing.T) {
	for length, whole := range map[int]bool{20: true, maxPublic: false} {
		host := strings.Repeat("h", length)
		m := Member{ID: 1, Public: Public{host, host, strings.Repeat("v", maxRelease), strings.Repeat("z", maxRegion), 7}}
		for shard := range quorum.Shard(100) {
			m.Refused = m.Refused.With(1000 + shard)
		}
		m.fit()
		heard, err := parseNode(&memberlist.Node{Name: m.name(), Meta: m.meta()})
		shards := heard.Refused.Shards()
		if err != nil || len(m.meta()) > memberlist.MetaMaxSize || heard.Refused != m.Refused || heard.Public != m.Public || shards[0] != 1000 || (len(shards) == placement.MaxRefused) != whole {
			t.Errorf("%d bytes list %v: %v", len(m.meta()), shards, err)
		}
	}
}

// Servers of two releases read each other's metadata, so no field may move. These bytes are what 50514f07 writes.
func TestMetadataKeepsItsLayout(t *testing.T) {
	m := Member{ID: 1, Cluster: 2, Number: 3, State: placement.Live, Nearest: 4, Unreached: 5, Refused: placement.Refused("").With(6), Public: Public{Zone: "z", Machine: 7}}
	written, _ := hex.DecodeString("0501000000000000000200000000000000030000000000000000000000000000017a0000800000000000000000000005000000040000000700000000020006")
	heard, err := parseNode(&memberlist.Node{Name: m.name(), Meta: written})
	if heard.Address = ""; err != nil || heard != m || !bytes.HasPrefix(m.meta(), written) {
		t.Errorf("it writes %x, and reads %+v: %v", m.meta(), heard, err)
	}
}
