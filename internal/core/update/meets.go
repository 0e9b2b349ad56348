package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A failure is answered with the value that caused it, and a change of expiry stores its value again. So a coordinator
// finds room for those values before it submits an update. It goes by its own copy, and only the sequencer knows their true sizes.
//
// Invariant: an update with a Meets is decided only on values that are about that large, or smaller.

// meetsSlack, and a quarter more, is how far values may have grown.
const meetsSlack = 8 << 10

// outgrownBy reports whether the values are too large for u. If so, the Result's tag has their bytes as its Time.
func (u *Update) outgrownBy(bytes int) (Result, bool) {
	if u.Meets == 0 || bytes <= u.Meets+u.Meets/4+meetsSlack || plant.Bug == "a sequencer decides on values that nobody has room for" {
		return Result{}, false
	}
	res := ended(register.Unavailable)
	res.Verdict, res.Version.Tag.Time = Outgrown, uint64(bytes)
	return res, true
}

// BytesRead adds up the sizes of the objects that the steps depend on, each once.
func BytesRead(steps []Step, size func(name string) int) (bytes int) {
	var read []string
	for _, step := range steps {
		if step.Reads() && !slices.Contains(read, step.Name) {
			read, bytes = append(read, step.Name), bytes+size(step.Name)
		}
	}
	return bytes
}
