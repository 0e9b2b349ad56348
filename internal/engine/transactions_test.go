package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
)

func TestAReplyFitsInAFrameWhateverItsSpaceIsCalled(t *testing.T) {
	var commits []update.Commit
	for room := limits.Default.Place.PageBytes; room > 0; room -= commits[len(commits)-1][0].Bytes() {
		v := register.Version{Tag: register.Tag{Time: 1<<50 + uint64(len(commits)), RMW: 1}, Value: register.Value{Sum: 1, Expires: 1 << 51}}
		commits = append(commits, update.Commit{{Name: fmt.Sprintf("{p}%04d", len(commits)), Version: v}})
	}
	for _, op := range []api.Op{api.Replay, api.ReadPage} {
		var reply node.Reply
		reply.Version.Value = update.EncodeCommits(commits)
		receipt := unpack(op, space.Qualify(strings.Repeat("s", space.MaxName), "{p}"), &reply, func() uint64 { return 0 })
		if size := frame.EncodeReceipt(receipt).SizeVT(); size > api.MaxValue {
			t.Errorf("operation %d: the receipt takes %d bytes", op, size)
		}
		if last := commits[len(receipt.Objects)-1]; op == api.Replay && receipt.Cursor.Next != last.Revision() || op == api.ReadPage && receipt.After != last[0].Name {
			t.Errorf("operation %d would go on from %v and %q, not from %s", op, receipt.Cursor, receipt.After, last[0].Name)
		}
	}
}
