package main

import "slices"

const (
	// Below this many cores, quiet jobs get no lane of their own.
	divisible = 16
	// A cost is a mean, and a short job spends most of its CPU in a few seconds. This keeps about half of the machine idle.
	usualShare = 0.7
	quietCores = 4
)

// shareWhile is how much to hand out for each core while a share of the time is stolen.
// The host takes more the busier the cores are, so the schedule backs off by more than it loses.
func shareWhile(stolen float64) float64 { return max(0.55, usualShare*(1-3*stolen)) }

// board decides which job starts next, and on which cores. It does no I/O.
//
// Jobs that only compute come first, and no server starts until they have ended: even on other cores, they
// slow the servers' caches and disk. Then quiet jobs take turns on four cores. The others start longest
// first, as the rest of the cores allow, and those that must be alone come last.
type board struct {
	cpus             []int
	waiting, running []job
}

func onlyComputing(j job) bool { return j.computes }

func (b *board) inLane(j job) bool  { return j.manner == quiet && len(b.cpus) >= divisible }
func (b *board) inCrowd(j job) bool { return !b.inLane(j) && j.manner != alone }

// count says how many such jobs are running.
func (b *board) count(which func(job) bool) (n int) {
	for _, j := range b.running {
		if which(j) {
			n++
		}
	}
	return n
}

func (b *board) remains(which func(job) bool) bool {
	return slices.ContainsFunc(b.waiting, which) || b.count(which) > 0
}

// shares divides the cores, for as long as the lane has work left.
func (b *board) shares() (lane, rest []int) {
	if b.remains(b.inLane) {
		return b.cpus[:quietCores], b.cpus[quietCores:]
	}
	return nil, b.cpus
}

func (b *board) demand(j job) float64 {
	if j.manner == quiet {
		return quietCores
	}
	return j.cores
}

// next takes a job that may start now, if there is one. share is how much to hand out for each core.
func (b *board) next(share float64) (j job, cpus []int, ok bool) {
	if b.remains(onlyComputing) {
		if i := slices.IndexFunc(b.waiting, onlyComputing); i >= 0 && len(b.running) <= len(b.cpus)/4 {
			return b.take(i), b.cpus, true
		}
		return job{}, nil, false
	}
	lane, rest := b.shares()
	if i := slices.IndexFunc(b.waiting, b.inLane); i >= 0 && b.count(b.inLane) == 0 {
		return b.take(i), lane, true
	}
	if i := slices.IndexFunc(b.waiting, b.inCrowd); i >= 0 {
		busy := 0.0
		for _, j := range b.running {
			if b.inCrowd(j) {
				busy += b.demand(j)
			}
		}
		if busy == 0 || busy+b.demand(b.waiting[i]) <= share*float64(len(rest)) {
			return b.take(i), rest, true
		}
	} else if len(b.waiting) > 0 && len(b.running) == 0 { // what is left must be alone
		return b.take(0), rest, true
	}
	return job{}, nil, false
}

func (b *board) take(i int) job {
	j := b.waiting[i]
	b.waiting, b.running = slices.Delete(b.waiting, i, i+1), append(b.running, j)
	return j
}

func (b *board) finish(name string) {
	b.running = slices.DeleteFunc(b.running, func(j job) bool { return j.name == name })
}
