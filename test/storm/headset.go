//go:build linux

package main

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A headset is one client, in a driver of test/conformance, on a machine of its own. Its README has the verbs.
type headset struct {
	*run
	*machine
	name, language string
	patience       time.Duration // the deadline of each call
	process        *os.Process
	handlers       sync.Map // by id

	writing sync.Mutex
	input   io.Writer
	lastID  int
}

// A line is an answer or an event.
type line struct {
	url.Values
	status     string
	start, end time.Duration
}

var languages = []string{"go", "typescript", "csharp"}

const (
	longestOutage = 14 * time.Second // of a headset. Servers remember an attempt for 10 s
	tokenLife     = 12 * time.Second
)

func (c *cluster) startHeadset(language, region string, patience time.Duration) *headset {
	h := &headset{run: c.run, machine: c.newMachine(region), name: language + "-" + region, language: language, patience: patience, lastID: 1}
	cmd := h.command(map[string][]string{
		"go": {*drivers + "/godriver"}, "typescript": {"node", *drivers + "/driver.mjs"}, "csharp": {"mono", *drivers + "/Driver.exe", "one-thread"},
	}[language]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+c.dir+"/creds/ca.pem"), c.notes
	h.input, _ = cmd.StdinPipe()
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		panic(err)
	}
	h.process = cmd.Process
	go h.read(output)
	target, args := stableName, []string{"region=" + region, fmt.Sprint("timeout=", patience.Milliseconds())}
	if language == "typescript" {
		target = map[bool]string{false: "http://", true: "https://"}[c.TLS] + stableHost + ":7480"
	}
	if c.TLS {
		args = append(args, "ca_file="+c.dir+"/creds/ca.pem", "token_file="+c.dir+"/creds/headset.token")
	}
	if l := h.do("connect", append(args, "target="+target)...); l.status != ok {
		panic(fmt.Sprint(h.name, " can't connect: ", l))
	}
	return h
}

// renewToken keeps an ordinary token of a short life where headsets look for one.
func (c *cluster) renewToken() {
	name := c.dir + "/creds/headset.token"
	token, err := exec.Command(*binary, "credentials", "token", c.dir+"/creds", "--space", homeSpace, "--subject", "headset", "--read", "", "--write", "", "--ttl", tokenLife.String()).Output()
	if err == nil && os.WriteFile(name+".new", token, 0o600) == nil {
		os.Rename(name+".new", name)
	}
	time.AfterFunc(tokenLife/6, c.renewToken)
}

// read runs the handlers in the order in which the application was shown their lines.
func (h *headset) read(output io.Reader) {
	lines := bufio.NewScanner(output)
	for lines.Buffer(nil, 16<<20); lines.Scan(); {
		words := append(strings.Split(lines.Text(), " "), "")
		fields, _ := url.ParseQuery(strings.Join(words[2:], "&"))
		if handle, is := h.handlers.Load(words[0]); is {
			handle.(func(line))(line{fields, words[1], 0, h.now()})
		} else {
			h.note("%s says %s", h.name, lines.Text())
		}
		if words[1] != "event" {
			h.handlers.Delete(words[0])
		}
	}
	h.broken("exit", "%s ended by itself", h.name)
}

// send starts a call or a stream. Each argument is KEY=VALUE. The result is closed once the last line has been handled.
func (h *headset) send(handle func(line), verb string, args ...string) (id string, ended chan struct{}) {
	if verb != "connect" {
		verb += " space=" + h.space()
	}
	for _, arg := range args {
		key, value, _ := strings.Cut(arg, "=")
		verb += " " + key + "=" + url.QueryEscape(value)
	}
	h.writing.Lock()
	defer h.writing.Unlock()
	h.lastID++
	id, ended = fmt.Sprint(h.lastID), make(chan struct{})
	start := h.now()
	h.handlers.Store(id, func(l line) {
		l.start = start
		if handle(l); l.status != "event" {
			close(ended)
		}
	})
	fmt.Fprintln(h.input, id, verb)
	return id, ended
}

// start makes a call, and returns the wait for it. With dice, one caller in five gives up while it is under way.
func (h *headset) start(dice *rand.Rand, handle func(line), verb string, args ...string) (wait func()) {
	id, ended := h.send(func(l line) {
		if h.count(fmt.Sprint(h.language, " calls ", l.status), 1); l.outcome() == invalid {
			h.broken("deadline", "%s's %s %v ended as %v", h.name, verb, args, l)
		}
		handle(l)
	}, verb, args...)
	if dice != nil && dice.IntN(5) == 0 {
		time.AfterFunc(between(dice, 1, 150), func() { h.send(func(line) {}, "cancel", "id="+id) })
	}
	return func() {
		select {
		case <-ended:
		case <-time.After(max(time.Until(h.calmAt), 0) + h.patience + 2*timeout):
			h.broken("deadline", "%s's %s %v has not ended", h.name, verb, args)
		}
	}
}

func (h *headset) do(verb string, args ...string) (answer line) {
	h.start(nil, func(l line) { answer = l }, verb, args...)()
	return answer
}

func (l line) outcome() string {
	switch l.status {
	case ok, unknown:
		return l.status
	case "unavailable", "trimmed":
		return refused
	}
	return invalid
}

func (l line) text(key string) string {
	value, _ := hex.DecodeString(l.Get(key))
	return string(value)
}

// number is the first in a field.
func (l line) number(key string) (n int64) {
	fmt.Sscan(l.Get(key), &n)
	return n
}

// objects are those of a place, whose values are numbers. An absent one is 0.
func (l line) objects() map[string]int64 {
	objects := map[string]int64{}
	for key := range l.Values {
		if name, is := strings.CutPrefix(key, "@"); is {
			objects[name], _ = strconv.ParseInt(l.text(key), 10, 64)
		}
	}
	return objects
}

func valueArg(value any) string { return "value=" + hex.EncodeToString(fmt.Append(nil, value)) }

// steps takes each as "OP KEY=VALUE ...".
func steps(all ...string) (args []string) {
	for i, step := range all {
		for arg := range strings.SplitSeq("op="+step, " ") {
			args = append(args, fmt.Sprint(i, ".", arg))
		}
	}
	return args
}

// outage cuts a headset off from some or all servers, in one direction or both, or else freezes it or its application.
func (c *chaos) outage(r *rand.Rand) {
	h, lasts := pick(r, c.headsets), pick(r, []time.Duration{between(r, 200, 3000), between(r, 3000, 7000), longestOutage})
	last := func(name string, detail ...any) {
		c.strike(name, "%s %v for %v", h.name, detail, lasts)
		time.Sleep(min(lasts, time.Until(c.calmAt)))
	}
	switch how := pick(r, []string{"in", "in", "out", "both", "frozen", "busy"}); {
	case how == "frozen":
		h.process.Signal(syscall.SIGSTOP)
		last("frozen headset")
		h.process.Signal(syscall.SIGCONT)
	case how == "busy" && c.busy.TryLock():
		h.send(func(line) {}, "pause")
		last("busy headset")
		time.Sleep(100 * time.Millisecond) // Go's driver may take two lines in either order
		h.send(func(line) {}, "resume")
		c.busy.Unlock()
	default:
		servers, cut := pick(r, []string{"10.77.0.0/16", "10.77.0.0/16", h.ip + "/24"}), pick(r, cuts)
		if how != "out" {
			defer c.block([]rule{{h.machine, "ip saddr " + servers + " " + cut[1]}}, "input")()
		}
		if how != "in" {
			defer c.block([]rule{{h.machine, "ip daddr " + servers + " " + cut[1]}}, "output")()
		}
		last("headset cut", how, servers, cut[0])
	}
}
