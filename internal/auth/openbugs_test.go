package auth

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The next owner takes the lock as a Redis or HTTP caller does, without rewriting the object.
func TestOurClientsSwapIsDeniedAsSoonAsAnotherHasItsLock(t *testing.T) {
	bug := openbug.Expect(t, "former-owner-has-a-second")
	synctest.Test(t, func(t *testing.T) {
		p := newPitch()
		ada := owner(t, "ada", p)
		p.lockFor("ada")
		if err := call(ada, kick(p.objects[ball].Version, "first")).Err; err != nil {
			t.Fatal(err)
		}
		p.lockFor("bo")
		if err := call(ada, kick(p.objects[ball].Version, "late")).Err; !errors.Is(err, api.ErrDenied) {
			bug.Errorf("the former owner's swap ended with %v, and the object has %q", err, p.objects[ball].Value)
		}
	})
}
