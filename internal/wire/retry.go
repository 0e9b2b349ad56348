package wire

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/votelog"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

// encodeRetry adds to c.register the fields that let a write be retried.
func (c *Codec) encodeRetry(m *register.Message) {
	c.register.Cutoff = m.Cutoff
	for _, tag := range m.Confirmed {
		c.register.Confirmed = append(c.register.Confirmed, c.tag(tag))
	}
	if p := m.TagProposal; p != nil {
		c.proposal = peerpb.Proposal{Until: p.Until, Valid: p.Valid}
		if m.Kind != register.Offer {
			c.proposal.Tag = c.tag(p.Tag)
		}
		c.register.Proposal = &c.proposal
	}
	if m.Inquiry != nil {
		c.register.Inquiry = c.encodeAttempt(*m.Inquiry)
	}
	if r := m.Report; r != nil {
		c.register.Report = &peerpb.Report{Complete: r.Complete, Stored: c.tag(r.Stored), Voted: encodeProposal(r.Voted)}
		for _, d := range r.Departed {
			c.register.Report.Departed = append(c.register.Report.Departed, &peerpb.Departure{Id: uint64(d.ID), Config: d.Config, HandedOn: d.HandedOn})
		}
	}
}

func (c *Codec) encodeAttempt(a register.Attempt) *peerpb.Attempt {
	c.attempt = peerpb.Attempt{Boot: a.ID.Boot, Seq: a.ID.Seq, Born: a.Born, From: a.From, Until: a.Until, Prior: c.tag(a.Prior), TtlUs: uint64(a.TTL.Microseconds()), ExpiresBy: a.ExpiresBy}
	c.attempt.AfterBoot, c.attempt.AfterSeq, c.attempt.Followed = a.After.Boot, a.After.Seq, a.Followed
	return &c.attempt
}

// retry is the inverse of encodeRetry.
func (d *decoder) retry(p *peerpb.Register, m *register.Message) {
	m.Cutoff = p.Cutoff
	for _, tag := range p.Confirmed {
		m.Confirmed = append(m.Confirmed, d.tag(tag))
	}
	d.require(p.Proposal != nil || m.Kind != register.Offer, "an offer has no proposal")
	if p.Proposal != nil {
		m.TagProposal = new(d.proposal(p.Proposal))
		if m.Kind == register.Offer {
			m.TagProposal.Tag = m.Tag
		}
	}
	if p.Inquiry != nil {
		m.Inquiry = new(d.attempt(p.Inquiry))
	}
	if r := p.Report; r != nil {
		m.Report = &votelog.Report{Complete: r.Complete, Voted: d.proposal(r.Voted), Stored: d.tag(r.Stored)}
		for _, d := range r.Departed {
			m.Report.Departed = append(m.Report.Departed, votelog.Departure{ID: quorum.ServerID(d.Id), Config: d.Config, HandedOn: d.HandedOn})
		}
	}
}

func (d *decoder) proposal(p *peerpb.Proposal) votelog.Proposal {
	return votelog.Proposal{Tag: d.tag(p.GetTag()), Until: p.GetUntil(), Valid: p.GetValid()}
}

func (d *decoder) attempt(p *peerpb.Attempt) register.Attempt {
	return register.Attempt{
		ID:   tags.WriteID{Boot: p.GetBoot(), Seq: p.GetSeq()},
		Born: p.GetBorn(), From: p.GetFrom(), Until: p.GetUntil(), Prior: d.tag(p.GetPrior()), TTL: time.Duration(p.GetTtlUs()) * time.Microsecond,
		ExpiresBy: p.GetExpiresBy(), After: tags.WriteID{Boot: p.GetAfterBoot(), Seq: p.GetAfterSeq()}, Followed: p.GetFollowed(),
	}
}

func encodeProposal(p votelog.Proposal) *peerpb.Proposal {
	return &peerpb.Proposal{Tag: p.Tag.Append(nil), Until: p.Until, Valid: p.Valid}
}

func encodeFinalLog(l *votelog.Final) *peerpb.FinalLog {
	if l == nil {
		return nil
	}
	p := &peerpb.FinalLog{Config: l.Config, Forgotten: l.Forgotten}
	for _, a := range l.Awaited {
		p.Awaited = append(p.Awaited, &peerpb.FinalLog_Awaited{Id: uint64(a.ID), Config: a.Config, Seen: a.Seen})
	}
	for _, e := range l.Entries {
		if e.Stored {
			p.Stored = append(p.Stored, e.Tag.Append(nil))
		} else {
			p.Votes = append(p.Votes, encodeProposal(e.Proposal))
		}
	}
	return p
}

func (d *decoder) finalLog(p *peerpb.FinalLog) *votelog.Final {
	if p == nil {
		return nil
	}
	l := &votelog.Final{Config: p.Config, Forgotten: p.Forgotten}
	for _, a := range p.Awaited {
		l.Awaited = append(l.Awaited, votelog.Awaited{Departure: votelog.Departure{ID: quorum.ServerID(a.Id), Config: a.Config}, Seen: a.Seen})
	}
	for _, vote := range p.Votes {
		l.Entries = append(l.Entries, votelog.Entry{Proposal: d.proposal(vote)})
	}
	for _, tag := range p.Stored {
		l.Entries = append(l.Entries, votelog.Entry{Proposal: votelog.Proposal{Tag: d.tag(tag)}, Stored: true})
	}
	return l
}
