package frame_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
)

func TestAPoseIsPackedInSeventyBytes(t *testing.T) {
	const poses = 50
	var packer frame.Packer
	var versions [poses][]byte
	pose := bytes.Repeat([]byte{7}, 48)
	for i := range versions {
		id := tags.NewWriteID(rand.Uint64(), rand.Uint64())
		versions[i] = tags.Tag{Time: 1_800_000_000_000_000 + rand.Uint64N(50_000), Boot: id.Boot, Seq: id.Seq}.Append(nil)
		packer.Add(uint32(200+i), versions[i], pose, api.Checksum(pose))
	}
	right := 0
	err := frame.Unpack(packer.Bytes, func(number uint64, version, value []byte) {
		if bytes.Equal(version, versions[number-200]) && bytes.Equal(value, pose) {
			right++
		}
	})
	if err != nil || right != poses || len(packer.Bytes) > 70*poses {
		t.Errorf("%d of %d poses came back from %d bytes: %v", right, poses, len(packer.Bytes), err)
	}
	for n := range packer.Bytes {
		if frame.Unpack(packer.Bytes[:n], func(uint64, []byte, []byte) {}) == nil {
			t.Fatalf("the first %d bytes were taken for all", n)
		}
	}
}
