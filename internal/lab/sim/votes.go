package sim

import (
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// voteFile is the machine's memory of its latest process's vote logs, as package votefile keeps it.
type voteFile struct {
	boot      uint64 // zero until the process has restored its copies
	forgotten uint64
	records   []shardRecord
}

type shardRecord struct {
	shard quorum.Shard
	votelog.Record
}

func (p *process) KeepLogRecord(s quorum.Shard, r votelog.Record) {
	if p.dead || p.w.mix.KeptVotes == 0 {
		return
	}
	f := &p.votes
	if f.records = append(f.records, shardRecord{s, r}); len(f.records) > p.w.mix.KeptVotes {
		f.forgotten, f.records = max(f.forgotten, f.records[0].Time), f.records[1:]
	}
}

// takeVotes returns what the last start on m's disk left in memory, unless the machine has rebooted.
func (w *world) takeVotes(m *machine) *node.VoteLogs {
	f := m.votes
	m.votes = voteFile{}
	if w.mix.KeptVotes == 0 || m.disk.lineage == nil || f.boot != m.disk.lineage.Running().Boot || w.chance(200) {
		return nil
	}
	w.markIf(len(f.records) > 0, "votes outlive their process")
	kept := &node.VoteLogs{Forgotten: f.forgotten, Records: map[quorum.Shard][]votelog.Record{}}
	for _, r := range f.records {
		kept.Records[r.shard] = append(kept.Records[r.shard], r.Record)
	}
	return kept
}
