package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

// In some seeds a majority is lost at the height of a storm, and then again and again. An operator recovers
// during the next storm (operator.go), and every check goes on from what the heirs have (eras.go).

// FirstDisasterSeed begins a range in which every seed has disasters, for soaks and planted bugs.
const FirstDisasterSeed = 8_000_000_000

func hasDisasters(seed uint64) bool { return seed/1e9 == FirstDisasterSeed/1e9 }

// hasWorseDisasters chooses the second half of that range. Spaces have homes there, a survivor's disk
// may go back as the majority is lost, an heir's clock may be from before the loss, and the operator doesn't wait for survivors that are down.
func hasWorseDisasters(seed uint64) bool { return hasDisasters(seed) && seed%1e9 >= 5e8 }

type disasters struct {
	disastrous bool
	saved      []string   // names under "lost+found/" that some disk has synced
	sleepers   []*machine // that count as lost, and may yet return with their disks
	recovering *process   // where the operator's command is under way
	forcing    *process   // and is in the event that may force views

	recoveringSince time.Duration

	chosen rollback.Recoveries // those of the server at which views were last forced
}

// spoilsDisks names the faults after which a disk may lack what it had. Beside a lost majority, each would be a second loss.
var spoilsDisks = []string{"reboot beside a death", "backup or rollback", "backup or twin", "damaged values", "damaged record"}

func (w *world) keepDisksSound() {
	w.mix.DamageOnRead, w.mix.LoneDamage, w.mix.TargetedFault = 0, 0, 0
	for i, f := range faults {
		if slices.Contains(spoilsDisks, f.name) {
			w.mix.Faults[i] = 0
		}
	}
}

func (w *world) drawDisasters() {
	targeted := w.mix.TargetedFault
	w.keepDisksSound()
	w.mix.TargetedFault = targeted
	w.mix.Storm /= 2
	w.disastrous, w.mix.RivalInits, w.mix.SplitInits = true, false, false
	if len(w.mix.Spaces) > 0 && hasWorseDisasters(w.seed) && w.chance(500) {
		w.drawHomes()
	}
}

// weatherDisasters comes between the bootstrap and the last healing.
func (w *world) weatherDisasters() {
	w.runFor(5 * time.Second)
	w.createSpaces()
	w.runFor(5 * time.Second)
	w.weather()
	w.watchForLosses()
	for range oneOf(w.dice, 1, 2, 3) {
		w.loseMajority()
		if w.chance(700) {
			w.weather()
		}
		w.awaitRecovery()
		if w.chance(300) {
			w.wakeSleeper()
		}
		if w.chance(300) { // so that tombstones are collected
			w.healMajorities()
			w.healAll()
		}
		if w.chance(700) {
			w.weather()
		}
	}
	w.awaitRecovery()
}

// loseMajority takes most or all of some shard's members. New servers take their places.
func (w *world) loseMajority() {
	if !w.eraIsKnown() {
		w.awaitRecovery()
	}
	members := slices.Clone(oneOf(w.dice, w.chains[len(w.chains)-1], oneOf(w.dice, w.chains...)).installed.Members)
	w.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	if w.chance(800) {
		members = members[:len(members)/2+1]
	}
	if !w.rememberedWithout(members...) {
		return
	}
	w.logf(nil, "A MAJORITY IS LOST")
	var sleepers []*machine
	for _, m := range w.machines {
		if slices.Contains(members, m.id) {
			sound := m.disk.sound()
			w.remove(m, "is lost")
			w.survivesNoMore(m.id)
			if sound && w.chance(500) && !m.isAQuorum() {
				sleepers = append(sleepers, m)
			}
			w.after(w.spell(2*longest), func() { w.addServer(m.region) })
		}
	}
	if hasWorseDisasters(w.seed) && w.chance(300) {
		w.rewindSurvivor()
	}
	w.noteLosses()
	w.noteLostReplicas()
	if w.chance(600) {
		w.wakeSleeper()
	}
	w.sleepers = append(w.sleepers, sleepers...)
	for _, p := range w.running() {
		if w.chance(100) {
			w.swap(p)
		}
	}
}

// isAQuorum reports whether m is an only heir in some shard, by its own disk.
func (m *machine) isAQuorum() bool {
	return slices.ContainsFunc(m.disk.records, func(r reconfig.Record) bool { return r.View.Has(m.id) && len(r.View.Current.Members) == 1 })
}

// outlastSkew makes an outage longer than the clocks are apart. These clients have no connections and don't mark their retries, so only its date shows that an update is from before a recovery.
func (w *world) outlastSkew() {
	if w.mix.Walls == noClusterClock && !hasWorseDisasters(w.seed) {
		w.epoch += 2 * w.mix.Skew
	}
}

// takeSnapshots is called as each storm begins.
func (w *world) takeSnapshots() {
	for _, m := range w.machines {
		if m.disk.sound() && m.disk.clusterConfig.Started && (m.backup == nil || w.chance(500)) {
			m.backup = m.disk.clone()
		}
	}
}

// rewindSurvivor takes a disk back in a power cut, unknown to every ledger. It stays within its era: see journal/eras.md.
func (w *world) rewindSurvivor() {
	m := oneOf(w.dice, w.machines...)
	if m.backup == nil || !m.disk.sound() || !w.rememberedWithout(m.id) || !w.knowsEra(m.backup) {
		return
	}
	w.logf(m, "FAULT goes back in time")
	w.mark("a survivor's disk went back")
	w.cutPower(nil)
	for _, d := range w.disks[1:] {
		d.ledger = maps.Clone(d.ledger)
		delete(d.ledger, m.id)
	}
	w.rewind(m, m.backup)
}

// rememberedWithout reports whether another server, which is staying, knows of the cluster and its spaces.
func (w *world) rememberedWithout(ids ...quorum.ServerID) bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool {
		d := m.disk
		return !slices.Contains(ids, m.id) && !m.draining && d.unwound == nil && d.clusterConfig.Started && len(d.catalogue.Entries) == len(w.mix.Spaces)
	})
}

// wakeSleeper starts a server that has been given up. The conditions allow that only where it finds no quorum that knows no better.
func (w *world) wakeSleeper() {
	if len(w.sleepers) == 0 || !w.eraIsKnown() {
		return
	}
	i := w.IntN(len(w.sleepers))
	m := w.sleepers[i]
	w.mark("a lost server returns")
	w.sleepers, w.machines = slices.Delete(w.sleepers, i, i+1), append(w.machines, m)
	m.gone, m.disk.lost, m.disk.wipedAt = false, false, 0
	w.start(m)
}

// eraIsKnown reports whether every server of the cluster has synced every recovery.
func (w *world) eraIsKnown() bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.clusterConfig.Started && !w.knowsEra(m.disk) })
}

func (w *world) knowsEra(d *disk) bool {
	for s, t := range w.chains {
		if t.isOver(d.records[s].View) {
			return false
		}
	}
	return true
}

// lastWords is how long a lost server's packets may still arrive.
const lastWords = 500 * ms

// outlivesItsEra picks the packets that are lost so that no call ends in one era with an answer from another.
func (w *world) outlivesItsEra(k *packet) bool {
	if d := k.from.disk; w.disastrous && d.lost && w.now > d.wipedAt+lastWords {
		return true
	}
	return is[*node.Reply](k) && int(k.Shard) < len(w.chains) && uint64(k.Epoch)/2 < w.chains[k.Shard].recovered
}
