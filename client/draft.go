package client

import (
	"bytes"
	"context"
)

// draft has the names of a page that ListPage is putting together. Reads of other names may keep
// the page waiting, and meanwhile its client may show that these are gone. The record's mutex guards it.
type draft map[string]*drafted

// drafted is the latest that has been shown of a name.
type drafted struct {
	version Version
	absent  bool
	read    bool // by review
}

func (d draft) hear(name string, s state) {
	n := d[name]
	if n == nil || len(s.Version) > 0 && bytes.Compare(s.Version, n.version) < 0 {
		return
	}
	if n.absent = s.absent; len(s.Version) > 0 {
		n.version = bytes.Clone(s.Version)
	}
}

// sweep takes in the absences that a place's state or another listing has shown. One that isn't
// fresh may be from before the name was created, so review must read that name again.
func (d draft) sweep(lacks func(string) bool, fresh bool) {
	for name, n := range d {
		if lacks(name) {
			n.absent, n.read = true, n.read && fresh
		}
	}
}

func (d draft) lacks(name string) bool { return d[name] != nil && d[name].absent }

// review is the last step of a page that may wait. It settles which of the draft's names are left out.
// Each is read first, once: the answer to a delete may be so late that the name has existed since before the listing.
func (l *listing) review(ctx context.Context) error {
	for {
		doubts := l.closeDraft()
		if len(doubts) == 0 {
			return nil
		}
		if err := l.read(ctx, doubts); err != nil {
			return err
		}
	}
}

// closeDraft does nothing if there are names to read, which it returns.
func (l *listing) closeDraft() (doubts []doubt) {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	for name, n := range l.view.draft {
		if n.absent && !n.read {
			doubts, n.read = append(doubts, doubt{name: name}), true
		}
	}
	if len(doubts) > 0 {
		return doubts
	}
	for name, n := range l.view.draft {
		if n.absent {
			l.view.listed.remove(name)
		}
	}
	l.view.draft = nil
	return nil
}

// openDraft returns a draft that stops changing when its page is complete.
func (l *listing) openDraft() draft {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	if !l.client.opts.unordered {
		l.view.draft = draft{}
	}
	return l.view.draft
}
