// Package names is a map from names that the garbage collector needn't look into.
//
// A server knows of every object that it holds, and nearly all are at rest. In
// ordinary maps they were most of the collector's work, which is what a slow
// request on two cores usually waits for (journal/collector.md).
package names

import (
	"hash/maphash"
	"iter"
)

// Table maps names to values, which should hold no pointers. The zero Table is empty.
type Table[V any] struct {
	rows  map[uint64]row[V] // by the hash of the name
	text  []byte            // the names, end to end
	dead  int               // bytes of text that no row uses
	spill map[string]V      // names whose hash another had taken
}

type row[V any] struct {
	from, to int
	value    V
}

// hash has a secret seed, so nobody can choose names that collide. It decides
// nothing but the order of All.
var hash = func() func(string) uint64 {
	seed := maphash.MakeSeed()
	return func(name string) uint64 { return maphash.String(seed, name) }
}()

func (t *Table[V]) name(r row[V]) []byte { return t.text[r.from:r.to] }

// Len counts the names.
func (t *Table[V]) Len() int { return len(t.rows) + len(t.spill) }

// Get returns the zero value for a name that is absent.
func (t *Table[V]) Get(name string) V {
	if r, ok := t.rows[hash(name)]; ok && string(t.name(r)) == name {
		return r.value
	}
	return t.spill[name]
}

// Swap sets a name's value, and returns what Get would have.
func (t *Table[V]) Swap(name string, value V) (old V) {
	h := hash(name)
	r, taken := t.rows[h]
	if _, spilt := t.spill[name]; spilt || taken && string(t.name(r)) != name {
		if t.spill == nil {
			t.spill = map[string]V{}
		}
		old, t.spill[name] = t.spill[name], value
		return old
	}
	if t.rows == nil {
		t.rows = map[uint64]row[V]{}
	}
	if !taken {
		r.from, t.text = len(t.text), append(t.text, name...)
		r.to = len(t.text)
	}
	old, r.value = r.value, value
	t.rows[h] = r
	return old
}

// Delete removes a name, and returns what Get would have.
func (t *Table[V]) Delete(name string) (old V) {
	h := hash(name)
	r, ok := t.rows[h]
	if !ok || string(t.name(r)) != name {
		old = t.spill[name]
		delete(t.spill, name)
		return old
	}
	delete(t.rows, h)
	if t.dead += len(name); t.dead > len(t.text)/2 {
		t.compact()
	}
	return r.value
}

func (t *Table[V]) compact() {
	text := make([]byte, 0, len(t.text)-t.dead)
	for h, r := range t.rows {
		from := len(text)
		text = append(text, t.name(r)...)
		t.rows[h] = row[V]{from, len(text), r.value}
	}
	t.text, t.dead = text, 0
}

// All lends each name, in no order. Like a map, the table may change between two names. A name that
// stays is then still given once, with its value of that moment.
func (t *Table[V]) All() iter.Seq2[[]byte, V] {
	return func(yield func([]byte, V) bool) {
		for _, r := range t.rows {
			if !yield(t.name(r), r.value) {
				return
			}
		}
		for name, value := range t.spill {
			if !yield([]byte(name), value) {
				return
			}
		}
	}
}
