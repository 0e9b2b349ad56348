package store

import (
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/wait"
)

// bell is a signal for which the writer can also wait briefly, without taking it.
type bell struct {
	rung   wait.Signal
	asleep atomic.Uint32 // 1 while a thread waits in the kernel
}

func newBell() *bell { return &bell{rung: wait.NewSignal()} }

func (b *bell) isRung() bool { return len(b.rung) > 0 }

func (b *bell) clear() {
	select {
	case <-b.rung:
	default:
	}
}
