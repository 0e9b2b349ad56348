//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// checks says which promises of PROMISES.md each check bears on, and what it counts.
var checks = []struct{ name, promises, unit string }{
	{"atomic", "B1 B2 B3 B4 B6 B13 B15 P1 P2 P3 P9 P10 P12 P16 P17 P20 P23 P25 P26 P27 P30 P31 P33 P36 P43 P53 P81 P113", "calls linearized"},
	{"hot", "B1 B2 B8 P1", "calls on the hot object"},
	{"values", "B4 P3 P20 P33", "values compared"},
	{"refused", "P12 P35 P87", "failed writes never seen"},
	{"versions", "B2 P4 P5 P36", "versions ordered"},
	{"adds", "P10 P11 P27", "calls on counters"},
	{"order", "P6 P28 P91", "unawaited reads"},
	{"overdue", "P14", "reads of expiring values"},
	{"ttl", "P19", "times to live after healing"},
	{"watch", "B2 P21 P22 P24", "events"},
	{"listing", "P25", "listings"},
	{"keepttl", "P17", "changes of expiry"},
	{"own", "P8", "owners' puts"},
	{"backup", "P64 P66", "restored objects, each checked as a read"},
	{"bank", "P80 P116 P119 P120 P121 P122 P248 P249", "transfers and views of banks"},
	{"logs", "P240 P241 P242", "entries followed"},
	{"keys", "P246", "repeats under a key"},
	{"rights", "P69", "writes without the right"},
	{"bans", "P253", "revoked tokens refused"},
	{"deadline", "P33 P140", "calls ended in time"},
	{"onefault", "P38", "our clients' calls beside one fault"},
	{"drain", "B5 B7 P41 P42 P43", "drains"},
	{"lasting", "B5 P42", "drains during a lasting cut"},
	{"heals", "B5 P32 P42 P45 P47 P53", "waits to settle"},
	{"resumes", "P18 P32 P34 P49", "calls after healing"},
	{"exit", "P32 P47", "servers' logs without a panic"},
}

func printReport() {
	files, _ := filepath.Glob(filepath.Join(*out, "*.json"))
	counts, seeds := map[string]int{}, map[string][]uint64{}
	for _, name := range files {
		var r result
		text, _ := os.ReadFile(name)
		json.Unmarshal(text, &r)
		for what, n := range r.Counts {
			counts[what] += n
		}
		for check := range r.Broken {
			seeds[check] = append(seeds[check], r.Seed)
		}
	}
	fmt.Println(len(files), "seeds")
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		if strings.Contains(what, " ") {
			fmt.Printf("  %s: %d\n", what, counts[what])
		}
	}
	var unchecked []string
	for _, promise := range append(names("B", 16)[1:], names("P", 266)[1:]...) {
		var held, broken []string
		for _, c := range checks {
			if !slices.Contains(strings.Fields(c.promises), promise) {
			} else if len(seeds[c.name]) > 0 {
				broken = append(broken, fmt.Sprintf("%s in seeds %v", c.name, seeds[c.name]))
			} else if counts[c.name] > 0 {
				held = append(held, fmt.Sprint(counts[c.name], " ", c.unit))
			}
		}
		if len(broken) > 0 {
			fmt.Printf("%-4s BROKEN: %s\n", promise, strings.Join(broken, "; "))
		} else if len(held) > 0 {
			fmt.Printf("%-4s held: %s\n", promise, strings.Join(held, "; "))
		} else {
			unchecked = append(unchecked, promise)
		}
	}
	fmt.Println("not checked:", strings.Join(unchecked, " "))
}
