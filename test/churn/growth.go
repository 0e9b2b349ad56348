package main

import (
	"errors"
	"fmt"
	"log"
	"slices"
)

// series is one column of one lasting server, sample by sample.
type series struct {
	server string
	column column
	values []float64
}

// checkLevel requires that nothing keeps growing on the servers that were never replaced. It compares
// the medians of the run's thirds. Steady growth from nothing would make the last 1.7 times the second.
// Whatever multiplies reaches its cap within the first third, so memory is also held against the end of the calm.
func checkLevel(all []*series) (err error) {
	for _, s := range all {
		values := s.values
		if s.column.counter { // its rate is what must stay level
			values = nil
			for i := 1; i < len(s.values); i++ {
				values = append(values, s.values[i]-s.values[i-1])
			}
		}
		n := len(values) / 3
		if n < 5 {
			return errors.New("the run is too short to show growth")
		}
		median := func(third int) float64 { return slices.Sorted(slices.Values(values[third*n:][:n]))[n/2] }
		first, second, last := median(0), median(1), median(2)
		line := fmt.Sprintf("%s %s: at first %.4g, then %.4g, %.4g, %.4g", s.server, s.column.name, values[0], first, second, last)
		if log.Print(line); last > 1.35*second || s.column.name == "memory" && last > 2.5*values[0] {
			err = errors.Join(err, errors.New("growing: "+line))
		}
	}
	return err
}
