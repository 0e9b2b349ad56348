package history

import (
	"bytes"
	"encoding/gob"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func twoMachines(each int) History {
	a, b := busyHistory(3, each, 5), busyHistory(1, each, 0)
	a.Names = map[uint64]string{1: "door"}
	b.Clocks = []Clock{{Offset: -5, Error: 7}}
	return Merge(a, b)
}

func encoded(t testing.TB, write func(io.Writer, History) error, h History) []byte {
	var buf bytes.Buffer
	if err := write(&buf, h); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

func TestFilesKeepEverything(t *testing.T) {
	h := twoMachines(2000)
	count := func(h History) map[string]int {
		counts := map[string]int{}
		for _, op := range h.Ops {
			counts[Violation{Object: op.Object, Ops: []Op{op}}.String()]++
		}
		return counts
	}
	for _, name := range []string{"run.history", "run.jsonl"} {
		path := filepath.Join(t.TempDir(), name)
		if err := Save(path, h); err != nil {
			t.Fatal(err)
		}
		got, err := Load(path)
		if err != nil || !maps.Equal(count(got), count(h)) || !slices.Equal(got.Clocks, h.Clocks) {
			t.Errorf("%s came back different: %v", name, err)
		}
		info, _ := os.Stat(path)
		t.Logf("%s: %.1f bytes an operation", name, float64(info.Size())/float64(len(h.Ops)))
	}
}

func TestDamagedFilesAreRefused(t *testing.T) {
	data := encoded(t, Write, twoMachines(5))
	want, _ := Read(bytes.NewReader(data))
	for i := 1; i < len(data); i++ {
		if _, err := Read(bytes.NewReader(data[:i])); err == nil {
			t.Errorf("accepted the first %d of %d bytes", i, len(data))
		}
		flipped := slices.Clone(data)
		flipped[i] ^= 4
		if got, err := Read(bytes.NewReader(flipped)); err == nil && !slices.Equal(got.Ops, want.Ops) {
			t.Errorf("missed a flipped bit in byte %d", i)
		}
	}
}

func TestBadLinesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		`{"object":1,"op":"cas","start":1,"end":2,"outcome":"ok"}`:        `"op" is "cas"`,
		`{"object":1,"op":"get","start":1,"end":2}`:                       `"outcome" is ""`,
		`{"object":1,"op":"get","start":1,"end":2,"outcome":"ok"}`:        `needs a "value"`,
		`{"object":1,"op":"get","end":2,"outcome":"not_found"}`:           `"start"`,
		`{"object":1,"op":"get","start":3,"end":2,"outcome":"not_found"}`: "before it starts",
		`{"object":-1}`:             "whole number",
		`{"key":1}`:                 "unknown field",
		`{"clock":{"error_ns":-1}}`: "out of range",
		`{"clock":{},"op":"get"}`:   "to itself",
		`{"clock":{}} {}`:           "nothing else",
	} {
		_, err := Read(strings.NewReader("\n" + text))
		if err == nil || !strings.Contains(err.Error(), "line 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(encoded(f, Write, twoMachines(3)))
	f.Add(encoded(f, WriteJSON, twoMachines(3)))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if h, err := Read(bytes.NewReader(data)); err == nil {
			Check(h, Options{})
		}
	})
}

// FuzzBody reaches what the checksum hides from FuzzRead, and through it the checker.
func FuzzBody(f *testing.F) {
	z, _ := zstd.NewReader(nil)
	defer z.Close()
	body, err := z.DecodeAll(encoded(f, Write, twoMachines(4))[len(header):], nil)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(body, true)
	f.Fuzz(func(_ *testing.T, data []byte, unknownStart bool) {
		var h History
		if gob.NewDecoder(bytes.NewReader(data)).Decode(&h) == nil {
			Check(h, Options{UnknownStart: unknownStart})
		}
	})
}
