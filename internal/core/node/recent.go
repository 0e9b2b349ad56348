package node

import (
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// maxRecent bounds each half of a recent.
const maxRecent = 1 << 14

// recent remembers something about writes, for a tag range or two. It forgets the older half now and then.
type recent[V any] struct {
	newer, older map[tags.WriteID]V
	aging        bool // a timer is set
}

func (m *recent[V]) set(e *env, id tags.WriteID, v V) {
	if len(m.newer) >= maxRecent {
		m.newer, m.older = nil, m.newer
	}
	if m.newer == nil {
		m.newer = make(map[tags.WriteID]V, len(m.older))
	}
	if m.newer[id] = v; !m.aging {
		m.age(e)
	}
}

// age repeats until nothing is left.
func (m *recent[V]) age(e *env) {
	m.aging = true
	e.After(timing.MaxTagRange, func() {
		if m.newer, m.older, m.aging = nil, m.newer, false; m.older != nil {
			m.age(e)
		}
	})
}

func (m *recent[V]) get(id tags.WriteID) (v V, known bool) {
	if v, known = m.newer[id]; !known {
		v, known = m.older[id]
	}
	return v, known
}

func (m *recent[V]) forget(id tags.WriteID) {
	delete(m.newer, id)
	delete(m.older, id)
}
