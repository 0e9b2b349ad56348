package frame

import (
	"bytes"
	"errors"
	"testing"
)

func TestEveryFlippedBitIsCaught(t *testing.T) {
	good := Checked.Append(nil, 3, []byte("a payload"))
	for bit := range 8 * len(good) {
		bad := bytes.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		if _, _, _, err := Checked.Parse(bad); !errors.Is(err, ErrDamaged) {
			t.Errorf("bit %d: %v", bit, err)
		}
	}
}

// Whatever decodes must encode to the same bytes.
func FuzzParse(f *testing.F) {
	f.Add(Checked.Append(Checked.Append(nil, 0, nil), 1, make([]byte, 300)))
	f.Fuzz(func(t *testing.T, b []byte) {
		if kind, payload, size, _ := Checked.Parse(b); size > 0 && !bytes.Equal(b[:size], Checked.Append(nil, kind, payload)) {
			t.Fatal("decoded what was not there")
		}
	})
}

func FuzzAFrameParsesOnceItIsWhole(f *testing.F) {
	f.Add([]byte("head"), make([]byte, 600), uint8(1))
	f.Add([]byte{}, []byte{}, uint8(2))
	f.Fuzz(func(t *testing.T, head, body []byte, k uint8) {
		header := make([]byte, HeaderSize)
		Checked.PutHeader(header, Kind(k), head, body)
		wire := bytes.Join([][]byte{header, head, body}, nil)
		for n := range wire {
			if _, _, size, err := Checked.Parse(wire[:n]); size != 0 || err != nil {
				t.Fatalf("%d of %d bytes gave %d, %v", n, len(wire), size, err)
			}
		}
		kind, payload, size, err := Checked.Parse(append(wire, 0))
		if err != nil || kind != Kind(k) || size != len(wire) || string(payload) != string(head)+string(body) {
			t.Fatalf("kind %d, %d bytes, %v", kind, len(payload), err)
		}
	})
}
