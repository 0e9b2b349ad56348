package main

import "slices"

const (
	// Below this many cores, the machine is not divided, and a job that only computes takes all of it.
	divisible = 16
	// Costs are half as much again as jobs use, but that is a mean: a short job spends most of its CPU in a few seconds.
	usualShare     = 0.95
	quietCores     = 4
	backgroundPart = 8
)

// shareWhile is how much to hand out for each core while a share of the time is stolen.
// The host takes more the busier the cores are, so the schedule backs off by more than it loses.
func shareWhile(stolen float64) float64 { return max(0.6, usualShare*(1-3*stolen)) }

// board decides which job starts next, and on which cores. It does no I/O.
//
// Jobs that only compute keep to an eighth of the cores, as even at idle priority they slow
// the servers beside them. Quiet jobs take turns on the next four cores. The others start longest
// first, as the rest of the cores allow, and those that must be alone come last.
// Cores that one group has finished with go to the others.
type board struct {
	cpus             []int
	waiting, running []job
}

func (b *board) divided() bool { return len(b.cpus) >= divisible }

func (b *board) inBackground(j job) bool { return j.computes && b.divided() }
func (b *board) inLane(j job) bool       { return j.manner == quiet && b.divided() }
func (b *board) inCrowd(j job) bool      { return !b.inBackground(j) && !b.inLane(j) && j.manner != alone }
func (b *board) serves(j job) bool       { return !b.inBackground(j) }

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

// shares divides the cores between the groups that have work left.
func (b *board) shares() (background, lane, rest []int) {
	n := len(b.cpus) / backgroundPart
	lane, rest = b.cpus[n:n], b.cpus[n:]
	switch {
	case b.remains(b.inLane):
		lane, rest = b.cpus[n:n+quietCores], b.cpus[n+quietCores:]
	case b.remains(b.inCrowd):
	case b.remains(b.serves):
		n = max(n, len(b.cpus)-divisible) // a job that is alone needs no more
		rest = b.cpus[n:]
	default:
		n = len(b.cpus)
	}
	if !b.remains(b.inBackground) {
		return nil, lane, slices.Concat(b.cpus[:n], rest)
	}
	return b.cpus[:n], lane, rest
}

func (b *board) demand(j job) float64 {
	if j.computes {
		return float64(len(b.cpus))
	}
	if j.manner == quiet {
		return quietCores
	}
	return j.cores
}

// next takes a job that may start now, if there is one. share is how much to hand out for each core.
func (b *board) next(share float64) (j job, cpus []int, ok bool) {
	background, lane, rest := b.shares()
	if i := slices.IndexFunc(b.waiting, b.inBackground); i >= 0 && b.count(b.inBackground) < len(background)/2 {
		return b.take(i), background, true
	}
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
	} else if i := slices.IndexFunc(b.waiting, b.serves); i >= 0 && b.count(b.serves) == 0 {
		return b.take(i), rest, true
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
