package cluster

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/internal/wait"
)

// Command is a program to run in the background.
type Command struct {
	Args   []string // the program first
	Env    []string // added to ours
	Log    string   // receives its output
	CPUs   string   // as taskset -c
	Detach bool     // let it outlive this process
}

// Process is a started Command. Unless detached, it dies with this process on Linux.
type Process struct {
	os   *os.Process
	done chan struct{}
	code int

	tracing  sync.Once
	counters []*os.File // of system calls
}

var spawning sync.Mutex

// Start starts the program in a process group of its own, so that a Ctrl-C
// reaches only us and we decide how it ends.
func (c Command) Start() (*Process, error) {
	log, err := os.OpenFile(c.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	args := c.Args
	if c.CPUs != "" {
		args = slices.Concat([]string{"taskset", "-c", c.CPUs}, args)
	}
	if c.Detach {
		args = slices.Concat([]string{"sh", "-c", supervise, c.Log}, args)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(os.Environ(), c.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	if c.Detach {
		return startDetached(cmd, c.Log)
	}
	return startChild(cmd)
}

func startChild(cmd *exec.Cmd) (*Process, error) {
	cmd.SysProcAttr = childAttributes()
	p := &Process{done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that made it ends, so hold on to that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		spawning.Lock()
		err := cmd.Start()
		spawning.Unlock()
		p.os = cmd.Process
		if started <- err; err != nil {
			return
		}
		_ = cmd.Wait() // ProcessState says it all
		p.code = cmd.ProcessState.ExitCode()
		if status := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
			p.code = 128 + int(status.Signal())
		}
		close(p.done)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Only a parent learns an exit status, so a detached program gets a shell for
// a parent, which leaves its id and its status in files beside the log.
const supervise = `"$@" & echo $! >"$0.pid"; wait $!; echo $? >"$0.exit"`

func startDetached(cmd *exec.Cmd, log string) (*Process, error) {
	for _, stale := range []string{log + ".pid", log + ".exit"} {
		if err := os.Remove(stale); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	spawning.Lock()
	err := cmd.Start()
	spawning.Unlock()
	if err != nil {
		return nil, err
	}
	go cmd.Wait()
	pid, err := awaitNumber(log + ".pid")
	if err != nil {
		return nil, err
	}
	return follow(pid, log)
}

// follow watches a process that is not our child.
func follow(pid int, log string) (*Process, error) {
	found, err := os.FindProcess(pid)
	if err != nil {
		return nil, err
	}
	p := &Process{os: found, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		for found.Signal(syscall.Signal(0)) == nil {
			time.Sleep(20 * time.Millisecond)
		}
		code, err := awaitNumber(log + ".exit")
		if err != nil {
			code = -1 // the shell was killed too
		}
		p.code = code
	}()
	return p, nil
}

func awaitNumber(path string) (n int, err error) {
	for range 200 {
		if n, err = readNumber(path); err == nil {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

func readNumber(path string) (int, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// Pid is the process id.
func (p *Process) Pid() int { return p.os.Pid }

// Signal does nothing once the process has ended.
func (p *Process) Signal(signal syscall.Signal) {
	if p != nil {
		_ = p.os.Signal(signal)
	}
}

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running is false for a nil Process.
func (p *Process) Running() bool { return p != nil && !wait.Closed(p.done) }

// ExitCode waits for the end. It is 128 plus the signal, if one ended the process.
func (p *Process) ExitCode() int {
	<-p.done
	return p.code
}
