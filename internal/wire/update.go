package wire

import (
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

func encodeConsensus(payload register.Payload) *peerpb.Consensus {
	c, ok := payload.(*update.Message)
	if !ok {
		return nil
	}
	return &peerpb.Consensus{
		Kind: uint32(c.Kind), Round: c.Round, Damaged: c.Damaged, Fenced: c.Fenced, LacksFar: c.LacksFar, TakesOffers: c.TakesOffers,
		Update: encodeUpdate(c.Update), TimeoutUs: uint32(max(c.Timeout, 0).Microseconds()), Status: uint32(c.Status), Verdict: uint32(c.Verdict),
		ReachUs: uint32(c.Reach.Microseconds()), Epoch: uint64(c.Epoch), Ballot: optionalTag(c.Ballot), Collected: c.Collected, Expired: c.Expired,
	}
}

func (d *decoder) consensus(p *peerpb.Consensus, value register.Value) register.Payload {
	if p == nil {
		return nil
	}
	d.require(p.Status <= uint32(update.Void) && p.Verdict <= uint32(update.Outgrown), "unknown outcome")
	return &update.Message{
		Kind: update.Kind(p.Kind), Round: p.Round, Damaged: p.Damaged, Fenced: p.Fenced, LacksFar: p.LacksFar, TakesOffers: p.TakesOffers,
		Update: d.update(p.Update, value), Timeout: min(time.Duration(p.TimeoutUs)*time.Microsecond, api.MaxTimeout),
		Status: register.Status(p.Status), Verdict: update.Verdict(p.Verdict),
		Reach: time.Duration(p.ReachUs) * time.Microsecond, Epoch: quorum.Epoch(p.Epoch), Ballot: d.tag(p.Ballot), Collected: p.Collected, Expired: p.Expired,
	}
}

func encodeUpdate(u *update.Update) *peerpb.Update {
	if u == nil {
		return nil
	}
	return &peerpb.Update{
		Id: optionalTag(u.ID), Action: uint32(u.SentAction()), Condition: uint32(u.Condition), Version: optionalTag(u.Version),
		Delta: u.Delta, TtlUs: uint64(u.TTL.Microseconds()), KeepExpiry: u.KeepExpiry, ExpiresBy: u.ExpiresBy,
		Object: []byte(u.Object), From: u.From, Until: u.Until,
		Lowest: u.Lowest, Highest: u.Highest, After: optionalTag(u.After), Meets: uint32(u.Meets), Config: u.Config, Retry: u.Retry,
		Min: u.Bounds.Min, Max: u.Bounds.Max,
	}
}

func (d *decoder) update(p *peerpb.Update, value register.Value) *update.Update {
	if p == nil {
		return nil
	}
	u := &update.Update{
		ID: d.tag(p.Id), Condition: update.Condition(p.Condition), Version: d.tag(p.Version),
		Value: value, Delta: p.Delta, TTL: time.Duration(p.TtlUs) * time.Microsecond, KeepExpiry: p.KeepExpiry, ExpiresBy: p.ExpiresBy,
		Object: d.name(p.Object), From: p.From, Until: p.Until,
		Lowest: p.Lowest, Highest: p.Highest, After: d.tag(p.After), Meets: int(p.Meets), Config: p.Config, Retry: p.Retry,
	}
	u.TakeAction(update.Action(p.Action), p.Min, p.Max)
	d.require(u.Valid(), "bad update")
	return u
}

func optionalTag(t register.Tag) []byte {
	if t.IsZero() {
		return nil
	}
	return t.Append(nil)
}
