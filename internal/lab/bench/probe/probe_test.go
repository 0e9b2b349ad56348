package probe

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAFrozenProbeReportsHowLongItStood(t *testing.T) {
	const frozen = 300 * time.Millisecond
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), folderVariable+"="+t.TempDir())
	input, _ := process.StdinPipe()
	output, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	in := json.NewDecoder(output)
	await := func(what string, seen func(reading) bool) {
		for range 30 {
			var r reading
			if err := in.Decode(&r); err != nil {
				t.Fatal(err)
			} else if seen(r) {
				return
			}
		}
		t.Error("no reading had ", what)
	}
	await("a touch and a sync", func(r reading) bool { return r.Touch > 0 && r.Sync > 0 })
	process.Process.Signal(syscall.SIGSTOP)
	syscall.Wait4(process.Process.Pid, nil, syscall.WUNTRACED, nil)
	time.Sleep(frozen)
	process.Process.Signal(syscall.SIGCONT)
	await("the freeze", func(r reading) bool { return r.Late >= frozen-sleep })
	input.Close()
	io.Copy(io.Discard, output)
	if err := process.Wait(); err != nil {
		t.Errorf("the probe ended with %v when its input did", err)
	}
}
