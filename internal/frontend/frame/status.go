package frame

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
)

// maxStatus bounds a status once it is unpacked.
const maxStatus = 64 << 20

// EncodeStatus returns JSON if that fits in a frame. With tens of thousands of shards in trouble it doesn't.
// Each list of shards then has differences in place of numbers, and the whole is compressed with gzip.
func EncodeStatus(s api.Status) ([]byte, error) {
	plain, err := json.Marshal(s)
	if err != nil || len(plain) <= api.MaxValue {
		return plain, err
	}
	s.Waits = slices.Clone(s.Waits)
	for _, list := range shardLists(&s) {
		*list = slices.Clone(*list)
		for i := len(*list) - 1; i > 0; i-- {
			(*list)[i] -= (*list)[i-1]
		}
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	if err := json.NewEncoder(w).Encode(s); err != nil {
		return nil, err
	}
	err = w.Close()
	return packed.Bytes(), err
}

// DecodeStatus reads either form.
func DecodeStatus(b []byte, s *api.Status) error {
	if !bytes.HasPrefix(b, []byte{0x1f, 0x8b}) {
		return json.Unmarshal(b, s)
	}
	r, err := gzip.NewReader(bytes.NewReader(b))
	if err != nil {
		return err
	}
	if err := json.NewDecoder(io.LimitReader(r, maxStatus)).Decode(s); err != nil {
		return err
	}
	for _, list := range shardLists(s) {
		for i := 1; i < len(*list); i++ {
			(*list)[i] += (*list)[i-1]
		}
	}
	return nil
}

func shardLists(s *api.Status) []*[]int {
	lists := []*[]int{&s.Degraded, &s.Exposed, &s.Lost, &s.RegionExposed, &s.ZoneExposed, &s.MachineExposed}
	for i := range s.Waits {
		lists = append(lists, &s.Waits[i].Shards)
	}
	return lists
}
