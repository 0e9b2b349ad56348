package store

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const futexWait, futexWake = 128, 129 // within one process

func (b *bell) ring() {
	if b.rung.Wake(); b.asleep.Swap(0) == 1 {
		syscall.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.asleep)), futexWake, 1)
	}
}

// await returns once the bell is rung, or after d at the latest. It sleeps on its own thread,
// as Go's timers and channels would wake several others, and be up to a millisecond late.
func (b *bell) await(d time.Duration) {
	if b.asleep.Store(1); d > 0 && !b.isRung() {
		limit := unix.NsecToTimespec(int64(d))
		sleepOn(&b.asleep, &limit)
	}
	b.asleep.Store(0)
}

// sleepOn is as blocking, for a word that is 1.
//
//go:nosplit
//go:norace
func sleepOn(word *atomic.Uint32, limit *unix.Timespec) {
	entersyscallblock()
	syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, 1, uintptr(unsafe.Pointer(limit)), 0, 0)
	exitsyscall()
}
