package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the first 768 MB of the heap. A server touches its objects
// at random, and with small pages nearly every touch misses the TLB, which is dearest in a virtual machine.
//
// Go has no setting for this. But advice belongs to addresses, and the heap reuses those that it has collected.
func preferHugePages() {
	var pieces [24][]byte
	for i := range pieces {
		pieces[i] = make([]byte, 32<<20)                // never touched, so it takes no memory
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // it is only advice
	}
	runtime.KeepAlive(&pieces)
	runtime.GC()
}
