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
type crowdedDisk struct {
	vfs.FS
	free uint64
}

func (d crowdedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 256 << 20}, nil
}

func crowdedServer(t *testing.T, free uint64) *Server {
	t.Helper()
	disk, err := store.Open(store.Options{Dir: "/data", Region: "a", FS: crowdedDisk{vfs.NewMem(), free}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { disk.Close() })
	disk.RefreshSpace()
	return &Server{store: disk}
}

// updateMessage has a proposal, which begins with the tag of its version. All zeros changes nothing, and a tag with no value deletes.
func updateMessage(t *testing.T, kind update.Kind, time byte, want update.Footprint) node.Envelope {
	t.Helper()
	proposal := register.Value{Data: append([]byte{time}, make([]byte, 15)...)}
	m := &register.Message{Kind: register.Carrier, Name: "lock", Value: proposal, Payload: &update.Message{Kind: kind}}
	if got := update.FootprintOf(m); got != want {
		t.Fatalf("a %v has the footprint %d, not %d", m.Payload, got, want)
	}
	return node.Envelope{Body: m}
}

// The test asks only which of a peer's messages the server would drop. An update whose messages a majority drops ends as unknown.
func TestFailedConditionsInTheReserveStopNoConditionalDelete(t *testing.T) {
	s := crowdedServer(t, 35<<20)
	failure, deletion := updateMessage(t, update.Propose, 0, update.StoresOutcomes), updateMessage(t, update.Propose, 1, update.StoresDelete)
	promise := updateMessage(t, update.Promise, 0, update.LeadsToProposal) // with the last proposal of an object that has had an update lately
	if space := s.store.Space(); space.Free >= space.Reserve || s.overflows(promise) || s.overflows(deletion) {
		t.Fatalf("the disk is not in its reserve, or takes no conditional delete at all: %+v", space)
	}

	const conditions = 500
	taken := 0
	for taken < conditions && !s.overflows(failure) {
		taken++
	}
	if taken < conditions {
		t.Errorf("after %d failed conditions, the next is dropped", taken)
	}
	if s.overflows(promise) {
		t.Error("a promise is dropped, so an object that has had an update lately can't be deleted on a condition")
	}
	if s.overflows(deletion) {
		t.Error("a proposal to delete is dropped")
	}
}

func TestTheLastOfTheReserveStopsNoConditionalDelete(t *testing.T) {
	deletion := updateMessage(t, update.Propose, 1, update.StoresDelete)
	if crowdedServer(t, 35<<20).overflows(deletion) {
		t.Error("a proposal to delete is dropped with 35 MiB free")
	}
	if crowdedServer(t, 30<<20).overflows(deletion) {
		t.Error("a proposal to delete is dropped with 30 MiB free, though the store runs down to 24")
	}
}

// placeProposal has one commit, which puts a value of that size.
func placeProposal(size int) node.Envelope {
	put := update.Object{Name: "{p}/x", Version: register.Version{Tag: register.Tag{Time: 1}, Value: register.Value{Data: make([]byte, size)}}}
	value := register.Value{Data: append([]byte{0, 1}, update.EncodeCommits([]update.Commit{{put}}).Data...)} // after its base and its revision
	name := register.InternalPrefix + "q{p}"
	return node.Envelope{Body: &register.Message{Kind: register.Carrier, Name: name, Tag: put.Tag, Value: value, Payload: &update.Message{Kind: update.Propose}}}
}

// Until such a proposal is chosen, its place serves no read and no delete.
func TestASmallPutUnderWayIsSettledInTheReserve(t *testing.T) {
	if crowdedServer(t, 36<<20).overflows(placeProposal(100)) {
		t.Error("its proposal is dropped")
	}
}

func TestALargePutUnderWayIsSettledInTheReserve(t *testing.T) {
	bug := openbug.Expect(t, "full-disks-stop-a-place")
	if crowdedServer(t, 36<<20).overflows(placeProposal(1 << 20)) {
		bug.Error("its proposal is dropped")
	}
}

func TestOnlyACatchUpCopiesIntoTheReserveAndOnlySoFar(t *testing.T) {
	s := crowdedServer(t, 33<<20)
	if s.hasRoomToCopy(1000, false) {
		t.Error("a copy that votes takes a value")
	}
	taken := 0
	for taken <= 2*catchUpAllowance && s.hasRoomToCopy(1<<10, true) {
		taken += 1 << 10
	}
	if taken != catchUpAllowance {
		t.Errorf("a catch-up takes %d bytes", taken)
	}
}
