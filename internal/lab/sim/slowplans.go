package sim

// hasSlowPlans chooses the seeds in which a plan takes time, as it does off a real server's loop. In the others it takes none.
func hasSlowPlans(seed uint64) bool { return seed%13 == 4 }

// Compute does the work at its end, by when whatever it shares with the node has had time to change.
func (p *process) Compute(work, done func()) bool {
	w := p.w
	if w.planTakes == 0 {
		return false
	}
	took := w.planTakes
	if w.stormy {
		took = w.spell(4 * took)
	}
	w.after(took, func() {
		p.run(func() {
			work()
			p.node.Run(done)
		})
	})
	return true
}
