package watch

import "slices"

// backlog is the latest change of each object that a slow watcher has yet to take.
type backlog struct {
	latest map[string]Entry
	order  []string // longest waiting first, so that a busy object can't starve another
}

func (b *backlog) add(e Entry) {
	if earlier, has := b.latest[e.Name]; has {
		e.Known = e.Known && earlier.Known
	} else if b.order = append(b.order, e.Name); b.latest == nil {
		b.latest = map[string]Entry{}
	}
	b.latest[e.Name] = e
}

// take removes the oldest changes that are wanted, until they come to so many bytes.
func (b *backlog) take(bytes int, wanted func(*Entry) bool) (taken []Entry) {
	b.order = slices.DeleteFunc(b.order, func(name string) bool {
		if bytes <= 0 {
			return false
		}
		if taken = append(taken, b.latest[name]); !wanted(&taken[len(taken)-1]) {
			taken = slices.Delete(taken, len(taken)-1, len(taken))
			return false
		}
		bytes -= taken[len(taken)-1].size()
		delete(b.latest, name)
		return true
	})
	if len(b.order) == 0 {
		*b = backlog{}
	}
	return taken
}
