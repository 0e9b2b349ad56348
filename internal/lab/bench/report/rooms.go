package report

import (
	"cmp"
	"math"
	"slices"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

const roomWrite, roomFailure = "room write", record.Failure("room write failed")

// Room is how one kind of object looked to one kind of watcher, in the rooms of one entry of the workload.
type Room struct {
	record.Audience
	P50    Millis  `json:"p50_ms"`
	P99    Millis  `json:"p99_ms"`
	Seen   float64 `json:"seen_per_s"` // by one watcher, of one writer
	Freeze Millis  `json:"longest_freeze_ms"`
}

func roomPuts(run *record.Run, region string) []record.Histogram {
	seconds := make([]record.Histogram, int(math.Ceil(run.Workload.Duration)))
	for _, rooms := range run.Rooms {
		for i, h := range rooms.Puts {
			if region == all || rooms.Part.Region == region {
				seconds[i].Merge(h)
			}
		}
	}
	return seconds
}

// addRooms keeps the rooms' puts out of the other traffic's percentiles, but counts them among the calls.
func (r *Report) addRooms(run *record.Run) {
	if puts := sum(roomPuts(run, all)); !run.Workload.OnlyRooms() {
		r.Overall.Ops, r.Overall.Failed = r.Overall.Ops+puts.Total(), r.Overall.Failed+puts.Failed
	}
	views := map[record.Audience]*record.View{}
	for _, rooms := range run.Rooms {
		r.Cost.Written += float64(rooms.Written)
		for audience, view := range rooms.Views {
			views[audience] = cmp.Or(views[audience], new(record.View))
			views[audience].Merge(view)
		}
	}
	for audience, v := range views {
		r.Rooms = append(r.Rooms, Room{
			Audience: audience, P50: Millis(v.Delay.Quantile(0.5)), P99: Millis(v.Delay.Quantile(0.99)),
			Seen: float64(v.Seen) / float64(v.Pairs) / run.Workload.Duration, Freeze: millis(v.Freeze),
		})
	}
	slices.SortFunc(r.Rooms, func(a, b Room) int {
		return cmp.Or(a.Room-b.Room, cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Who, b.Who))
	})
}

func (r *Report) addRoomFailures(run *record.Run) {
	for _, rooms := range run.Rooms {
		if failed := sum(rooms.Puts).Failed; failed > 0 {
			r.Failures[roomFailure] += failed
			r.Examples[roomFailure] = rooms.Failure
		}
	}
}

func (r *Report) roomTable() table {
	t := table{Head: []string{"rooms", "object", "between", "delay p50", "p99", "seen a second", "longest freeze"}}
	for _, room := range r.Rooms {
		t.row("%d\t%s\t%s\t%v\t%v\t%.1f\t%v", room.Room, room.Kind, room.Who, room.P50, room.P99, room.Seen, room.Freeze)
	}
	return t
}
