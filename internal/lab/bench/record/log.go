package record

import "fmt"

// An Append is one of a room's: its player, and how many that had made.
type Append struct{ Player, Number uint32 }

// Log is what the appenders and followers of one room have been told of its entries.
type Log struct {
	Entries map[int64]Append
	numbers map[Append]int64
}

// NewLog returns an empty Log.
func NewLog() *Log { return &Log{map[int64]Append{}, map[Append]int64{}} }

// Note fails if somebody has been told otherwise.
func (l *Log) Note(number int64, a Append) error {
	other, known := l.Entries[number]
	if known && other != a {
		return fmt.Errorf("entry %d as both %+v and %+v", number, other, a)
	} else if known {
		return nil
	}
	if other, known := l.numbers[a]; known {
		return fmt.Errorf("%+v as both entry %d and entry %d", a, other, number)
	}
	l.Entries[number], l.numbers[a] = a, number
	return nil
}

// CompareLogs checks that the parts agree. It gives an error for each room in which they don't.
func CompareLogs(parts []Rooms) map[int]error {
	logs, faults := map[int]*Log{}, map[int]error{}
	for _, part := range parts {
		for room, log := range part.Logs {
			if logs[room] == nil {
				logs[room] = NewLog()
			}
			for number, a := range log.Entries {
				if err := logs[room].Note(number, a); err != nil {
					faults[room] = err
				}
			}
		}
	}
	return faults
}
