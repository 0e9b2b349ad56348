package store

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// What a data folder holds. A name that ends in .new or .next marks a step that a crash
// may have cut short.
const (
	lockFile         = "theseus.lock"
	identityFile     = "theseus.id"
	newIdentityFile  = "theseus.id.new"  // the server never ran, so it can be made again
	nextIdentityFile = "theseus.id.next" // the same server, in a newer format
	storeDir         = "theseus.db"      // the log and the checkpoint
	setAsideDir      = "set-aside"
	newSetAsideDir   = "set-aside.new" // the server is being moved in here
)

// serverFiles are the names that make up one server.
var serverFiles = []string{identityFile, newIdentityFile, storeDir}

type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) sub(name string) folder { return folder{f.fs, f.path(name)} }

// inOrder runs steps until one fails. A step that follows an fsync relies on it,
// and must not run if the fsync failed.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (f folder) renamer(from, to string) func() error {
	return func() error { return f.fs.Rename(f.path(from), f.path(to)) }
}

func (f folder) path(names ...string) string {
	return f.fs.PathJoin(append([]string{f.dir}, names...)...)
}

// claim locks the folder. It refuses one that holds only other people's files.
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
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || isSetAside(name) })
	if len(names) > 0 && !slices.Contains(names, lockFile) && !slices.Contains(names, newSetAsideDir) && !holdsServer(names) {
		return nil, because(ErrForeign, "it holds other files, such as %q", slices.Min(names))
	}
	lock, err := f.fs.Lock(f.path(lockFile))
	// A lock that is held gives EAGAIN or EACCES, or no errno if this process holds it.
	var opening *fs.PathError
	var errno syscall.Errno
	switch {
	case errors.As(err, &opening), errors.As(err, &errno) && errno != syscall.EAGAIN && errno != syscall.EACCES:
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

// syncParents makes the folder's own name durable, since whoever made it may have been killed before
// that. A folder above that can't be opened or synced is not one in which a server has made anything.
func (f folder) syncParents() error {
	for dir := f.dir; f.fs.PathDir(dir) != dir; dir = f.fs.PathDir(dir) {
		err := folder{f.fs, f.fs.PathDir(dir)}.sync()
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// sync calls fsync on the folder itself, which makes the names of its files durable.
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
		if slices.Contains(names, storeDir) && !slices.Contains(names, newIdentityFile) {
			return who, false, because(ErrDamaged, "%s is missing", identityFile)
		}
		return who, false, nil
	}
	text, err := f.read(identityFile)
	if err != nil {
		return who, false, diskError(err)
	}
	who, err = parseIdentity(text)
	return who, true, err
}

// read returns the whole of a file.
func (f folder) read(name string) ([]byte, error) {
	file, err := f.fs.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	b, err := io.ReadAll(file)
	return b, ofOpenFile(err)
}

// beginServer clears away any half-made server and starts on another.
func (f folder) beginServer(who identity) error {
	removeStore := func() error { return f.fs.RemoveAll(f.path(storeDir)) }
	return inOrder(f.syncParents, removeStore, f.sync, func() error { return f.write(newIdentityFile, who.encode()) }, f.sub(storeDir).make)
}

// write makes a whole file, durably.
func (f folder) write(name string, b []byte) error {
	file, err := f.fs.Create(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(b)) // a vfs.File may change what it is given
	return cmp.Or(err, file.Sync(), file.Close(), f.sync())
}

// commitIdentity is the moment at which a drafted identity takes effect.
func (f folder) commitIdentity() error {
	return inOrder(f.sync, f.renamer(newIdentityFile, identityFile), f.sync)
}
