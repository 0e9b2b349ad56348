package votefile

import (
	"sync"
	"sync/atomic"
)

// Witness is a disk's rollback.Witness. It has a file of its own, of one page, because losing it costs
// far more than losing the votes: other servers leave it alone, unless there is no room for their own.
type Witness struct {
	mu    sync.Mutex // Note is called by the store's writer
	page  *page      // nil once closed
	close func(remove bool)
}

// page is the layout of the file. It names two starts, so that a kill while a start is being recorded costs nothing.
type page struct {
	format         uint64
	kernel         [40]byte
	boot, nextBoot atomic.Uint64
	progress       atomic.Uint64
	vouches        atomic.Bool // the disk had all that it ever promised when it was at progress
}

const witnessFormat = 1

// adopt empties a page that this build didn't write on this kernel.
func (p *page) adopt(kernel [40]byte) {
	if p.format != witnessFormat || p.kernel != kernel {
		p.forget()
		p.format, p.kernel = witnessFormat, kernel
	}
}

func (p *page) forget() {
	p.vouches.Store(false)
	p.progress.Store(0)
}

// Saw implements rollback.Witness, as do the next two.
func (w *Witness) Saw(boot uint64) uint64 {
	if p := w.page; boot == p.boot.Load() || boot == p.nextBoot.Load() {
		return p.progress.Load()
	}
	return 0
}

func (w *Witness) Begin(previous, boot uint64, intact bool) {
	if !intact {
		w.page.forget()
	}
	w.page.boot.Store(previous)
	w.page.nextBoot.Store(boot)
}

func (w *Witness) Note(boot, progress uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.page != nil {
		w.page.boot.Store(boot)
		w.page.progress.Store(progress)
	}
}

// Vouch says that the disk has all that it ever promised. Matching the file isn't enough for
// that: an old disk matches it too, from its second start on. The methods from here on accept a nil Witness.
func (w *Witness) Vouch() {
	if w != nil {
		w.page.vouches.Store(true)
	}
}

// Vouches reports whether Vouch was called, and the disk has lost nothing since.
func (w *Witness) Vouches() bool { return w != nil && w.page.vouches.Load() }

// Close leaves the file for the next start, unless remove is set. Only Note may be called afterwards.
func (w *Witness) Close(remove bool) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.page = nil
	w.close(remove)
}
