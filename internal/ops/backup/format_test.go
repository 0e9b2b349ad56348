package backup

import (
	"fmt"
	"os"
	"testing"
	"testing/fstest"
	"time"

	"github.com/theseus-mem/theseus/client"
)

func TestBothFormatsOfAPartAreRead(t *testing.T) {
	if name, object, rest, ok := cutObject([]byte("\x01a\x02hi\x01b"), 1); !ok || name != "a" || string(object.Value) != "hi" || string(rest) != "\x01b" {
		t.Errorf("format 1 gave %q, %+v and %q", name, object, rest)
	}
	expires := time.UnixMilli(1_800_000_000_000)
	part := appendObject(nil, "empty", client.Object{Expires: expires})
	if _, object, rest, ok := cutObject(part, format); !ok || len(object.Value)+len(rest) > 0 || !object.Expires.Equal(expires) {
		t.Errorf("format %d gave %+v and %q", format, object, rest)
	}
	for n := range part {
		if _, _, _, ok := cutObject(part[:n], format); ok {
			t.Errorf("an object that was cut to %d bytes was read", n)
		}
	}
}

func TestBackupsFromBeforeSpacesRestoreIntoTheDefaultOne(t *testing.T) {
	for format, part := range map[int]string{1: "\x01n\x01v", 2: "\x01n\x01v\x00"} {
		dir := t.TempDir()
		manifest := fmt.Sprintf(`{"format": %d, "parts": 1, "objects": 1, "bytes": 1}`, format)
		sums := checksum([]byte(part)) + "  part-000001\n" + checksum([]byte(manifest)) + "  manifest.json\n"
		files := fstest.MapFS{"part-000001": {Data: []byte(part)}, "manifest.json": {Data: []byte(manifest)}, "SHA256SUMS": {Data: []byte(sums)}}
		if err := os.CopyFS(dir, files); err != nil {
			t.Fatal(err)
		}
		b, err := Open(t.Context(), dir, nil)
		if err != nil {
			t.Fatal(err)
		}
		target := holding(map[string][]byte{})
		if _, err := b.Restore(t.Context(), target, Refuse, options); err != nil || string(target.objects["n"]) != "v" {
			t.Errorf("format %d gave %q: %v", format, target.objects, err)
		}
	}
}
