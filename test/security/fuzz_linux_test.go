package security

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

var (
	fuzzSeed   = flag.Uint64("seed", 1, "of TestRandomRequestsHarmNoServer")
	fuzzRounds = flag.Int("rounds", 6, "of that test, each with 500 requests from each caller")
)

// fuzzer makes a proper request of any operation, and then often spoils some fields. It finds
// the operations and the fields in the protocol's own description, so new ones are drawn too.
type fuzzer struct {
	*rand.Rand
	connection []byte
}

func pick[T any](f fuzzer, of ...T) T { return of[f.IntN(len(of))] }

func (f fuzzer) oddBytes() []byte {
	name := pick(f, "", "", "", api.ReservedPrefix, update.PlaceProposals, register.CatalogueName, logs.Heads(""), logs.Prefix("{room}/0"), space.Qualify(game, "")) +
		pick(f, "", "{room}/", "{room}/0", "{room}", "{", "{}", "}{", "x", "\x00", "\xff", "-1", "null", strings.Repeat("{room}", 170), strings.Repeat("x", 16))
	return []byte(pick(f, space.Qualify(game, name), space.Qualify(game, name), name, space.Qualify("none", name), space.Prefix+"default\x00"+name))
}

func (f fuzzer) oddNumber() uint64 {
	return pick(f, 0, 1, 2, 1000, math.MaxInt32, math.MaxInt64, math.MaxInt64+1, math.MaxUint64, uint64(time.Now().UnixMicro()), f.Uint64())
}

func (f fuzzer) name() []byte { return []byte(space.Qualify(game, fmt.Sprint("{room}/", f.IntN(4)))) }

func (f fuzzer) update(actions int32) *pb.Update {
	return &pb.Update{Action: pb.Action(1 + f.Int32N(actions)), Condition: pick(f, 0, pb.Condition_CONDITION_ABSENT, pb.Condition_CONDITION_PRESENT)}
}

func (f fuzzer) request() *pb.Request {
	ops := pb.Op(0).Descriptor().Values()
	req := &pb.Request{Op: pb.Op(ops.Get(f.IntN(ops.Len())).Number())}
	room := []byte(space.Qualify(game, "{room}/"))
	switch req.Op {
	case get, put, del, watch:
		req.Name = pick(f, f.name(), []byte("{room}/0"))
	case pb.Op_OP_UPDATE:
		req.Name, req.Update = pick(f, f.name(), []byte("{room}/0")), f.update(4)
	case pb.Op_OP_READ_LOG, pb.Op_OP_FOLLOW:
		req.Name, req.Log = f.name(), &pb.LogRange{After: f.Int64N(3) - 1, FromEnd: f.IntN(3) == 0}
	case pb.Op_OP_LIST_LOGS:
		req.Name = room
	case list, pb.Op_OP_WATCH_PLACE:
		req.Name = pick(f, room, []byte("{room}/"))
	case pb.Op_OP_READ_PAGE, pb.Op_OP_REPLAY:
		req.Name, req.Range = room, &pb.Range{Prefix: room}
	case pb.Op_OP_ADMIN:
		req.Name, req.Value = []byte(pick(f, frame.AdminSpaces, frame.AdminSpaces, frame.AdminStatus)), []byte(`["game"]`)
	case pb.Op_OP_COMMIT, pb.Op_OP_SNAPSHOT:
		for range pick(f, 1, 1, 2, 3, 10) {
			step := &pb.Step{Name: f.name()}
			if req.Op == pb.Op_OP_COMMIT {
				if step.Update = f.update(6); step.Update.Action == pb.Action_ACTION_PUT_NEXT {
					step.Entries = room
				} else if f.IntN(4) == 0 {
					step.Update = &pb.Update{Action: pb.Action_ACTION_APPEND + pb.Action(f.Int32N(6))} // up to a bounded add
				}
			}
			req.Steps = append(req.Steps, step)
		}
		req.Name = req.Steps[0].Name
	}
	if writes := req.Op == put || req.Op == del || req.Op == pb.Op_OP_UPDATE || req.Op == pb.Op_OP_COMMIT; writes && f.IntN(2) == 0 {
		now := uint64(time.Now().UnixMicro())
		req.Retry = &pb.Retry{Id: fmt.Appendf(nil, "%016x", f.Uint64()), Born: now, Until: now + 500_000, Connection: f.connection}
	}
	for range f.IntN(3) {
		f.spoil(req.ProtoReflect())
	}
	req.TimeoutMs = pick[uint32](f, 1, 1000, 1000)
	return req
}

// spoil changes one field, which is usually one that is set.
func (f fuzzer) spoil(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	field := fields.Get(f.IntN(fields.Len()))
	for tries := pick(f, 0, 20); tries > 0 && !m.Has(field); tries-- {
		field = fields.Get(f.IntN(fields.Len()))
	}
	n := f.oddNumber()
	switch old := m.Get(field).Interface().(type) {
	case protoreflect.List:
		if old.Len() == 0 {
			m.Mutable(field).List().AppendMutable()
		} else {
			f.spoil(old.Get(f.IntN(old.Len())).Message())
		}
	case protoreflect.Message:
		f.spoil(m.Mutable(field).Message())
	case protoreflect.EnumNumber:
		m.Set(field, protoreflect.ValueOfEnum(protoreflect.EnumNumber(f.IntN(22)-1)))
	case []byte:
		m.Set(field, protoreflect.ValueOf(f.oddBytes()))
	case string:
		m.Set(field, protoreflect.ValueOf(string(f.oddBytes())))
	case bool:
		m.Set(field, protoreflect.ValueOf(!old))
	case uint32:
		m.Set(field, protoreflect.ValueOf(uint32(n)))
	case int64:
		m.Set(field, protoreflect.ValueOf(int64(n)))
	default:
		m.Set(field, protoreflect.ValueOf(n))
	}
}

// burst sends requests, waits until each has an answer, and notes the operations that have succeeded.
func (f fuzzer) burst(conn *frames, served map[pb.Op]bool) {
	owed := map[uint64]pb.Op{}
	for range 500 {
		req := f.request()
		if conn.send(req); req.Op != pb.Op_OP_ACK && req.Op != pb.Op_OP_UNWATCH {
			owed[req.Id] = req.Op
		}
	}
	for len(owed) > 0 {
		res := conn.next()
		if res.Goodbye {
			conn.s.t.Fatalf("goodbye: %s", res.Error)
		} else if op, is := owed[res.Id]; is && res.Code == ok {
			served[op] = true
		}
		delete(owed, res.Id)
	}
}

func TestRandomRequestsHarmNoServer(t *testing.T) {
	const allowedMB, operations = 1000, 13 // all that are answered, but for those that take a token
	s, served := visitGame(t), map[pb.Op]bool{}
	f := fuzzer{Rand: rand.New(rand.NewPCG(*fuzzSeed, 0))}
	must(s.admin.Space(game).Put(bounded(t), "{hall}/door", []byte("kept")))(t)
	for round := 0; round < *fuzzRounds || len(served) < operations; round++ {
		if round > 10**fuzzRounds {
			t.Fatalf("only these operations were ever served: %v", served)
		}
		s.Server = s.cluster.Servers()[round%len(s.cluster.Servers())]
		stranger := s.frames(s.native())
		if stranger.send(f.request()); !stranger.next().Goodbye {
			t.Fatal("a caller with no token was answered")
		}
		for _, grant := range []auth.Grant{
			{Subject: "reader", Read: under("")},
			{Subject: "headset", Read: under("{room}"), Write: under("{room}"), Limits: auth.Limits{ValueBytes: 100, NewNamesPerSecond: 5}},
			{Subject: "writer", Read: under(""), Write: under("")},
		} {
			grant.Spaces = []string{game, space.Default, "none"}
			conn := s.frames(s.native())
			conn.send(hello(s.token(grant)))
			f.connection = conn.next().Connection
			f.burst(conn, served)
			conn.Close()
		}
	}
	for _, s.Server = range s.cluster.Servers() {
		door := must(s.dial().Space(game).Get(bounded(t), "{hall}/door"))(t)
		if used := s.memory("VmHWM"); used > allowedMB || string(door.Value) != "kept" {
			t.Errorf("a server has used %d MB, and reads %q", used, door.Value)
		}
	}
}
