package register

import "slices"

// A tag that a copy has taken without its value may be tentative (reconfig/tentative.go). The copy answers queries
// with that tag, so that no read returns anything older and every write goes above it. But it doesn't
// vouch for it: no operation counts the copy among those that hold that tag, or any lower one.
//
// So unlike a copy that retracts (retract.go), it has said nothing that must expire before it can go back.

// SetTentative replaces the list of the tentative versions. Only their names and tags matter.
func (r *Replica) SetTentative(entries []Entry) { r.tentative = entries }

// AddTentative adds to that list.
func (r *Replica) AddTentative(entries []Entry) {
	for _, e := range entries {
		if !r.isTentative(e.Name, e.Tag) {
			r.tentative = append(r.tentative, e)
		}
	}
}

func (r *Replica) isTentative(name string, held Tag) bool {
	return slices.ContainsFunc(r.tentative, func(e Entry) bool { return e.Tag == held && e.Name == name })
}

// AnyTentative reports whether one of these versions is tentative.
func (r *Replica) AnyTentative(entries []Entry) bool {
	return len(r.tentative) > 0 && slices.ContainsFunc(entries, func(e Entry) bool { return r.isTentative(e.Name, e.Tag) })
}

// heardTentative records whether p vouches for what it holds.
func (p *peer) heardTentative(m *Message) {
	switch {
	case m.Flags&Tentative != 0:
		p.tentative = p.tentative.Max(m.Held)
	case p.tentative.IsZero() || m.ConfigRange != p.configRange:
	case m.Kind == Query && m.Round == 0: // a repair claims to hold nothing
	case p.holds == p.tentative: // it has got the value, or has gone back. To believe too little is safe
		p.holds, p.has, p.willReport, p.tentative = m.Held, m.Held, Tag{}, Tag{}
	}
}

func (p *peer) vouches() bool { return p.tentative.IsZero() || p.holds != p.tentative }

// GoBack replaces a tentative version by v, which may be the zero Version. It reports
// false if the copy has another version by now, or has yet to sync that one.
func (r *Replica) GoBack(e Entry, v Version) bool {
	if now := r.Entry(e.Name); now.Tag != e.Tag || !now.Damaged || !r.isTentative(e.Name, e.Tag) {
		return false
	}
	o := r.activate(e.Name)
	if o.held != o.latest {
		return false
	}
	o.freeValues()
	o.held = v.Tag
	r.replace(e.Name, v)
	return true
}
