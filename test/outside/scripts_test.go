package outside

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const sdk = "../../sdk/typescript"

// language is a client other than Go's. Its driver is in testdata.
type language struct {
	name    string
	wanted  *bool
	command func() ([]string, error) // builds the driver the first time
}

var languages = []language{
	{"typescript", scripted, sync.OnceValues(func() ([]string, error) {
		command := []string{"node", "testdata/driver.mjs"}
		if *builtSDK != "" {
			return command, nil
		}
		return command, build(sdk, "sh", "-c", "{ test -d node_modules || npm ci --ignore-scripts; } && npm run build")
	})},
	{"csharp", csharp, sync.OnceValues(func() ([]string, error) {
		driver := filepath.Join(builds, "Driver.exe")
		return []string{"mono", driver}, build(".", "mcs", "-out:"+driver, "-r:System.Numerics", "-r:System.Web.Extensions",
			"-recurse:../../sdk/csharp/Runtime/*.cs", "testdata/Driver.cs")
	})},
}

func build(dir string, args ...string) error {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, out)
	}
	return nil
}

// script is one TypeScript or C# client, in a process of its own. Answers are
// timed as they are read, so the record has them in the order that it saw them.
type script struct {
	*load
	language string
	process  *os.Process

	sending sync.Mutex
	in      *json.Encoder

	hearing  sync.Mutex
	waiting  map[int64]func(answer)
	watching map[string]*op // the next event of each name, as far as it is known
}

type answer struct {
	ID                          int64
	Value, Version, Code, Error string
}

// startScripts starts a client in each region, for each language that is wanted.
func (l *load) startScripts() (all []*script) {
	for _, lang := range languages {
		if *lang.wanted && !(l.rotates && lang.name == "csharp") { // that client is given its authority only once
			for i := range l.regions {
				all = append(all, l.startScript(lang, i))
			}
		}
	}
	return all
}

func (l *load) startScript(lang language, i int) *script {
	args, err := lang.command()
	if err != nil {
		l.t.Fatal(err)
	}
	cmd := exec.CommandContext(l.t.Context(), args[0], args[1:]...)
	cmd.Env = []string{"CLIENT=" + cmp.Or(*builtSDK, sdk) + "/dist/index.js", "SERVERS=" + strings.TrimPrefix(l.target, "file:"),
		"REGION=" + l.regions[i], fmt.Sprint("CACHE=", i%2<<20), "CA=" + l.ca, "TOKEN_FILE=" + l.tokenFile}
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	out, err2 := cmd.StdoutPipe()
	if err := errors.Join(err, err2, cmd.Start()); err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() { _ = cmd.Wait() }) // the test's end kills it
	s := &script{load: l, language: lang.name, process: cmd.Process, in: json.NewEncoder(in), waiting: map[int64]func(answer){}, watching: map[string]*op{}}
	answers := json.NewDecoder(out)
	if err := answers.Decode(new(answer)); err != nil {
		l.t.Fatalf("the %s client didn't connect: %v", lang.name, err)
	}
	go s.listen(answers)
	return s
}

func (s *script) listen(answers *json.Decoder) {
	for {
		var a answer
		if answers.Decode(&a) != nil {
			return
		}
		s.hearing.Lock()
		if hear := s.waiting[a.ID]; hear != nil {
			hear(a)
		}
		s.hearing.Unlock()
	}
}

// send has hear take the answers to a request, or nobody if it is nil.
func (s *script) send(id int64, request map[string]any, hear func(answer)) {
	s.hearing.Lock()
	s.waiting[id] = hear
	s.hearing.Unlock()
	s.sending.Lock()
	defer s.sending.Unlock()
	request["id"] = id
	_ = s.in.Encode(request) // if the process has gone, no answer comes
}

// ask sends a request, and returns a function that waits for its answer.
func (s *script) ask(id int64, request map[string]any) func() answer {
	answered := make(chan answer, 1)
	s.send(id, request, func(a answer) {
		delete(s.waiting, a.ID)
		answered <- a
	})
	return func() answer {
		select {
		case a := <-answered:
			return a
		case <-time.After(*waitLimit):
			return answer{Error: "none came"}
		}
	}
}

func (s *script) fill(o *op, a answer) {
	version, _ := hex.DecodeString(a.Version) // a bad one fails the check of versions
	o.end, o.version = s.now(), string(version)
	if a.Value != "" {
		o.value = decode(o.name, []byte(a.Value))
	}
}

func (s *script) call(ctx context.Context, o *op) error {
	deadline, _ := ctx.Deadline()
	request := map[string]any{"kind": o.kind, "name": o.name, "ms": max(1, time.Until(deadline).Milliseconds())}
	if o.driver = s.language; o.kind == put {
		request["value"] = string(encode(o.name, o.value))
	}
	done := make(chan error, 1)
	s.send(s.numbers.Add(1), request, func(a answer) {
		delete(s.waiting, a.ID)
		s.fill(o, a)
		var undocumented error
		switch code := outcome(a.Code); {
		case a.Error == "":
			o.outcome = ok
			if next := s.watching[o.name]; next != nil {
				o.watch, next.start = next.watch, max(next.start, o.start)
			}
		case code == refused, code == unknown && o.writes():
			o.outcome = code
		default:
			undocumented = errors.New(a.Error)
		}
		done <- undocumented
	})
	select {
	case err := <-done:
		return err
	case <-time.After(*waitLimit):
		return errors.New("none came")
	}
}

// watch records each event as a read that began with the client's last call on that name.
func (s *script) watch(ctx context.Context, name string, delivered func(op)) {
	id := s.numbers.Add(1)
	next := &op{name: name, kind: event, outcome: ok, start: s.now(), driver: s.language + " watch", watch: id}
	s.hearing.Lock()
	s.watching[name] = next
	s.hearing.Unlock()
	s.send(id, map[string]any{"kind": event, "name": name, "ms": 1}, func(a answer) {
		if a.Error != "" {
			s.t.Errorf("the %s watch of %s didn't ride out a fault: %s", s.language, name, a.Error)
			return
		}
		o := *next
		s.fill(&o, a)
		if began, written := s.issued.Load(o.value); written { // and later events are newer still
			o.start = max(o.start, began.(time.Duration))
			next.start = o.start
		}
		s.add(o)
		delivered(o)
	})
	<-ctx.Done()
	s.send(id, map[string]any{"kind": "unwatch", "ms": 1}, nil)
}
