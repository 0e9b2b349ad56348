package conformance

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

// Mono aborts the threads that are running when a program exits, and can crash if they are busy.
func TestADisposedClientIsAtRest(t *testing.T) {
	csharp := languages[2]
	csharp.prepare(t)
	dir := filepath.Dir(csharp.command[1])
	check(t, run(".", "mcs", "-out:"+dir+"/Exit.exe", "-r:"+dir+"/Theseus.dll", "testdata/Exit.cs"))
	cmd := exec.Command("mono", dir+"/Exit.exe", frontendtest.NewCluster(t).Add("a").Address)
	defer must(cmd.StdinPipe())(t).Close()
	out := bufio.NewReader(must(cmd.StdoutPipe())(t))
	check(t, cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	if said, err := out.ReadString('\n'); said != "at rest\n" {
		t.Errorf("after Dispose: %q, %v", said, err)
	}
}
