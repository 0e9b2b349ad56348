package faults

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil/kubemock"
)

// control runs the controller until stop is called, or the test ends.
func (c testCluster) control(env []string, flags ...string) (stop func()) {
	cmd := exec.Command(clustertest.Binary(c.t), append([]string{"controller", "--addr", c.Target()}, flags...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), c.t.Output()
	must(c.t, cmd.Start())
	stop = func() {
		if cmd.ProcessState == nil {
			must(c.t, cmd.Process.Signal(syscall.SIGTERM))
			must(c.t, cmd.Wait())
		}
	}
	c.t.Cleanup(stop)
	return stop
}

// awaitStatus waits until a server's status passes a test, and returns how long that took.
func (c testCluster) awaitStatus(at *cluster.Server, what string, ok func(client.Status) bool) time.Duration {
	c.t.Helper()
	return eventually(c.t, what, func() error {
		status, err := at.Status(bounded(c.t))
		if err == nil && !ok(status) {
			err = fmt.Errorf("%d shards are lost, waiting for %v", len(status.Lost), status.WaitingFor)
		}
		return err
	})
}

func servesAll(s client.Status) bool { return s.Cluster != "" && len(s.Lost)+len(s.Waits) == 0 }

func (c testCluster) cutPower(servers ...*cluster.Server) {
	for _, s := range servers {
		s.Pause() // so that none sees another die
	}
	for _, s := range servers {
		must(c.t, s.LoseMemory())
	}
}

// The controller goes down with the servers. Its hook is a provider whose machines are files, named after their addresses.
func TestAPowerCutFromWhichOneServerNeverReturns(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 6, Shards: sized(64, 0), RTT: sized(nearRegions, cluster.ThreeRegions)})
	dir := t.TempDir()
	hook, state := filepath.Join(dir, "hook"), filepath.Join(dir, "machines.json")
	must(t, os.WriteFile(hook, []byte(`#!/bin/sh
cd "$(dirname "$0")"
case $1 in
locate) echo "$3" ;;
destroyed) if [ -e "$2.destroyed" ]; then echo yes; else echo no; fi ;;
esac
`), 0o700))
	stop := c.control(nil, "--hook", hook, "--state", state)
	l := startLoad(t, c.Target(), everyday())
	l.flow()
	servers := c.Servers()
	eventually(t, "the controller to note every machine", func() error {
		noted, err := os.ReadFile(state)
		if slices.ContainsFunc(servers, func(s *cluster.Server) bool { return !strings.Contains(string(noted), s.Address) }) {
			return fmt.Errorf("%s, %v", noted, err)
		}
		return nil
	})
	l.flow()

	stop()
	c.cutPower(servers...)
	must(t, servers[0].Remove())
	must(t, os.WriteFile(filepath.Join(dir, servers[0].Address+".destroyed"), nil, 0o600))
	c.control(nil, "--hook", hook, "--state", state)
	began := time.Now()
	c.boot(servers[1:]...)
	for _, s := range servers[1:] {
		c.awaitStatus(s, "the server to be ready", func(status client.Status) bool { return status.Self.State == "live" })
		c.awaitStatus(s, "every shard to serve", servesAll)
	}
	t.Log("every shard served after", time.Since(began).Round(100*time.Millisecond))
	c.settle()
	l.finish()
}

// One server is a pod, and the others are on some other platform. Its node falls silent while another server reboots.
func TestTheControllerWaitsForKubernetesToSaySo(t *testing.T) {
	t.Parallel()
	const pod = "theseus-0"
	c := empty(t, cluster.Options{RTT: nearRegions})
	doomed := c.add("a")
	for _, region := range []string{"b", "c"} {
		_, err := c.AddSpec(bounded(t), cluster.Spec{Region: region, Flags: []string{"--public-host", "localhost"}})
		must(t, err)
	}
	eventually(t, "the cluster", func() error { return c.Operate(bounded(t), doomed.Address, "init", "--shards", "8") }) // Init knows no public names
	rebooted, other, id := c.Servers()[1], c.Servers()[2], doomed.ID()
	c.putKeyAt(other, "old")
	api := kubemock.New(t)
	api.AddPod(pod, "first", "127.0.0.1", "Delete")
	c.control([]string{"KUBERNETES_SERVICE_HOST=" + api.Host, "KUBERNETES_SERVICE_PORT=" + api.Port}, "--release", kubemock.Release, "--service-account", api.Account)
	eventually(t, "the controller to note the pod", func() error {
		if !strings.Contains(api.Saved(), id) {
			return fmt.Errorf("it has saved %s", api.Saved())
		}
		return nil
	})

	c.cutPower(doomed, rebooted)
	api.SetReady(pod, "Unknown")
	c.boot(rebooted)
	c.awaitWaitFor(other, rebooted, id)
	stillWaits := func(while string) {
		enough := api.Reads(kubemock.Volumes+pod) + 3
		eventually(t, "the controller to ask again", func() error {
			if status, err := other.Status(bounded(t)); err == nil && !slices.Equal(status.WaitingFor, []string{id}) {
				t.Fatalf("the wait has ended, though %s: %v", while, status.WaitingFor)
			}
			if api.Reads(kubemock.Volumes+pod) < enough {
				return fmt.Errorf("while %s", while)
			}
			return nil
		})
	}
	stillWaits("the node is only NotReady")
	api.Delete(kubemock.Pods+pod, kubemock.Claims+pod, kubemock.Volumes+pod)
	stillWaits("the process may be running")
	api.Break(kubemock.Nodes+pod, http.NotFound)
	api.TakeOutOfService(pod)
	stillWaits("the API doesn't answer")
	api.Break(kubemock.Nodes+pod, nil)
	c.awaitKey(other, "old")
}

func TestForgetAsAnOperatorTypesIt(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 5, Replicas: 5, Shards: 8, RTT: nearRegions})
	all := c.Servers()
	first, second, third, rebooted, at := all[0].ID(), all[1].ID(), all[2].ID(), all[3], all[4]
	c.putKeyAt(at, "old")
	expect := func(code int, text string, args ...string) {
		t.Helper()
		eventually(t, text, func() error {
			if out, got := theseus(t, "", append(args, "--addr", at.Address)...); got != code || !strings.Contains(out, text) {
				return fmt.Errorf("exit status %d: %s", got, out)
			}
			return nil
		})
	}
	expect(0, `"waiting_for":[]`, "status", "--json")
	expect(1, "is live, not dead", "forget", first)
	expect(1, "no server has the id", "forget", "nobody")

	c.cutPower(all[0], all[1], rebooted)
	c.boot(rebooted)
	both := slices.Sorted(slices.Values([]string{first, second}))
	expect(8, fmt.Sprintf(`"waiting_for":[%q,%q]`, both[0], both[1]), "status", "--json")
	expect(8, "run: theseus forget "+both[0]+" "+both[1]+"\nBy that you vouch for the waiting servers' disks.", "status")
	expect(1, second+" is down too", "forget", first)
	for range 2 {
		expect(0, "No server waits for", "forget", first, second[:8])
		c.awaitKey(at, "old")
	}

	c.cutPower(all[2])
	expect(8, "Left alone, for lack of a majority: 8 shards", "forget", first+","+second, third)
	if got, err := c.readKeyAt(at); err == nil {
		t.Errorf("read %q from a shard that has lost its majority", got)
	}
}

// One disk has forgotten a write. The other that had it was not destroyed after all, but set aside.
func TestForgetKeepsWhatASetAsideDiskHas(t *testing.T) {
	c, laggard, lost := forgottenButSetAside(t)
	eventually(t, "the command", func() error {
		_, err := c.pinned(laggard).Forget(bounded(t), []string{lost})
		return err
	})
	c.awaitKey(laggard, "new")
}
