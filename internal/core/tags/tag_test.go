package tags

import (
	"bytes"
	"testing"
)

func TestEncodedTagsSortAsTagsDo(t *testing.T) {
	rising := []Tag{{}, {RMW: 1}, {Seq: 1}, {Seq: 1, RMW: 1}, {Seq: 1, RMW: 1 << 63}, {Seq: 2}, {Boot: 1}, {Bump: 1}, {Time: 1}}
	for i, tag := range rising {
		encoded := tag.Append(nil)
		if parsed, ok := Parse(encoded); !ok || parsed != tag {
			t.Errorf("%v came back as %v", tag, parsed)
		}
		if (len(encoded) == PlainSize) != (tag.RMW == 0) {
			t.Errorf("%v has %d bytes", tag, len(encoded))
		}
		if i > 0 && (!rising[i-1].Less(tag) || bytes.Compare(rising[i-1].Append(nil), encoded) >= 0) {
			t.Errorf("%v does not sort before %v", rising[i-1], tag)
		}
	}
	if _, ok := Parse(make([]byte, MaxSize)); ok {
		t.Error("a plain tag has a second encoding")
	}
}
