package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// What a data folder holds. A name that ends in .new marks a step that a crash
// may have cut short.
const (
	lockFile        = "theseus.lock"
	identityFile    = "theseus.id"
	newIdentityFile = "theseus.id.new" // the server never ran, so it can be made again
	engineDir       = "theseus.db"
	setAsideDir     = "set-aside"
	newSetAsideDir  = "set-aside.new" // the server is being moved in here
)

// serverFiles are the names that make up one server.
var serverFiles = []string{identityFile, newIdentityFile, engineDir}

// SetAside moves a closed, untrusted server into dir/set-aside, in place of any
// earlier one, so that the next Open makes a new server. After a crash, either
// the server is still there, or Open finishes the move.
func SetAside(dir string) error {
	if err := (folder{vfs.Default, dir}).setAside(); err != nil {
		return fmt.Errorf("setting aside data folder %s: %w", dir, err)
	}
	return nil
}

// DiscardSetAside deletes what SetAside kept, if anything. The store may be open.
func DiscardSetAside(dir string) error {
	return vfs.Default.RemoveAll(folder{vfs.Default, dir}.path(setAsideDir))
}

type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(names ...string) string {
	return f.fs.PathJoin(append([]string{f.dir}, names...)...)
}

// claim locks the folder, unless it holds files and none of them is ours.
func (f folder) claim() (io.Closer, error) {
	if f.dir == "" {
		return nil, because(ErrForeign, "no folder was named")
	}
	if info, err := f.fs.Stat(f.dir); err == nil && !info.IsDir() {
		return nil, because(ErrForeign, "it is a file")
	}
	if err := f.make(); err != nil {
		return nil, diskError(err)
	}
	names, err := f.fs.List(f.dir)
	if err != nil {
		return nil, diskError(err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || name == setAsideDir })
	if len(names) > 0 && !slices.Contains(names, lockFile) && !slices.Contains(names, newSetAsideDir) && !holdsServer(names) {
		return nil, because(ErrForeign, "it holds other files, such as %q", slices.Min(names))
	}
	lock, err := f.fs.Lock(f.path(lockFile))
	var opening *fs.PathError
	switch {
	case errors.As(err, &opening):
		return nil, diskError(err)
	case err != nil:
		return nil, ErrTaken
	}
	return lock, nil
}

func holdsServer(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(serverFiles, name) })
}

// make creates the folder and any missing parent, durably.
func (f folder) make() error {
	if _, err := f.fs.Stat(f.dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := folder{f.fs, f.fs.PathDir(f.dir)}
	if parent.dir != f.dir {
		if err := parent.make(); err != nil {
			return err
		}
	}
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	return parent.sync()
}

func (f folder) sync() error {
	dir, err := f.fs.OpenDir(f.dir)
	if err != nil {
		return err
	}
	return cmp.Or(dir.Sync(), dir.Close())
}

// identity reads which server the folder holds, if it holds one.
func (f folder) identity() (who identity, found bool, err error) {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return who, false, diskError(err)
	}
	if !slices.Contains(names, identityFile) {
		if slices.Contains(names, engineDir) && !slices.Contains(names, newIdentityFile) {
			return who, false, because(ErrDamaged, "%s is missing", identityFile)
		}
		return who, false, nil
	}
	file, err := f.fs.Open(f.path(identityFile))
	if err != nil {
		return who, false, diskError(err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 64<<10))
	if err != nil {
		return who, false, diskError(err)
	}
	who, err = parseIdentity(text)
	return who, true, err
}

// beginServer clears away any half-made server and starts on another.
func (f folder) beginServer(who identity) error {
	if err := f.fs.RemoveAll(f.path(engineDir)); err != nil {
		return err
	}
	if err := f.sync(); err != nil {
		return err
	}
	return f.draftIdentity(who)
}

func (f folder) draftIdentity(who identity) error {
	file, err := f.fs.Create(f.path(newIdentityFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(who.encode())
	return cmp.Or(err, file.Sync(), file.Close(), f.sync())
}

// commitIdentity is the moment at which a drafted identity takes effect.
func (f folder) commitIdentity() error {
	if err := f.sync(); err != nil {
		return err
	}
	return cmp.Or(f.fs.Rename(f.path(newIdentityFile), f.path(identityFile)), f.sync())
}

// relabel marks a disk of an older format as one of this release's.
func (f folder) relabel(who identity) error {
	who.format = diskFormat
	if err := f.draftIdentity(who); err != nil {
		return err
	}
	return f.commitIdentity()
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
		if err := (folder{f.fs, f.path(newSetAsideDir)}).make(); err != nil {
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
	for _, name := range serverFiles {
		if slices.Contains(names, name) {
			if err := f.fs.Rename(f.path(name), f.path(newSetAsideDir, name)); err != nil {
				return err
			}
		}
	}
	moved := folder{f.fs, f.path(newSetAsideDir)}
	if err := cmp.Or(moved.sync(), f.fs.RemoveAll(f.path(setAsideDir)), f.sync()); err != nil {
		return err
	}
	return cmp.Or(f.fs.Rename(moved.dir, f.path(setAsideDir)), f.sync())
}
