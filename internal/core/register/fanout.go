package register

import "github.com/theseus-mem/theseus/internal/core/quorum"

// A value crosses to each region once. With five copies a region has two members,
// so the sender picks one of them as its gateway, and the gateway forwards the
// value to the other.
//
// None of this bears on safety: a quorum counts only what members say that they
// hold. If a gateway fails, its neighbour gets the value from its next read, from
// an operation's retry, or by anti-entropy.

// viaGateway reports whether member id need not be sent tag, because another
// member of its region will forward it. If so, the next value that this copy pushes
// to that gateway asks for that.
func (r *Replica) viaGateway(o *object, id quorum.ServerID, tag Tag) bool {
	// Three copies seldom share a region, and looking would cost every write. In a
	// joint view the gateway might leave before it has forwarded anything.
	if len(r.view.Current.Members) <= 3 || r.view.Joint() || !o.peer(id).has.Less(tag) {
		return false
	}
	region := r.host.Peer(id).Region
	if region == "" || region == r.host.Peer(r.self).Region {
		return false
	}
	for _, other := range r.view.Current.Members {
		if other == id {
			break // the first suitable member is the gateway
		}
		if p := r.host.Peer(other); p.Region == region && !p.Suspect && !p.Unfit() && o.peer(other).has.Less(tag) {
			o.peer(other).flags |= Forward
			o.peer(id).has, o.peer(id).sentAt = tag, 0 // a retry need not wait for a value that we never sent
			return true
		}
	}
	return false
}

// forward takes on sending a version, which is about to be kept, to the other
// members in this region.
func (r *Replica) forward(o *object) {
	region := r.host.Peer(r.self).Region
	for id := range r.view.Others(r.self) {
		if r.host.Peer(id).Region == region {
			o.peer(id).spread = true
		}
	}
}

// pushToAll sends the latest value to every member. Those that op relies on get it directly.
func (r *Replica) pushToAll(op *operation) {
	o := op.object
	var buf [8]quorum.ServerID
	direct := buf[:0]
	for id := range r.view.Others(r.self) {
		if op.asked.Has(id) || !r.viaGateway(o, id, o.latest) {
			direct = append(direct, id)
		}
	}
	for _, id := range direct {
		r.push(o, o.peer(id), WantHolds)
	}
}
