package update

import "github.com/theseus-mem/theseus/internal/core/space"

// Written lists the objects that an applied transaction with these steps has written or deleted.
func (r Receipt) Written(steps []Step) (names []string) {
	totals := r.Totals
	for _, s := range steps {
		if s.Action != Check {
			names = append(names, s.Name)
		}
		if s.Action != Add && s.Action != Append || len(totals) == 0 {
			continue
		}
		if s.Action == Append {
			names = append(names, space.EntryName(s.Entries, totals[0]))
			if s.Keep > 0 && totals[0] > s.Keep {
				names = append(names, space.EntryName(s.Entries, totals[0]-s.Keep))
			}
		}
		totals = totals[1:]
	}
	return names
}
