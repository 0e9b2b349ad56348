package register

import "slices"

// A copy may doubt a tag that it has taken without its value (reconfig/doubt.go). It answers queries
// with that tag, so that no read returns anything older and every write goes above it. But it doesn't
// vouch for it: no operation counts the copy among those that hold that tag, or any lower one.
//
// So unlike a copy that retracts (retract.go), it has said nothing that must expire before it can go back.

// SetDoubted replaces the list of the doubted versions. Only their names and tags matter.
func (r *Replica) SetDoubted(entries []Entry) { r.doubted = entries }

// AddDoubted adds to that list.
func (r *Replica) AddDoubted(entries []Entry) {
	for _, e := range entries {
		if !r.doubts(e.Name, e.Tag) {
			r.doubted = append(r.doubted, e)
		}
	}
}

func (r *Replica) doubts(name string, held Tag) bool {
	return slices.ContainsFunc(r.doubted, func(e Entry) bool { return e.Tag == held && e.Name == name })
}

// DoubtsAny reports whether one of these versions is doubted.
func (r *Replica) DoubtsAny(entries []Entry) bool {
	return len(r.doubted) > 0 && slices.ContainsFunc(entries, func(e Entry) bool { return r.doubts(e.Name, e.Tag) })
}

// heardDoubt records whether p vouches for what it holds.
func (p *peer) heardDoubt(m *Message) {
	switch {
	case m.Flags&Doubted != 0:
		p.doubts = p.doubts.Max(m.Held)
	case p.doubts.IsZero() || m.ConfigRange != p.configRange:
	case m.Kind == Query && m.Round == 0: // a repair claims to hold nothing
	case p.holds == p.doubts: // it has got the value, or has gone back. To believe too little is safe
		p.holds, p.has, p.willReport, p.doubts = m.Held, m.Held, Tag{}, Tag{}
	}
}

func (p *peer) vouches() bool { return p.doubts.IsZero() || p.holds != p.doubts }

// GoBack replaces a doubted version by v, which may be the zero Version. It reports
// false if the copy has another version by now, or has yet to sync that one.
func (r *Replica) GoBack(e Entry, v Version) bool {
	if now := r.Entry(e.Name); now.Tag != e.Tag || !now.Damaged || !r.doubts(e.Name, e.Tag) {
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
