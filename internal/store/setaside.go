package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// SetAside moves a closed server that may have forgotten something into the
// folder set-aside, so that the next Open makes a new server. A disk that was set
// aside earlier moves to set-aside.1, .2 and so on: it may hold the last copy of
// a shard. After a crash, either the server is still there, or Open finishes the move.
func SetAside(opts Options) error {
	if err := newStore(opts).setAside(); err != nil {
		return fmt.Errorf("setting aside data folder %s: %w", opts.Dir, err)
	}
	return nil
}

// SetAsideDisk is a former server that SetAside has kept. OpenRemains reads it.
type SetAsideDisk struct {
	Dir string
	ID  quorum.ServerID // zero if its identity file is damaged
}

// SetAsideDisks lists the former servers in a data folder. The store may be open.
func SetAsideDisks(opts Options) (disks []SetAsideDisk, err error) {
	f := newStore(opts).folder
	names, err := f.fs.List(f.dir)
	if err != nil {
		return nil, diskError(err)
	}
	slices.Sort(names)
	for _, name := range names {
		if !isSetAside(name) {
			continue
		}
		who, _, err := f.sub(name).identity()
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrVersion) {
			return nil, err
		}
		disks = append(disks, SetAsideDisk{f.path(name), who.id})
	}
	return disks, nil
}

// Discard deletes a disk that SetAsideDisks listed. The store may be open.
func Discard(opts Options, disk SetAsideDisk) error {
	return newStore(opts).fs.RemoveAll(disk.Dir)
}

func isSetAside(name string) bool {
	return name == setAsideDir || strings.HasPrefix(name, setAsideDir+".") && name != newSetAsideDir
}

func (f folder) setAside() error {
	lock, err := f.claim()
	if err != nil {
		return err
	}
	defer lock.Close()
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	if holdsServer(names) {
		// Making this folder is the commit point: from then on, finishSetAside goes forward.
		if err := f.sub(newSetAsideDir).make(); err != nil {
			return err
		}
	}
	return f.finishSetAside()
}

// finishSetAside completes a move that has begun, if one has.
func (f folder) finishSetAside() error {
	names, err := f.fs.List(f.dir)
	if err != nil || !slices.Contains(names, newSetAsideDir) {
		return err
	}
	var steps []func() error
	for _, name := range serverFiles {
		if slices.Contains(names, name) {
			steps = append(steps, f.renamer(name, f.fs.PathJoin(newSetAsideDir, name)))
		}
	}
	steps = append(steps, f.sub(newSetAsideDir).sync)
	for n := 1; slices.Contains(names, setAsideDir); n++ {
		if free := fmt.Sprint(setAsideDir, ".", n); !slices.Contains(names, free) {
			steps = append(steps, f.renamer(setAsideDir, free))
			break
		}
	}
	return inOrder(append(steps, f.sync, f.renamer(newSetAsideDir, setAsideDir), f.sync)...)
}
