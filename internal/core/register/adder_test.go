package register_test

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// The scripts in horizon_test.go race real updates, whose package only an external test may import.
func init() {
	register.NewAdder = func(id quorum.ServerID, host register.Host, r *register.Replica) register.Adder {
		return adder{update.NewMember(id, steadyHost{host}, r)}
	}
}

type steadyHost struct{ register.Host }

func (steadyHost) SinceClockJump() time.Duration { return time.Hour }
func (steadyHost) TimeConfirmed() bool           { return true }

type adder struct{ *update.Member }

func (a adder) Add(name string, done func(register.Result)) {
	a.Update(name, &update.Update{Action: update.Add, Delta: 1}, time.Hour, func(r update.Result) { done(r.Result) })
}
