package frame

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestTheTableHasEveryOperationAndFieldOfTheProtocol(t *testing.T) {
	var used operation.Fields
	for number, name := range pb.Op_name {
		if op := pb.Op(number); op == pb.Op_OP_UNSPECIFIED {
			continue
		} else if err := (Outline{Op: op}).Validate(); err != nil {
			t.Errorf("%s: %v", name, err)
		} else {
			used |= operations[op].Fields
		}
	}
	for number, f := range requestShape {
		if f != nil && f.belongsTo&^used != 0 {
			t.Errorf("no operation takes field %d", number)
		}
	}
}

func withSteps(op pb.Op, n int) []byte {
	req := &pb.Request{Id: 1, Op: op}
	for range n {
		req.Steps = append(req.Steps, &pb.Step{})
	}
	if op == pb.Op_OP_HELLO {
		req.Hello = &pb.Hello{}
	}
	body, _ := req.MarshalVT()
	return body
}

func TestARequestIsJudgedBeforeItIsDecoded(t *testing.T) {
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	commit, junk := withSteps(pb.Op_OP_COMMIT, 0), bytes.Repeat(field(3, nil), 100_000)
	for name, c := range map[string]struct {
		body []byte
		want error
	}{
		"the most steps":         {withSteps(pb.Op_OP_COMMIT, api.MaxTransactionSteps), nil},
		"too many steps":         {withSteps(pb.Op_OP_COMMIT, 370_000), api.ErrInvalid},
		"a page with a step":     {withSteps(pb.Op_OP_READ_PAGE, 1), api.ErrInvalid},
		"a replay with a step":   {withSteps(pb.Op_OP_REPLAY, 1), api.ErrInvalid},
		"a hello with a step":    {withSteps(pb.Op_OP_HELLO, 1), api.ErrInvalid},
		"an unwatch with a name": {append(field(3, []byte("x")), withSteps(pb.Op_OP_UNWATCH, 0)...), nil},
		"a negative op":          {withSteps(-1, 0), api.ErrInvalid},
		"an unknown field":       {append(field(999, nil), commit...), api.ErrInvalid},
		"repeats":                {append(bytes.Clone(junk), commit...), ErrMalformed},
		"repeats of repeats":     {append(field(stepsField, bytes.Repeat(field(2, junk[:40]), 20)), commit...), ErrMalformed},
		"repeats within a step":  {append(field(stepsField, field(2, junk)), commit...), ErrMalformed},
	} {
		var err error
		allocations := testing.AllocsPerRun(3, func() {
			var o Outline
			if o, err = new(Decoder).Outline(c.body); err == nil {
				err = o.Validate()
			}
			if err == nil && c.want != nil {
				err = o.Decode(c.body, new(pb.Request))
			}
		})
		if !errors.Is(err, c.want) || allocations > 20 {
			t.Errorf("%s: %v, after %v allocations", name, err, allocations)
		}
	}
}

func TestOnlyAHelloIsDecodedOfAFirstFrame(t *testing.T) {
	for _, op := range []pb.Op{pb.Op_OP_HELLO, pb.Op_OP_COMMIT} {
		body := withSteps(op, 50)
		in := NewReader(bytes.NewReader(append([]byte{0, 0, 0, byte(len(body))}, body...)), 1024)
		if _, err := in.Next(); err != nil {
			t.Fatal(err)
		}
		var req pb.Request
		if err := in.Hello(&req); !errors.Is(err, api.ErrInvalid) || len(req.Steps) > 0 {
			t.Errorf("%v: %v, with %d steps decoded", op, err, len(req.Steps))
		}
	}
}
