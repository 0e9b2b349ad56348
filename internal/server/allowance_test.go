package server

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
	"github.com/theseus-mem/theseus/internal/store"
)

// crowdedDisk has been filled into a store's reserve by another program.
type crowdedDisk struct{ vfs.FS }

func (crowdedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 35 << 20, TotalBytes: 256 << 20}, nil
}

// The test asks only which of a peer's messages the server would drop. An update whose messages a majority drops ends as unknown.
func TestFailedConditionsInTheReserveStopNoConditionalDelete(t *testing.T) {
	bug := openbug.Expect(t, "reserve-allowance-stops-conditions")
	disk, err := store.Open(store.Options{Dir: "/data", Region: "a", FS: crowdedDisk{vfs.NewMem()}})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	disk.RefreshSpace()
	s := &Server{store: disk}

	// A proposal begins with the tag of its version. All zeros changes nothing, and a tag with no value deletes.
	message := func(kind update.Kind, time byte, want update.Footprint) node.Envelope {
		proposal := register.Value{Data: append([]byte{time}, make([]byte, 15)...)}
		m := &register.Message{Kind: register.Carrier, Name: "lock", Value: proposal, Payload: &update.Message{Kind: kind}}
		if got := update.FootprintOf(m); got != want {
			t.Fatalf("a %v has the footprint %d, not %d", m.Payload, got, want)
		}
		return node.Envelope{Body: m}
	}
	failure, deletion := message(update.Propose, 0, update.StoresOutcomes), message(update.Propose, 1, update.StoresDelete)
	promise := message(update.Promise, 0, update.LeadsToProposal) // with the last proposal of an object that has had an update lately
	if space := disk.Space(); space.Free >= space.Reserve || s.overflows(promise) || s.overflows(deletion) {
		t.Fatalf("the disk is not in its reserve, or takes no conditional delete at all: %+v", space)
	}

	const conditions = 500
	taken := 0
	for taken < conditions && !s.overflows(failure) {
		taken++
	}
	if taken < conditions {
		bug.Errorf("after %d failed conditions, the next is dropped", taken)
	}
	if s.overflows(promise) {
		bug.Error("a promise is dropped, so an object that has had an update lately can't be deleted on a condition")
	}
	if s.overflows(deletion) {
		t.Error("a proposal to delete is dropped")
	}
}
