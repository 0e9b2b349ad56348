package logs

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// Disks and backups have these bytes.
func TestTheFormatsStayAsTheyWereReleased(t *testing.T) {
	h := New(1)
	h.Retain(Retention{Keep: 2, TTL: time.Millisecond})
	h.Append(7)
	for got, want := range map[string]string{
		HeadName("{r}/chat"):                              "\x00\xfftheseus\x02a{r}/chat\x00",
		EntryName("chat", 0x101):                          "\x00\xfftheseus\x02echat\x00{f2a38d910b5b348b}0000000000000101",
		string(h.Encode()):                                "\x81\x02\x01\x01\x01\x01\x00\xef\x07\x00\x07\x02\xc0\x84\x3d",
		string(Entry{7, "ada", []byte("hi"), 9}.Encode()): "\x01\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x09\x03adahi",
	} {
		if got != want {
			t.Errorf("%q, in place of %q", got, want)
		}
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(New(1).Encode())
	f.Add(Entry{7, "ada", []byte("hi"), 9}.Encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		if h, ok := Decode(record); ok {
			if again, _ := Decode(h.Encode()); again != h || h.Swept > h.Trimmed || h.Base > h.Trimmed || h.Trimmed > h.Last {
				t.Errorf("%+v comes back as %+v", h, again)
			}
		}
		if e, ok := DecodeEntry(record); ok {
			if again, _ := DecodeEntry(e.Encode()); !reflect.DeepEqual(again, e) {
				t.Errorf("%+v comes back as %+v", e, again)
			}
		}
	})
}

func TestASpansRunsHaveAllThatItCovers(t *testing.T) {
	var names []string
	for _, log := range []string{"a", "ab", "{r}", "{r}a", "\x01"} {
		names = append(names, log, HeadName(log), EntryName(log, 1))
	}
	for _, prefix := range []string{"", "\x00", "a", "{r}", Prefix("a"), Heads("a")} {
		for _, s := range []Span{{prefix, false}, {prefix, !IsRecord(prefix)}} {
			runs := s.Runs()
			for _, name := range names {
				inRun := slices.ContainsFunc(runs, func(run string) bool { return strings.HasPrefix(name, run) })
				if s.Covers(name) && (!inRun || IsRecord(name) && !s.HasRecords()) || !slices.IsSorted(runs) {
					t.Errorf("%+v has the runs %q, and covers %q", s, runs, name)
				}
			}
		}
	}
}
