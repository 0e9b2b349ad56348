package client

import (
	"testing"
	"time"
)

// An answer can be overtaken between its turn and its pin, if its goroutine is slow. To hold it would make it later still.
func TestABarrierHoldsNoAnswerThatHasBeenOvertaken(t *testing.T) {
	var r record
	place := r.open(aPlace, "{p}/")
	defer place.close()
	place.raise(newBarrier([]placeEntry{{name: "{p}/score", version: Version{1}}}), time.Hour)
	r.noteCall("{p}/score", versionOnly(Version{3}, false), r.now())
	for version, waits := range map[byte]bool{2: false, 4: true} {
		if b := r.barrierTo(map[string]state{"{p}/score": versionOnly(Version{version}, false)}, 0); (b != nil) != waits {
			t.Errorf("after version 3 was shown, version %d waits: %t", version, !waits)
		}
	}
}
