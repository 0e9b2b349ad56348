package conformance

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// waitLimit bounds every wait. Reaching it means stuck, not slow.
const waitLimit = 40 * time.Second

// driver is a running driver, and so one client.
type driver struct {
	t                    testing.TB
	language             *language
	input                io.Writer
	process              *os.Process
	warnings, connection *call
	space                string // of the calls that are sent from now on

	writing sync.Mutex
	mu      sync.Mutex
	calls   map[string]*call
}

// call is a line sent to a driver, and the lines that come back under its id.
type call struct {
	t     testing.TB
	id    string
	line  string
	lines chan answer
}

type answer struct {
	status string
	url.Values
	at time.Time
}

func (a answer) String() string { return fmt.Sprintf("%s %.300s", a.status, fmt.Sprint(a.Values)) }

func (l *language) start(t testing.TB, env ...string) *driver {
	cmd := exec.Command(l.command[0], l.command[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), t.Output()
	input, output := must(cmd.StdinPipe())(t), must(cmd.StdoutPipe())(t)
	check(t, cmd.Start())
	warnings := &call{t: t, line: "a warning", lines: make(chan answer, 1000)}
	connection := &call{t: t, line: "a change of the connection", lines: make(chan answer, 1000)}
	d := &driver{t: t, language: l, input: input, process: cmd.Process, warnings: warnings, connection: connection}
	d.calls = map[string]*call{"0": warnings, "1": connection}
	go d.read(output)
	t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	return d
}

func (d *driver) read(output io.Reader) {
	lines := bufio.NewScanner(output)
	for lines.Buffer(nil, 16<<20); lines.Scan(); {
		at := time.Now()
		id, rest, _ := strings.Cut(lines.Text(), " ")
		status, fields, _ := strings.Cut(rest, " ")
		values := url.Values{}
		for field := range strings.FieldsSeq(fields) { // ParseQuery takes no more than 10,000
			one, _ := url.ParseQuery(field)
			for key, value := range one {
				values[key] = append(values[key], value...)
			}
		}
		d.mu.Lock()
		c := d.calls[id]
		d.mu.Unlock()
		if c == nil {
			fmt.Fprintln(os.Stderr, d.language.name, "printed:", lines.Text())
			continue
		}
		c.lines <- answer{status, values, at}
	}
}

// explainFailure tells a driver that is stuck from one that is stopped or dead. Go and Mono also print their stacks.
func (d *driver) explainFailure() {
	if d.t.Failed() {
		status, err := exec.Command("ps", "-o", "stat,time,wchan", "-p", fmt.Sprint(d.process.Pid)).CombinedOutput()
		d.t.Logf("the driver's process: %s %v; asking for its stacks: %v", status, err, d.process.Signal(syscall.SIGQUIT))
		time.Sleep(time.Second)
	}
}

// send starts a call. Each argument is KEY=VALUE, not yet escaped.
func (d *driver) send(verb string, args ...string) *call {
	c := &call{t: d.t, line: verb, lines: make(chan answer, 1)}
	if strings.HasPrefix(verb, "watch") || verb == "own" || verb == "follow" {
		c.lines = make(chan answer, 10000)
	}
	if d.space != "" {
		args = append(args, "space="+d.space)
	}
	for _, arg := range args {
		key, value, _ := strings.Cut(arg, "=")
		c.line += " " + key + "=" + strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
	}
	d.mu.Lock()
	c.id = fmt.Sprint(len(d.calls))
	d.calls[c.id] = c
	d.mu.Unlock()
	d.writing.Lock()
	defer d.writing.Unlock()
	fmt.Fprintln(d.input, c.id, c.line)
	return c
}

// next waits for the call's next line.
func (c *call) next() answer {
	select {
	case a := <-c.lines:
		return a
	case <-time.After(waitLimit):
		return answer{status: "no answer", at: time.Now()}
	}
}

// want requires that the next line has a status, and fields that are given as KEY=VALUE, or as -KEY if they must be missing.
func (c *call) want(status string, fields ...string) answer {
	c.t.Helper()
	a := c.next()
	good := a.status == status
	for _, field := range fields {
		if key, value, present := strings.Cut(field, "="); present {
			good = good && a.Has(key) && a.Get(key) == value
		} else {
			good = good && !a.Has(field[1:])
		}
	}
	if !good {
		c.t.Fatalf("%.200s: got %v, want %s %.200s", c.line, a, status, strings.Join(fields, " "))
	}
	return a
}

// says requires a line whose message has some text in it.
func (c *call) says(status, text string) {
	c.t.Helper()
	if a := c.want(status); !strings.Contains(a.Get("message"), text) {
		c.t.Fatalf("%.200s: got %v, want a message with %q", c.line, a, text)
	}
}

// do makes a call that must succeed.
func (d *driver) do(verb string, args ...string) answer {
	d.t.Helper()
	return d.send(verb, args...).want("ok")
}

// connect gives calls half of waitLimit.
func (d *driver) connect(target string, args ...string) *driver {
	d.t.Helper()
	d.do("connect", append(args, "target="+target, fmt.Sprint("timeout=", waitLimit.Milliseconds()/2))...)
	return d
}

// target names some servers as this language's client expects.
func (l *language) target(scheme string, servers ...*cluster.Server) string {
	var addresses []string
	for _, s := range servers {
		if l.webSocket {
			addresses = append(addresses, scheme+"://"+s.HTTP)
		} else {
			addresses = append(addresses, s.Address)
		}
	}
	return strings.Join(addresses, ",")
}

func hexOf(text string) string { return hex.EncodeToString([]byte(text)) }

func value(text string) string { return "value=" + hexOf(text) }

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
