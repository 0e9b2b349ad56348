//go:build !production

package mesh

// SetFaults replaces the faults in force.
func (m *Mesh) SetFaults(f Faults) {
	m.network.SetFaults(f)
	m.eachLink(func(l *link) { l.conn.Stall(m.network.Cut(l.p.id)) })
}
