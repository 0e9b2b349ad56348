package conformance

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// The driver's awaits run on the thread pool. A game's share one thread with its callbacks, and wait there in line.
func TestACounterNeverFallsOnAGamesThread(t *testing.T) {
	csharp := languages[2]
	csharp.prepare(t)
	dir := filepath.Dir(csharp.command[1])
	check(t, run(".", "mcs", "-out:"+dir+"/Game.exe", "-r:"+dir+"/Theseus.dll", "testdata/Game.cs"))
	opts := options(3)
	opts.RTT = "a-b=40,b-c=80,a-c=120"
	c := clustertest.Start(t, opts)
	writer := must(client.Dial(t.Context(), c.Target(), client.WithRegion("b"), client.Unordered()))(t)
	defer writer.Close()
	for i, ways := range []string{"place+get", "getplace+get", "watch+get", "watch+continued", "place+get+continued"} {
		prefix := fmt.Sprintf("{game%d}/", i)
		must(writer.Put(t.Context(), prefix+"score", []byte("0")))(t)
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		var adds sync.WaitGroup
		adds.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				adds.Go(func() { writer.Add(ctx, prefix+"score", 1) })
			}
		})
		out, err := exec.CommandContext(ctx, "mono", dir+"/Game.exe", c.Servers()[2].Address, prefix, ways).CombinedOutput()
		stop()
		adds.Wait()
		if t.Logf("%s", out); err != nil {
			t.Errorf("%s: %v", ways, err)
		}
	}
}

func TestNothingGoesBackwardAfterALongFrame(t *testing.T) {
	t.Parallel()
	csharp := languages[2]
	csharp.prepare(t)
	dir := filepath.Dir(csharp.command[1])
	check(t, run(".", "mcs", "-out:"+dir+"/LongFrame.exe", "-r:"+dir+"/Theseus.dll", "testdata/LongFrame.cs"))
	check(t, run(".", "mcs", "-out:"+dir+"/LateAwait.exe", "-r:"+dir+"/Theseus.dll", "testdata/LateAwait.cs"))
	c := clustertest.Start(t, options(3))
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	for _, lines := range []string{"shared", "queue"} {
		if out, err := exec.CommandContext(ctx, "mono", dir+"/LongFrame.exe", c.Servers()[0].Address, "{"+lines+"}/", lines).CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", lines, err, out)
		}
	}
	if out, err := exec.CommandContext(ctx, "mono", dir+"/LateAwait.exe", c.Servers()[0].Address).CombinedOutput(); err != nil {
		t.Errorf("a late await: %v: %s", err, out)
	}
}

func TestALateAwaitOfAContinuedTaskKeepsItsOrder(t *testing.T) {
	t.Parallel()
	csharp := languages[2]
	csharp.prepare(t)
	dir := filepath.Dir(csharp.command[1])
	check(t, run(".", "mcs", "-out:"+dir+"/Continued.exe", "-r:"+dir+"/Theseus.dll", "testdata/LateAwait.cs"))
	c := clustertest.Start(t, options(3))
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	if shown := must(exec.CommandContext(ctx, "mono", dir+"/Continued.exe", c.Servers()[0].Address, "continued").Output())(t); string(shown) != "1 2\n" {
		t.Errorf("the game saw %s", shown)
	}
}

func TestAGameWithTenWaitsInAFrameKeepsUp(t *testing.T) { playGame(t, "BusyFrames") }

func TestNoMixOfAwaitsAndContinuationsGoesBackward(t *testing.T) { playGame(t, "MixedWaits") }

func TestAWaitUnderACopyOfTheContextKeepsItsOrder(t *testing.T) { playGame(t, "CopiedContext") }

// playGame runs a program from testdata that judges itself.
func playGame(t *testing.T, name string) {
	t.Parallel()
	csharp := languages[2]
	csharp.prepare(t)
	dir := filepath.Dir(csharp.command[1])
	program := filepath.Join(dir, name+".exe")
	check(t, run(".", "mcs", "-out:"+program, "-r:"+dir+"/Theseus.dll", "testdata/"+name+".cs"))
	c := clustertest.Start(t, options(3))
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	out, err := exec.CommandContext(ctx, "mono", program, c.Servers()[0].Address).CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Error(err)
	}
}
