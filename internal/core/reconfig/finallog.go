package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// maxLogResends bounds how often a leaver sends its log again, to all members together.
const maxLogResends = 12

// finalLog is a removed member's vote log on its way to the members, for the sake of writes that they may have to retry.
type finalLog struct {
	*local
	repeater *repeater

	delivery delivery
}

type delivery struct {
	owed    uint64 // the copy's last configuration, if it was muted when it left that
	outBy   uint64 // the configuration in which it heard that it had left
	syncing bool
	message *HandOnLog
	resends int
}

func (fl *finalLog) isSyncing() bool { return fl.delivery.syncing }
func (fl *finalLog) forget()         { fl.delivery = delivery{} }

// leave is for a copy that has just learnt that lastConfig was its last.
func (fl *finalLog) leave(lastConfig uint64) {
	if fl.delivery = (delivery{outBy: fl.record.View.Current.Number}); fl.votes() {
		fl.handOn(lastConfig)
	} else if fl.record.Since != 0 {
		fl.delivery.owed = lastConfig
	}
}

// handOnIfOwed is for a copy that has been woken. After a slow restart it may have lost its seat, and still have its log.
func (fl *finalLog) handOnIfOwed() {
	if fl.delivery.owed != 0 && fl.votes() && !fl.record.View.Has(fl.self) {
		fl.handOn(fl.delivery.owed)
	}
}

// handOn waits for the sync, after which no restart can add to the log.
func (fl *finalLog) handOn(lastConfig uint64) {
	invariant.Check(fl.votes() && !fl.record.View.Has(fl.self), "a log is final only once its copy has left")
	replica := fl.copy
	fl.delivery.syncing = true
	fl.host.AfterSync(func() {
		if fl.copy != replica {
			return
		}
		m := &HandOnLog{Log: replica.Log.Final(lastConfig), Seen: replica.Log.Seen()}
		fl.delivery = delivery{message: m, outBy: fl.delivery.outBy}
		for id := range fl.record.View.Others(fl.self) {
			fl.host.Tell(id, m)
		}
		if fl.repeater.isDue() && !fl.record.View.Has(fl.self) { // which has held its question back
			fl.parent.advance()
		}
	})
}

// resend is for a member that awaits the log of the given configuration. It reports whether the member will answer again.
//
// A copy that slept may have stayed a member for longer than it knows. It has done nothing since, and
// can't have joined again without hearing that it had left. So its log serves for any of the configurations that it missed.
func (fl *finalLog) resend(to quorum.ServerID, config uint64) bool {
	b := &fl.delivery
	if b.message == nil || b.resends == maxLogResends || config < b.message.Log.Config || config >= b.outBy {
		return false
	}
	b.resends++
	m, log := *b.message, *b.message.Log
	m.Log, log.Config = &log, config
	fl.host.Tell(to, &m)
	fl.host.Tell(to, &CheckView{})
	return true
}
