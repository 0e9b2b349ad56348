package register

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// inquiry is the first step of a retry. It finds out what became of the write's earlier
// attempts, as phase 1 of Paxos does. It is a query, sent to every member, with two additions.
// Each member promises durably to cast no more votes for those attempts, and it reports
// the votes that it has cast for them.
//
// A tag is stored only after a quorum has voted for it. So once the missing members are
// a minority, the latest proposal in the reports is the only one that can still matter:
//
//   - If there is none, nothing was stored or ever will be. The write takes a new tag.
//   - If it is known to be valid, the retry adopts its tag. Storing one value under one
//     tag twice is harmless.
//   - What is left is a guess that lies below a tag that some member holds. Either the
//     guess was too low and never stored, or a silent member accepted it before the
//     higher tag came. The two can't be told apart, and need not be. A read returns
//     a version only if a majority has seen it (see confirmed). So if a quorum, and all
//     but a minority, hold something higher and have not seen the guess stored, nobody
//     has read it and nobody will. The write takes a new tag.
type inquiry struct {
	voted      TagProposal // the latest in any report
	stored     Tag         // the highest in any report
	departures []Departure
	answered   quorum.Set // with any report
	// complete has the members whose reports were Complete, with what they held then.
	complete []holding
	// askedAgain has the members that were asked for a second report.
	askedAgain quorum.Set
	resends    int
}

// maxInquiryResends is how long an inquiry waits for missing members once it has a quorum.
const maxInquiryResends = 3

// holding is the highest tag that a member held when it reported.
type holding struct {
	id   quorum.ServerID
	held Tag
}

// Report is a member's answer to an inquiry.
type Report struct {
	Complete bool        // the member remembers all that it did for the write
	Voted    TagProposal // the latest that it voted for, if any
	Stored   Tag         // the write's highest tag that it knows to be stored somewhere, if any
	Departed []Departure // former members that may have had a part in the write
}

// inquire starts the inquiry, or starts it again in a new view.
func (r *Replica) inquire(op *operation) {
	w := op.write
	inq := &inquiry{}
	if w.inquiry != nil {
		inq.resends = w.inquiry.resends
	}
	w.state, w.inquiry = inquiring, inq
	r.startQuery(op)
	for _, id := range r.view.Members() {
		if id != r.self {
			r.relyOn(op, id)
			r.ask(op, id, 0)
		}
	}
	r.owner.RaiseCutoff(w.attempt.From, func() {
		// The promise may be durable already, and the operation is in the middle of an event.
		r.host.After(0, func() {
			if !op.ended && w.inquiry == inq {
				inq.add(r.self, op.object.held, r.reportOn(op.object, w.attempt))
				r.advance(op.object)
			}
		})
	})
}

// answerInquiry answers once the promise is on disk.
func (r *Replica) answerInquiry(from quorum.ServerID, m *Message) {
	r.owner.RaiseCutoff(m.Inquiry.From, func() {
		if !r.closed {
			o := r.activate(m.Name)
			r.answer(o, o.peer(from), m, Message{Report: r.reportOn(o, *m.Inquiry)})
			r.advance(o)
		}
	})
}

// reportOn makes this copy's report. A tag that the report calls unseen, and that is below
// what the copy holds, must stay unread here. A later read returns nothing that low anyway,
// but a read that is under way could still be sent the tag.
func (r *Replica) reportOn(o *object, a Attempt) *Report {
	for _, op := range o.open {
		if op.write == nil {
			op.barred = append(op.barred, bar{a.ID, o.held})
		} else if w := op.write; w.attempt.ID == a.ID && w.attempt.Until <= a.From {
			w.retried = true
		}
	}
	return r.log.recall(a)
}

func (inq *inquiry) add(id quorum.ServerID, held Tag, report *Report) {
	if inq.answered.Add(id); report == nil {
		return
	}
	if report.Voted.supersedes(inq.voted) {
		inq.voted = report.Voted
	}
	inq.stored = higher(inq.stored, report.Stored)
	for _, d := range report.Departed {
		inq.addDeparture(d)
	}
	if !report.Complete {
		return
	}
	if i := inq.index(id); i >= 0 {
		inq.complete[i].held = higher(inq.complete[i].held, held)
	} else {
		inq.complete = append(inq.complete, holding{id, held})
	}
}

func (inq *inquiry) index(id quorum.ServerID) int {
	return slices.IndexFunc(inq.complete, func(h holding) bool { return h.id == id })
}

// missing counts the servers that may have had a part in the write, and have not
// made a complete report while they held at least the given tag.
func (inq *inquiry) missing(view quorum.View, holding Tag) int {
	lost := inq.lost()
	count := len(lost)
	for _, id := range view.Members() {
		if i := inq.index(id); !lost.Has(id) && (i < 0 || inq.complete[i].held.Less(holding)) {
			count++
		}
	}
	return count
}

// passed reports whether too few servers are left to confirm a guess, and a quorum holds a higher
// tag. With three or five members the first implies the second, but not with four.
func (inq *inquiry) passed(view quorum.View, guess Tag, majority int) bool {
	return inq.missing(view, guess) < majority && view.Quorum(func(id quorum.ServerID) bool {
		i := inq.index(id)
		return i >= 0 && !inq.complete[i].held.Less(guess)
	})
}

// advanceInquiry decides the retry's tag as soon as the reports allow.
func (r *Replica) advanceInquiry(op *operation, settled Tag) {
	o, w := op.object, op.write
	inq := w.inquiry
	majority := majorityOf(r.view)
	voted, informed := inq.voted, inq.missing(r.view, Tag{}) < majority
	if prior := w.attempt.Prior; !informed && voted.Tag != prior {
		voted = TagProposal{Tag: prior}
	}
	// informed means that only a minority is missing, so the reports show every tag that a
	// quorum has voted for. The cases follow the list in the comment on inquiry.
	earlier := voted.Tag
	switch {
	case r.cutOff(w.attempt.Until):
		r.endExpired(op, r.horizon.Cutoff)
	case !op.queried:
	case earlier.IsZero() && !informed:
		r.endIfOverwritten(op, settled)
	case earlier.IsZero():
		r.proposeAbove(op, op.highest)
	case !w.attempt.covers(earlier):
		// A later attempt has overtaken this one, or the client has broken the rules for its times.
		r.endExpired(op, earlier.Time)
	case o.latest.IsZero() && r.underFloor(earlier):
		// The earlier tag may have been deleted, and the tombstone dropped since. To
		// store the value now could bring it back, and to leave it could lose it.
		r.endIfOverwritten(op, settled)
	case voted.Valid || inq.stored == earlier || !earlier.Less(op.highest):
		if r.missedByGC(o, earlier) {
			r.endIfOverwritten(op, settled)
		} else {
			r.proposeValid(op, earlier)
		}
	case informed && inq.passed(r.view, earlier, majority):
		r.proposeAbove(op, op.highest)
	case informed:
		r.overtake(op, earlier)
	default:
		r.endIfOverwritten(op, settled)
	}
	if !op.ended && w.state == inquiring && op.queried && inq.resends > maxInquiryResends {
		r.endExpired(op, 0) // the retrier may have heard from an earlier attempt meanwhile
	}
}

// overtake deals with members that could still store an earlier attempt's guess, because
// they hold less than it. It sends them a higher tag, and has them report again. A member
// that holds a higher tag never stores the guess, so the retry may then take a new tag.
func (r *Replica) overtake(op *operation, guess Tag) {
	o, inq := op.object, op.write.inquiry
	r.propagate(op, op.highest)
	for _, h := range inq.complete {
		switch {
		case !h.held.Less(guess):
		case h.id == r.self && guess.Less(o.held):
			inq.add(r.self, o.held, r.reportOn(o, op.write.attempt))
			if !inq.complete[inq.index(r.self)].held.Less(guess) {
				r.advanceInquiry(op, r.settled(o))
				return
			}
		case h.id != r.self && guess.Less(o.peer(h.id).holds) && inq.askedAgain.Add(h.id):
			r.ask(op, h.id, 0)
		}
	}
}

// endIfOverwritten is the last resort of an inquiry that too many members are missing
// from. It ends the write once a quorum holds a later one, which began too late for the
// query to find it, and which is above every tag of the earlier attempts. Either the write
// was stored and has been overwritten, or it counts as overwritten before anybody read it.
// Nobody can say which, so the result has no version.
func (r *Replica) endIfOverwritten(op *operation, settled Tag) {
	inq := op.write.inquiry
	awaited := func(id quorum.ServerID) bool { return id != nobody && !inq.answered.Has(id) && !r.suspect(id) }
	if inq.resends == 0 || inq.resends < maxInquiryResends && slices.ContainsFunc(append(inq.lost(), r.view.Members()...), awaited) {
		return // a report, or the log of a member that has left, may yet come
	}
	settled.RMW = 0 // a read-modify-write would have had to see this write's value
	// The query may have missed a tombstone under the floor, which is then no later write.
	// Neither is the base at the floor that an update makes up when it finds no record.
	if op.highest.Less(settled) && settled.Time >= op.write.attempt.From && settled.Time > r.horizon.Floor {
		r.end(op, Result{})
	}
}
