package votefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

const (
	prefix        = "theseus-votes-"
	witnessPrefix = "theseus-witness-"
	// A vote file that no process has open is removed this long after another server first finds it so.
	keepFor = 30 * time.Second
)

// Open returns a server's file in dir, emptied, and the logs that the start named by
// previousBoot left in it, or nil. dir should be a tmpfs, and must never be restored from a snapshot.
func Open(dir string, id quorum.ServerID, previousBoot uint64) (*File, *node.VoteLogs, error) {
	kernel, err := kernelID()
	if err != nil {
		return nil, nil, err
	}
	memory, unmap, err := mapFile(filepath.Join(dir, prefix+id.String()), fileSize, func(file *os.File) error {
		removeAbandoned(dir)
		return allocate(file)
	})
	if err != nil {
		return nil, nil, err
	}
	f := &File{ring: (*ring)(memory), close: unmap}
	older := f.ring.format == unwitnessedFormat
	kept := f.ring.take(kernel, previousBoot)
	f.upgraded = older && kept != nil
	return f, kept, nil
}

// OpenWitness returns the witness of a data folder. Open's demands on dir hold here too. The
// name depends on the folder, so that a twin on the same machine can't take the original's witness.
func OpenWitness(dir string, id quorum.ServerID, dataDir string) (*Witness, error) {
	kernel, err := kernelID()
	if err != nil {
		return nil, err
	}
	if dataDir, err = filepath.Abs(dataDir); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s%v-%08x", witnessPrefix, id, crc32.ChecksumIEEE([]byte(dataDir)))
	size := int(unsafe.Sizeof(page{}))
	memory, unmap, err := mapFile(filepath.Join(dir, name), size, func(file *os.File) error {
		err := syscall.Fallocate(int(file.Fd()), 0, 0, int64(size))
		if errors.Is(err, syscall.ENOSPC) {
			removeOldestWitness(dir)
			err = syscall.Fallocate(int(file.Fd()), 0, 0, int64(size))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	w := &Witness{page: (*page)(memory)}
	w.page.adopt(kernel)
	votes := filepath.Join(dir, prefix+id.String())
	if ranUnwitnessed(votes) { // Open erases the evidence, so it must come later
		w.page.forget()
	}
	w.close = func(remove bool) {
		if unmap(remove); !remove {
			return
		}
		if file, err := lock(votes, 0); err == nil {
			discard(file, witnesses(dir))
			file.Close()
		}
	}
	return w, nil
}

// ranUnwitnessed reports whether a build that keeps no witness may have run since the last that does, as after a downgrade.
// Such a build leaves a vote file of its own format, or removes the file. This one never removes it beside a witness (see discard).
func ranUnwitnessed(votes string) bool {
	file, err := os.OpenFile(votes, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return true
	}
	defer file.Close()
	var wrote uint64
	return binary.Read(file, binary.NativeEndian, &wrote) == nil && wrote == unwitnessedFormat
}

// discard frees a file that the caller has locked. A vote file stays, empty, for as long as its server has a witness.
func discard(file *os.File, witnesses []string) {
	if isWitnessed(file.Name(), witnesses) && !ranUnwitnessed(file.Name()) {
		file.Truncate(0)
	} else {
		os.Remove(file.Name())
	}
}

func witnesses(dir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, witnessPrefix+"*"))
	return paths
}

// isWitnessed reports whether path is the vote file of a server that has one of these witnesses, which are sorted.
func isWitnessed(path string, witnesses []string) bool {
	id, isVotes := strings.CutPrefix(filepath.Base(path), prefix)
	own := filepath.Join(filepath.Dir(path), witnessPrefix+id+"-")
	i, _ := slices.BinarySearch(witnesses, own)
	return isVotes && i < len(witnesses) && strings.HasPrefix(witnesses[i], own)
}

// kernelID changes with every reboot.
func kernelID() (id [40]byte, err error) {
	b, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	copy(id[:], b)
	return id, err
}

// mapFile locks a file, has prepare give it its size, and maps it.
func mapFile(path string, size int, prepare func(*os.File) error) (_ unsafe.Pointer, unmap func(remove bool), err error) {
	file, err := lock(path, os.O_CREATE)
	for tries := 0; errors.Is(err, syscall.EWOULDBLOCK) && tries < 50; tries++ {
		time.Sleep(10 * time.Millisecond) // another server may be looking at it
		file, err = lock(path, os.O_CREATE)
	}
	if err != nil {
		return nil, nil, err
	}
	var memory []byte
	if err = prepare(file); err == nil {
		memory, err = syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
	if err != nil {
		discard(file, witnesses(filepath.Dir(path)))
		file.Close()
		return nil, nil, err
	}
	return unsafe.Pointer(&memory[0]), func(remove bool) {
		if syscall.Munmap(memory); remove {
			discard(file, witnesses(filepath.Dir(path)))
		}
		file.Close()
	}, nil
}

// lock opens a file that only this user can have written, and that no other process is using.
func lock(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, flag|os.O_RDWR|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var stat syscall.Stat_t
	if err = syscall.Fstat(int(file.Fd()), &stat); err == nil && (int(stat.Uid) != os.Geteuid() || stat.Mode&0o077 != 0 || stat.Nlink != 1) {
		err = errors.New(path + " is not this user's alone")
	}
	if err == nil {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// allocate takes all the file's space now, since a store into a hole of a full file system
// would kill the process. It leaves half of a small /dev/shm to other programs.
func allocate(file *os.File) error {
	var fs syscall.Statfs_t
	info, err := file.Stat()
	if err = errors.Join(err, syscall.Fstatfs(int(file.Fd()), &fs)); err != nil {
		return err
	}
	if info.Size() == 0 && fs.Bavail < fs.Blocks/2 && fs.Bavail*uint64(fs.Bsize) < 1<<30 {
		return errors.New("the file system is short of room")
	}
	return errors.Join(syscall.Fallocate(int(file.Fd()), 0, 0, int64(fileSize)), file.Chmod(0o600))
}

// removeAbandoned clears away the files of servers that were killed and never came back. A
// mapped file has no useful time, so the first to find one unused marks it, with the owner's execute bit.
func removeAbandoned(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, prefix+"*"))
	witnesses := witnesses(dir)
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || info.Size() == 0 && isWitnessed(path, witnesses) || info.Mode()&0o100 != 0 && time.Since(info.ModTime()) < keepFor {
			continue
		}
		file, err := lock(path, 0)
		if err != nil {
			continue
		}
		if info.Mode()&0o100 != 0 {
			discard(file, witnesses)
		} else if os.Chtimes(path, time.Time{}, time.Now()) == nil {
			file.Chmod(0o700)
		}
		file.Close()
	}
}

// removeOldestWitness is the last resort of a full file system. Of the witnesses that no process has open, it removes the one that was started first.
func removeOldestWitness(dir string) {
	paths := witnesses(dir)
	started := map[string]time.Time{}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			started[path] = info.ModTime()
		}
	}
	slices.SortFunc(paths, func(a, b string) int { return started[a].Compare(started[b]) })
	for _, path := range paths {
		if file, err := lock(path, 0); err == nil {
			os.Remove(path)
			file.Close()
			return
		}
	}
}
