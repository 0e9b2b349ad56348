package sim

import "github.com/theseus-mem/theseus/internal/core/space"

// farFrom stands for the region that a home's servers find nearest.
func (w *world) farFrom(home string) string {
	switch {
	case w.mix.Regions == 1:
		return ""
	case home == "b":
		return "a"
	}
	return "b"
}

func (w *world) moveSpace(p *process, sp space.Space, home string) {
	p.run(func() {
		w.logf(p.machine, "is asked to move %v to %s", sp, home)
		p.node.MoveSpace(sp.Name, home, w.farFrom(home), callLimit, func(err error) { w.markIf(err == nil, "a home is moved") })
	})
}
