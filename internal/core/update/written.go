package update

import "github.com/theseus-mem/theseus/internal/core/space"

// Written lists the objects that an applied transaction with these steps has written or deleted. A log's head stands for its entries.
func (r Receipt) Written(steps []Step) (names []string) {
	totals := r.Totals
	for _, s := range steps {
		if s.Action != Check && s.Action != Trim && s.Action != DeleteLog { // which write nothing if there is no log
			names = append(names, s.Name)
		}
		if s.Action != Add && s.Action != PutNext && s.Action != Append || len(totals) == 0 {
			continue
		}
		if s.Action == PutNext {
			names = append(names, space.EntryName(s.Entries, totals[0]))
			if s.Keep > 0 && totals[0] > s.Keep {
				names = append(names, space.EntryName(s.Entries, totals[0]-s.Keep))
			}
		}
		if totals = totals[1:]; s.TellsExpiry && len(totals) > 0 {
			totals = totals[1:]
		}
	}
	return names
}
