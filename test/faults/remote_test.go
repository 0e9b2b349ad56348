package faults

import (
	"flag"
	"testing"
	"time"
)

var (
	outside    = flag.String("target", "", "a running cluster for TestOutsideCluster, as client.Dial takes it")
	outsideFor = flag.Duration("for", time.Minute, "how long TestOutsideCluster keeps its load going")
)

// TestOutsideCluster is the load and the check alone, for faults that somebody
// else makes, such as a power cut on separate machines. Run it on a machine that
// stays up:
//
//	go test ./test/faults -run Outside -v -full -target host1:7400,host2:7400 -for 2m
func TestOutsideCluster(t *testing.T) {
	if *outside == "" {
		t.Skip("needs -target")
	}
	l := startLoad(t, *outside, everyday())
	for began := time.Now(); time.Since(began) < *outsideFor; {
		before := l.answered.Load()
		time.Sleep(5 * time.Second)
		t.Logf("%v: %d more answers", time.Since(began).Round(time.Second), l.answered.Load()-before)
	}
	l.finish()
}
