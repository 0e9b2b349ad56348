package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A disk may refuse to read a value, with an error that may pass. That is not damage: the host puts off
// every load of the value, as a slow disk would. So nothing that needs it goes ahead without it, be it a fill,
// a drain or a recovery. The copy asks the other members for their versions meanwhile.
//
// Invariant: the bytes on this disk are replaced only by the same version or a newer one, or given
// up because every majority has a member with an older one. The write has then not finished.

// maxRefetches bounds a shard's surveys. The host reports a value again for as long as it is unreadable.
const maxRefetches = 8

// ValueUnreadable says that the disk refuses to read a version's value. Only if that is lasting may the value be given up.
func (s *Shard) ValueUnreadable(name string, tag register.Tag, lasting bool) {
	if !s.Serves() || s.copy.Entry(name).Tag != tag || len(s.refetching) >= maxRefetches || slices.Contains(s.refetching, name) {
		return
	}
	era, view, found := s.viewState, s.record.View, false
	era.refetching = append(era.refetching, name)
	take := func(o Object) (older bool) {
		if o.Name != name || o.Version.Tag.Less(tag) {
			return true
		}
		if found = true; o.Version.Tag == tag {
			s.copy.MarkDamaged(name, tag) // only so that the pull, which keeps o next, writes it again
		}
		return false
	}
	enough := func(pulled quorum.Set) bool {
		return found || view.Current.MeetsEveryMajority(func(id quorum.ServerID) bool { return id != s.self && pulled.Has(id) })
	}
	s.Survey([]register.Entry{s.copy.Entry(name)}, enough, take, func(ok bool) {
		era.refetching = slices.DeleteFunc(era.refetching, func(other string) bool { return other == name })
		if ok && !found && lasting && !view.Joint() {
			s.copy.GiveUp(name, tag) // so that it is retracted
		}
	})
}
