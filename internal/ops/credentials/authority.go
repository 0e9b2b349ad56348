// Package credentials makes and rotates a cluster's credentials. It runs on an
// operator's machine: servers get only a part of what it writes, with which they
// can sign neither tokens nor certificates.
package credentials

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/theseus-mem/theseus/internal/ops/atomicfile"
	"github.com/theseus-mem/theseus/internal/textfile"
)

// What is in a credentials folder.
const (
	StateFile      = "authority.json" // secret, for the operator alone; the rest is made from it
	ServerDir      = "server"         // secret, for every server
	TokenKeyFile   = "token.key"      // secret, for whatever hands out tokens
	AdminTokenFile = "admin.token"    // secret, for administrators
	CAFile         = "ca.pem"         // public, for every client
)

// Step is a step of a key rotation. A server at one step can talk to a server at the
// next, so each server can load the new files in its own time, with no outage.
type Step string

// The steps, in order.
const (
	Trust  Step = "trust"  // new keys are accepted, and old ones used
	Switch Step = "switch" // new keys are used, and old ones accepted
	Retire Step = "retire" // old keys are refused; also the state between rotations
)

// Next is the step that follows s.
func (s Step) Next() Step { return map[Step]Step{Retire: Trust, Trust: Switch, Switch: Retire}[s] }

// Authority is the state of a credentials folder.
type Authority struct {
	dir string

	Revision    int64        `json:"revision"`
	Step        Step         `json:"step"`        // the last taken
	Hosts       []string     `json:"hosts"`       // more names for servers' certificates
	Generations []generation `json:"generations"` // the one in use first
}

// New makes a cluster's credentials. It never overwrites any.
func New(dir string, hosts []string) (*Authority, error) {
	if _, err := os.Stat(filepath.Join(dir, StateFile)); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("%s already holds credentials, and new ones would lock their cluster out", dir), err)
	}
	g, err := newGeneration()
	if err != nil {
		return nil, err
	}
	a := &Authority{dir: dir, Step: Retire, Generations: []generation{g}}
	return a, a.Renew(hosts)
}

// Open reads a folder that New made.
func Open(dir string) (*Authority, error) {
	a := &Authority{dir: dir}
	text, err := textfile.Read(a.Path(StateFile))
	if err != nil {
		return nil, fmt.Errorf("give the folder that 'theseus credentials new' made: %w", err)
	}
	err = json.Unmarshal(text, a)
	rotating := a.Step == Trust || a.Step == Switch
	if whole := (rotating && len(a.Generations) == 2) || (a.Step == Retire && len(a.Generations) == 1); err != nil || !whole {
		return nil, errors.Join(fmt.Errorf("%s is damaged", a.Path(StateFile)), err)
	}
	return a, nil
}

// Path is where one of the folder's files is.
func (a *Authority) Path(name string) string { return filepath.Join(a.dir, name) }

// Rotate takes a step, which must be the next. Every server must have taken in the one before.
func (a *Authority) Rotate(step Step) error {
	if step != a.Step.Next() {
		return fmt.Errorf("the next step is %s, not %s", a.Step.Next(), step)
	}
	switch a.Step = step; step {
	case Trust:
		g, err := newGeneration()
		if err != nil {
			return err
		}
		a.Generations = append(a.Generations, g)
	case Switch:
		slices.Reverse(a.Generations)
	case Retire:
		a.Generations = a.Generations[:1]
	}
	return a.Renew(nil)
}

// Renew writes every file afresh, with a new certificate for the servers and a
// new token for administrators. The old ones stay valid.
func (a *Authority) Renew(moreHosts []string) error {
	a.Revision++
	a.Hosts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Hosts, moreHosts))))
	files, err := a.render()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(a.Path(ServerDir), 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if err := atomicfile.Write(a.Path(f.name), f.text, f.mode); err != nil {
			return err
		}
	}
	return nil
}
