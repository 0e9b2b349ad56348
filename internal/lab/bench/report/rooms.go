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

// Commits is how one region's trades or appends fared.
type Commits struct {
	record.Dealings
	Region    string  `json:"region"`
	Due       int64   `json:"due"`
	Complete  float64 `json:"complete_share"`
	Tries     float64 `json:"commits_each"`
	CommitP50 Millis  `json:"commit_p50_ms"` // of those that succeeded
	CommitP99 Millis  `json:"commit_p99_ms"`
	P50       Millis  `json:"p50_ms"` // from when it was due until it was complete
	P99       Millis  `json:"p99_ms"`
}

func (r *Report) addCommits(run *record.Run) {
	sums := map[Commits]*record.Commits{}
	for _, rooms := range run.Rooms {
		for dealings, commits := range rooms.Commits {
			row := Commits{Dealings: dealings, Region: rooms.Part.Region}
			sums[row] = cmp.Or(sums[row], new(record.Commits))
			sums[row].Merge(commits)
		}
	}
	for row, c := range sums {
		row.Due = c.Whole.Total()
		row.Complete, row.Tries = float64(c.Last.Total())/float64(row.Due), float64(c.Tries)/float64(row.Due)
		row.CommitP50, row.CommitP99 = Millis(c.Last.Quantile(0.5)), Millis(c.Last.Quantile(0.99))
		row.P50, row.P99 = Millis(c.Whole.Quantile(0.5)), Millis(c.Whole.Quantile(0.99))
		r.Commits = append(r.Commits, row)
	}
	slices.SortFunc(r.Commits, func(a, b Commits) int {
		return cmp.Or(a.Room-b.Room, cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Region, b.Region))
	})
}

func (r *Report) commitTable() table {
	t := table{Head: []string{"rooms", "write", "from", "due", "complete", "commits each", "commit p50", "p99", "in all p50", "p99"}}
	for _, c := range r.Commits {
		t.row("%d\t%s\t%s\t%d\t%.2f%%\t%.2f\t%v\t%v\t%v\t%v", c.Room, c.Kind, c.Region, c.Due, 100*c.Complete, c.Tries, c.CommitP50, c.CommitP99, c.P50, c.P99)
	}
	return t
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
