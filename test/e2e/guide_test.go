package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var fenced = regexp.MustCompile("(?ms)^```(\\w+)\n(.*?)^```")

// TestTheGuide runs each program and checks it against the text block after it,
// and each command of a console block against the lines after it.
func TestTheGuide(t *testing.T) {
	t.Parallel()
	server := clustertest.Start(t, cluster.Options{}).Servers()[0]
	guide, err := os.ReadFile("../../docs/guide.md")
	if err != nil {
		t.Fatal(err)
	}
	_, redisPort, _ := net.SplitHostPort(server.RESP)
	here := strings.NewReplacer("127.0.0.1:7400", server.Address, "127.0.0.1:7480", server.HTTP, "6380", redisPort)
	sh := newShell(t, server.Address)
	blocks := fenced.FindAllStringSubmatch(here.Replace(string(guide)), -1)
	if len(blocks) == 0 {
		t.Fatal("the guide has no snippets")
	}
	for i, block := range blocks {
		language, text := block[1], block[2]
		t.Run(language, func(t *testing.T) {
			switch language {
			case "go":
				file := filepath.Join(t.TempDir(), "main.go")
				os.WriteFile(file, []byte(text), 0o600)
				want(t, exec.Command("go", "run", file), blocks[i+1][2])
			case "js":
				node := exec.Command(testutil.Program(t, "node"), "-e", text)
				node.Dir = installRedisLibraries(t)
				want(t, node, blocks[i+1][2])
			case "python":
				forEachRedisPy(t, func(t *testing.T, python string) { want(t, exec.Command(python, "-c", text), blocks[i+1][2]) })
			case "console":
				sh.play(t, text)
			}
		})
	}
}

// installRedisLibraries returns a folder in which Node finds them.
func installRedisLibraries(t *testing.T) string {
	npm := exec.Command(testutil.Program(t, "npm"), "ci", "--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund")
	npm.Dir = t.TempDir()
	if err := os.CopyFS(npm.Dir, os.DirFS("testdata/redis")); err != nil {
		t.Fatal(err)
	}
	if out, err := npm.CombinedOutput(); err != nil {
		t.Fatalf("npm ci: %v\n%s", err, out)
	}
	return npm.Dir
}

// This runs by itself. Completion gives up after 1.5 s, and on two cores it can't list every shard beside other tests.
func TestOperatorsVerbs(t *testing.T) {
	processes := clustertest.Start(t, cluster.Options{Servers: 4})
	leaver := processes.Servers()[3]
	if err := processes.WaitAllSettled(t.Context()); err != nil { // the commands may ask any server
		t.Fatal(err)
	}
	newShell(t, processes.Target()).play(t, `
$ theseus init 2>&1 | grep -c already; theseus status | grep -c -e Settled -e ' live '
1
5
$ head -c 1048576 /dev/urandom >value; theseus put big <value; theseus get big | cmp - value
$ (cat value; echo) | theseus put big 2>&1 | grep -c 'at most'; theseus put '' v 2>&1 | grep -c 'a name is'
1
1
$ theseus put big small --region atlantis 2>&1 | grep -c 'no region "atlantis", only a, b, c'; theseus get big --region b | wc -c | tr -d ' '
1
1048576
$ theseus list b --addr http://`+leaver.HTTP+`; theseus list --addr http://`+leaver.Address+` --timeout 1s 2>&1 | grep -c 'a URL is for'
big
1
$ theseus inspect big | grep -c member
3
$ theseus __complete get b 2>/dev/null | head -1
big
$ theseus recover
Every shard has a live majority. There is nothing to recover.
$ theseus recover --accept-data-loss `+leaver.ID()+` 2>&1 | grep -c 'not dead'
1
$ theseus drain `+leaver.Address+` 2>/dev/null; theseus status | grep -c '  live'
Server `+leaver.ID()+` has handed everything over. Its disk can be wiped.
3
$ theseus get big --addr 127.0.0.1:1 --timeout 100ms 2>/dev/null; echo $?
3`)
	if code := leaver.Process().ExitCode(); code != 0 {
		t.Errorf("the drained server exited with %d", code)
	}
}

// shell runs commands in a folder of its own, with theseus on the path.
type shell struct {
	dir string
	env []string
}

func newShell(t *testing.T, address string) shell {
	dir := t.TempDir()
	if err := os.Symlink(clustertest.Binary(t), filepath.Join(dir, "theseus")); err != nil {
		t.Fatal(err)
	}
	return shell{dir, append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"), "THESEUS_ADDR="+address)}
}

func (sh shell) play(t *testing.T, transcript string) {
	for _, step := range strings.Split("\n"+transcript, "\n$ ")[1:] {
		command, output, _ := strings.Cut(step, "\n")
		if tool := strings.Fields(command)[0]; tool == "curl" || tool == "redis-cli" {
			testutil.Program(t, tool)
		}
		cmd := exec.Command("sh", "-c", command)
		cmd.Dir, cmd.Env = sh.dir, sh.env
		want(t, cmd, output)
	}
}

func want(t *testing.T, cmd *exec.Cmd, output string) {
	t.Helper()
	var stderr strings.Builder
	cmd.Stderr = &stderr
	got, err := cmd.Output()
	if err != nil || strings.TrimSpace(string(got)) != strings.TrimSpace(output) {
		t.Errorf("%s: %v\n%s\ngot:\n%s\nwant:\n%s", cmd, err, &stderr, got, output)
	}
}
