package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Log is what clients were told of one log that began empty, and was never deleted. One clock times it all.
type Log struct {
	Appends []Append
	Entries []Entry
	Lengths []Length
}

// An Append has a Value that no other has, and a Number if its Outcome is OK.
type Append struct {
	Start, End int64
	Client     uint32 // one client's appends must take effect in the order of their starts
	Value      uint64
	Number     int64
	Outcome    Outcome
}

// An Entry is one that a reader or a follower had been given by End.
type Entry struct {
	End    int64
	Number int64
	Value  uint64
}

// A Length is the last number that a read has reported.
type Length struct{ Start, End, Last int64 }

// CheckLog returns the first way in which l can't have come from an atomic log, or nil.
func CheckLog(l Log) error {
	numbered, unseen, err := l.number()
	if err != nil {
		return err
	}
	lengths := slices.SortedFunc(slices.Values(l.Lengths), func(a, b Length) int { return cmp.Compare(a.Last, b.Last) })
	last := slices.Max(append(slices.Collect(maps.Keys(numbered)), 0))
	if len(lengths) > 0 {
		last = max(last, lengths[len(lengths)-1].Last)
	}
	// Numbers give the order, so nothing may have ended before something earlier in that order began.
	var latest any
	began, clients := beforeAll, map[uint32]Append{}
	for n := int64(1); ; n++ {
		before := began
		for ; len(lengths) > 0 && lengths[0].Last < n; lengths = lengths[1:] {
			if read := lengths[0]; read.End < before {
				return logViolated(NoOrder, latest, read)
			} else if read.Start > began {
				latest, began = read, read.Start
			}
		}
		if n > last {
			return nil
		}
		a, known := numbered[n]
		if earlier, has := clients[a.Client]; known && has && a.Start < earlier.Start {
			return logViolated(Overtaken, earlier, a)
		} else if known {
			clients[a.Client] = a
		} else if len(unseen) == 0 {
			return logViolated(Gap, n)
		} else {
			a, unseen = unseen[0], unseen[1:] // the one that began first fits best
		}
		if a.End < began {
			return logViolated(NoOrder, latest, a)
		} else if a.Start > began {
			latest, began = a, a.Start
		}
	}
}

// number finds the appends whose numbers somebody was told, and ends each when anybody first was. It lists the others that may have been applied, earliest first.
func (l Log) number() (numbered map[int64]Append, unseen []Append, _ error) {
	byValue, told := map[uint64]Append{}, slices.Clone(l.Entries)
	for _, a := range l.Appends {
		if _, repeated := byValue[a.Value]; repeated {
			return nil, nil, logViolated(Malformed, a)
		} else if a.Outcome == OK {
			told = append(told, Entry{a.End, a.Number, a.Value})
		}
		a.End, a.Number = afterAll, 0
		byValue[a.Value] = a
	}
	numbered = map[int64]Append{}
	for _, e := range told {
		a, appended := byValue[e.Value]
		switch rival, taken := numbered[e.Number]; {
		case !appended || e.Number < 1:
			return nil, nil, logViolated(NeverWritten, e)
		case a.Outcome != OK && a.Outcome != Unknown:
			return nil, nil, logViolated(RefusedWrite, a, e)
		case e.End < a.Start:
			return nil, nil, logViolated(FromTheFuture, a, e)
		case taken && rival.Value != e.Value:
			return nil, nil, logViolated(NumberReused, rival, e)
		case !taken && a.Number != 0:
			return nil, nil, logViolated(AppendedTwice, a, e)
		}
		a.End, a.Number = min(a.End, e.End), e.Number
		byValue[e.Value], numbered[e.Number] = a, a
	}
	for _, a := range l.Appends {
		if a = byValue[a.Value]; a.Number == 0 && a.Outcome == Unknown {
			unseen = append(unseen, a)
		}
	}
	slices.SortStableFunc(unseen, func(a, b Append) int { return cmp.Compare(a.Start, b.Start) })
	return numbered, unseen, nil
}

func logViolated(problem Problem, shown ...any) error { return fmt.Errorf("%s: %+v", problem, shown) }
