package controller

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/atomicfile"
	"github.com/theseus-mem/theseus/internal/textfile"
)

// Hook is a Platform that is the path of an operator's program. No shell comes between.
type Hook string

// maxAnswer bounds what a hook may print.
const maxAnswer = 4096

// Locate runs "HOOK locate ID ADDRESS REGION".
func (h Hook) Locate(ctx context.Context, server client.Member) (string, error) {
	return h.run(ctx, "locate", server.ID, server.Address, server.Region)
}

// Destroyed runs "HOOK destroyed MACHINE". A program that succeeds and prints nothing has not said yes.
func (h Hook) Destroyed(ctx context.Context, machine string) (bool, error) {
	answer, err := h.run(ctx, "destroyed", machine)
	if err == nil && answer != "yes" && answer != "no" {
		err = fmt.Errorf("%s destroyed printed %.80q, and not yes or no", h, answer)
	}
	return err == nil && answer == "yes", err
}

func (h Hook) run(ctx context.Context, args ...string) (string, error) {
	var out, complaint head
	cmd := exec.CommandContext(ctx, string(h), args...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &out, &complaint, time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that a timeout ends the programs that it has started too
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if err := cmd.Run(); err != nil {
		return "", fmt.Errorf("%s %s: %w: %.300q", h, args[0], errors.Join(err, ctx.Err()), bytes.TrimSpace(complaint))
	}
	if len(out) > maxAnswer {
		return "", fmt.Errorf("%s %s printed more than %d bytes", h, args[0], maxAnswer)
	}
	return strings.TrimSpace(string(out)), nil
}

// head keeps just enough of what is written to show that it is too long.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	*h = append(*h, p[:min(len(p), maxAnswer+1-len(*h))]...)
	return len(p), nil
}

// File is a Store that is the path of a JSON file.
type File string

// Load implements Store. A file that doesn't exist yet has no machines.
func (f File) Load(context.Context) (machines Machines, err error) {
	text, err := textfile.Read(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.Save(context.Background(), Machines{}) // to fail now if it can't be written
	}
	if err == nil {
		if err = json.Unmarshal(text, &machines); err != nil {
			err = fmt.Errorf("%s: %w", f, err)
		}
	}
	return machines, err
}

// Save implements Store.
func (f File) Save(_ context.Context, machines Machines) error {
	text, err := json.MarshalIndent(machines, "", "\t")
	if err != nil {
		return err
	}
	return atomicfile.Write(string(f), append(text, '\n'), 0o600)
}
