package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// Transaction is one commit or snapshot, timed by the same clock as the others.
//
// Reads and Writes give values by object, as in an Op. Every object begins with the value 0, and each write leaves a value that the
// object has never had. A commit must be on condition that its Reads still hold, and must read whatever it writes.
type Transaction struct {
	Start, End    int64
	Reads, Writes map[uint64]uint64
	Outcome       Outcome // anything but OK or Unknown says that it had no effect, and that its Reads mean nothing
}

type objectValue struct{ object, value uint64 }

// CheckTransactions returns the first violation of strict serializability, or nil. The verdict is exact.
//
// Each write names the value that it replaced, so the order of an object's writes is known. The
// transactions can then be put in one order unless their dependencies and real time form a cycle (Adya's graph).
func CheckTransactions(all []Transaction) error {
	writers := map[objectValue]int{}
	for i, t := range all {
		for object, value := range t.Writes {
			_, repeated := writers[objectValue{object, value}]
			if _, read := t.Reads[object]; repeated || !read || value == 0 {
				return violated(Malformed, all, i)
			}
			writers[objectValue{object, value}] = i
		}
	}
	applied, err := appliedTransactions(all, writers)
	if err != nil {
		return err
	}
	replacers := map[objectValue]int{}
	for _, i := range applied {
		for object := range all[i].Writes {
			replaced := objectValue{object, all[i].Reads[object]}
			if rival, taken := replacers[replaced]; taken {
				return violated(TwoWinners, all, rival, i)
			}
			replacers[replaced] = i
		}
	}
	before := realTimeOrder(all, applied)
	for _, i := range applied {
		for object, value := range all[i].Reads {
			if value != 0 {
				before[i] = append(before[i], writers[objectValue{object, value}])
			}
			if next, replaced := replacers[objectValue{object, value}]; replaced && next != i {
				before[next] = append(before[next], i)
			}
		}
	}
	if cycle := findCycle(before); cycle != nil {
		return violated(NoOrder, all, slices.DeleteFunc(cycle, func(i int) bool { return i >= len(all) })...)
	}
	return nil
}

// appliedTransactions lists those that succeeded, and those of unknown outcome that any of them depends on. The rest may as well never have been.
func appliedTransactions(all []Transaction, writers map[objectValue]int) (applied []int, err error) {
	counted := make([]bool, len(all))
	for i, t := range all {
		if counted[i] = t.Outcome == OK; counted[i] {
			applied = append(applied, i)
		}
	}
	for at := 0; at < len(applied); at++ {
		reads := all[applied[at]].Reads
		for _, object := range slices.Sorted(maps.Keys(reads)) {
			switch writer, written := writers[objectValue{object, reads[object]}]; {
			case reads[object] == 0 || written && counted[writer]:
			case !written:
				return nil, violated(NeverWritten, all, applied[at])
			case all[writer].Outcome != Unknown:
				return nil, violated(RefusedWrite, all, writer, applied[at])
			default:
				counted[writer], applied = true, append(applied, writer)
			}
		}
	}
	return applied, nil
}

// realTimeOrder lists, for each transaction, what must come before it. It adds a node for each moment at
// which one ended, so that the edges are as few as the transactions.
func realTimeOrder(all []Transaction, applied []int) (before [][]int) {
	ended := slices.DeleteFunc(slices.Clone(applied), func(i int) bool { return all[i].Outcome != OK })
	slices.SortFunc(ended, func(a, b int) int { return cmp.Compare(all[a].End, all[b].End) })
	before = make([][]int, len(all)+len(ended))
	for n, i := range ended {
		if before[len(all)+n] = []int{i}; n > 0 {
			before[len(all)+n] = []int{i, len(all) + n - 1}
		}
	}
	for _, i := range applied {
		if n := sort.Search(len(ended), func(n int) bool { return all[ended[n]].End >= all[i].Start }); n > 0 {
			before[i] = []int{len(all) + n - 1}
		}
	}
	return before
}

// findCycle returns the nodes of one, or nil.
func findCycle(edges [][]int) []int {
	const open, closed = 1, 2
	state, path := make([]uint8, len(edges)), []int{}
	var visit func(int) bool
	visit = func(i int) bool {
		if state[i] == open {
			path = path[slices.Index(path, i):]
			return true
		} else if state[i] == closed {
			return false
		}
		if state[i], path = open, append(path, i); slices.ContainsFunc(edges[i], visit) {
			return true
		}
		state[i], path = closed, path[:len(path)-1]
		return false
	}
	for i := range edges {
		if visit(i) {
			return path
		}
	}
	return nil
}

func violated(problem Problem, all []Transaction, which ...int) error {
	const shown = 10
	text := ""
	for _, i := range which[:min(len(which), shown)] {
		text += fmt.Sprintf("\n  %+v", all[i])
	}
	return fmt.Errorf("%s%s", problem, text)
}
