package history

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"
)

// The JSON-lines form is for people and other programs; docs/histories.md
// describes it.

const (
	maxLineBytes = 8 << 20
	maxClocks    = 1 << 16
)

// line is either a clock or an operation.
type line struct {
	Clock   *Clock        `json:"clock,omitempty"`
	Client  *label        `json:"client,omitempty"`
	Object  *label        `json:"object,omitempty"`
	Kind    string        `json:"op,omitempty"`
	Value   *label        `json:"value,omitempty"`
	If      *label        `json:"if,omitempty"`
	Delta   uint64        `json:"delta,omitempty"`
	TTL     time.Duration `json:"ttl_ns,omitempty"`
	Start   *int64        `json:"start,omitempty"`
	End     *int64        `json:"end,omitempty"`
	Outcome string        `json:"outcome,omitempty"`
}

// A label is a whole number, which stands for itself, or a string, which
// stands for its hash so that it means the same in every file.
type label struct {
	id   uint64
	text string
}

func (l label) MarshalJSON() ([]byte, error) { return strconv.AppendUint(nil, l.id, 10), nil }

func (l *label) UnmarshalJSON(data []byte) (err error) {
	if data[0] != '"' {
		if l.id, err = strconv.ParseUint(string(data), 10, 64); err != nil {
			return fmt.Errorf("%.40s is neither a string nor a whole number from 0 to 2^64-1", data)
		}
		return nil
	}
	err = json.Unmarshal(data, &l.text)
	l.id = ID([]byte(l.text))
	return err
}

// ID hashes an object's name or a value's bytes, for Op.Object or Op.Value.
func ID(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

// WriteJSON encodes h as JSON lines. Objects appear by number.
func WriteJSON(w io.Writer, h History) error {
	out := bufio.NewWriter(w)
	encoder := json.NewEncoder(out)
	for i, clock := range h.clocks() {
		if err := encoder.Encode(line{Clock: &clock}); err != nil {
			return err
		}
		for _, op := range h.Ops {
			if int(op.Clock) != i {
				continue
			}
			l := line{
				Client: &label{id: uint64(op.Client)}, Object: &label{id: op.Object},
				Kind: op.Kind.String(), Start: &op.Start, End: &op.End, Outcome: op.Outcome.String(), TTL: op.TTL,
			}
			if op.hasValue() {
				l.Value = &label{id: op.Value}
			}
			if op.Kind == Add {
				l.Delta = op.Delta()
			} else if op.hasBase() {
				l.If = &label{id: op.Base}
			}
			if err := encoder.Encode(l); err != nil {
				return err
			}
		}
	}
	return out.Flush()
}

func readJSON(in io.Reader) (History, error) {
	h := History{Names: map[uint64]string{}}
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, maxLineBytes)
	number := 1
	for ; lines.Scan(); number++ {
		if err := h.addLine(bytes.TrimSpace(lines.Bytes())); err != nil {
			return History{}, fmt.Errorf("line %d: %w", number, err)
		}
	}
	if err := lines.Err(); err != nil {
		return History{}, fmt.Errorf("line %d: %w", number, err)
	}
	return h, nil
}

func (h *History) addLine(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	var l line
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&l); err != nil {
		return err
	}
	if decoder.InputOffset() != int64(len(text)) {
		return errors.New("a line must hold one JSON object and nothing else")
	}
	if l.Clock != nil {
		return h.addClock(l)
	}
	op, err := l.op()
	if err != nil {
		return err
	}
	h.Clocks = h.clocks()
	op.Clock = uint16(len(h.Clocks) - 1)
	h.Ops = append(h.Ops, op)
	if l.Object.text != "" {
		h.Names[op.Object] = l.Object.text
	}
	return nil
}

func (h *History) addClock(l line) error {
	if l != (line{Clock: l.Clock}) {
		return errors.New(`"clock" must have a line to itself`)
	}
	if len(h.Clocks) == maxClocks {
		return fmt.Errorf("there are more than %d clocks", maxClocks)
	}
	h.Clocks = append(h.Clocks, *l.Clock)
	return l.Clock.validate()
}

func (l line) op() (Op, error) {
	kind := slices.Index(kindNames[:finalValue], l.Kind)
	outcome := slices.Index(outcomeNames[:], l.Outcome)
	switch {
	case kind < 0:
		return Op{}, fmt.Errorf(`"op" is %q, and must be one of %q`, l.Kind, kindNames[:finalValue])
	case outcome < 0:
		return Op{}, fmt.Errorf(`"outcome" is %q, and must be one of %q`, l.Outcome, outcomeNames)
	case l.Object == nil || l.Start == nil || l.End == nil:
		return Op{}, errors.New(`an operation needs "object", "start" and "end"`)
	}
	op := Op{
		Start: *l.Start, End: *l.End, Kind: Kind(kind), Outcome: Outcome(outcome), TTL: l.TTL,
		Object: l.Object.id, Value: cmp.Or(l.Value, &label{}).id, Client: uint32(cmp.Or(l.Client, &label{}).id),
	}
	if op.hasValue() && l.Value == nil {
		return Op{}, fmt.Errorf(`this %v needs a "value"`, op.Kind)
	}
	switch {
	case op.Kind == Add:
		op.Base = l.Delta
	case op.hasBase() && l.If == nil:
		return Op{}, fmt.Errorf(`this %v needs an "if"`, op.Kind)
	case op.hasBase():
		op.Base = l.If.id
	}
	return op, op.validate()
}
