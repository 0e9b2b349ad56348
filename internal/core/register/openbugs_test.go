package register

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A listing's page ends wherever a shard's does, so it would ask such shards one at a time.
func TestAShardsPageDoesNotEndAtTheRecordsOfLogs(t *testing.T) {
	bug := openbug.Expect(t, "keyed-appends-make-listing-crawl")
	const keyRecord = "\x00\xfftheseus\x01key" // as under api.KeysPrefix
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	for _, name := range []string{keyRecord, logs.HeadName("chat"), "object"} {
		s.setLatest(Entry{Name: name, Tag: Tag{Time: 1}})
	}
	if page, more := s.Page("", "", 100); more {
		bug.Errorf("with room to spare, the page ends after %q", page[len(page)-1].Name)
	}
}
