package resp

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// maxQueued bounds the bytes of the commands between MULTI and EXEC, each argument with its overhead.
const maxQueued = 4 * api.MaxTransactionBytes

var errQueueTooLong = invalid("a transaction writes at most %d bytes, and its commands take at most %d", api.MaxTransactionBytes, maxQueued)

// multi is a connection's next transaction, from its first WATCH or MULTI on.
type multi struct {
	open    bool // MULTI has come
	refused bool // and after it a command that couldn't be queued
	parts   []part
	watched []api.Step
	unseen  error    // why some keys couldn't be watched
	keys    []string // all of them, once each
	charged int
}

func needsTransactions(name string) error {
	return invalid("%s is not supported in this database: SELECT a space that was made with --transactions", name)
}

func (s *session) endMulti() {
	s.watching.Give(s.multi.charged)
	s.multi = multi{}
}

// mayFinishMulti gives a connection that must end a moment to end its transaction first. Some clients
// connect again without a word, and would send the rest where nothing is watched or queued.
func (s *session) mayFinishMulti() bool {
	s.endBy = cmp.Or(s.endBy, time.Now().Add(s.frontend.multiGrace))
	return (s.multi.open || len(s.multi.keys) > 0 || s.multi.unseen != nil) && time.Now().Before(s.endBy)
}

// outlastsDeadline is for a read that was cut short. If that was for the memory of an idle transaction, only the transaction is given up.
func (s *session) outlastsDeadline() bool {
	if s.ending() {
		return s.mayFinishMulti()
	} else if !s.multi.open || len(s.in) > 0 {
		return false
	}
	s.endMulti()
	s.multi = multi{open: true, unseen: frontend.ErrBusy}
	return true
}

// concernsMulti reports whether a command is for answerInMulti.
func (s *session) concernsMulti(name string) bool {
	return s.multi.open || !s.onlyListens() && slices.Contains([]string{"MULTI", "EXEC", "DISCARD", "WATCH", "UNWATCH"}, name)
}

// answerInMulti is for a command that begins, ends or is part of a transaction. It lets go
// of s.writing while that runs, so that notifications don't wait for it.
func (s *session) answerInMulti(name string, args [][]byte) {
	c := &call{session: s, readAt: s.readAt, name: name, args: args, oldest: make(chan struct{})}
	close(c.oldest) // the pipeline is empty
	defer c.release()
	if name == "EXEC" { // whose caller may have gone, as in submit
		s.flush()
		s.pipeline.first.Store(c)
		defer s.pipeline.first.Store(nil)
	}
	s.writing.Unlock()
	reply := s.inMulti(c)
	if _, failed := reply.(error); failed && name == "EXEC" && s.frontend.sendsAway.Load() {
		s.lapse(nil)
	}
	s.writing.Lock()
	if s.reply(reply); name == "EXEC" { // or a pipeline of transactions would be answered only at its end
		s.flush()
	}
}

func (s *session) inMulti(c *call) any {
	m, name, args := &s.multi, c.name, c.args
	switch {
	case name == "DISCARD" && len(args) == 0 && m.open, name == "UNWATCH" && len(args) == 0 && !m.open:
		s.endMulti()
		return okay
	case name == "MULTI" && !m.open:
		// Clients send a whole transaction before they read a reply, so even a MULTI that is refused begins one.
		if m.open = true; len(args) > 0 {
			return s.refusePart(wrongArity(name))
		} else if err := s.mayTransact(name); err != nil {
			return s.refusePart(err)
		}
		return okay
	case name == "WATCH" && len(args) == 0, len(args) > 0 && slices.Contains([]string{"MULTI", "DISCARD", "UNWATCH"}, name):
		return s.refusePart(wrongArity(name))
	case name == "MULTI":
		return invalid("MULTI calls can not be nested")
	case name == "WATCH" && m.open:
		return invalid("WATCH inside MULTI is not allowed")
	case name == "WATCH":
		return s.watch(args)
	case !m.open:
		return invalid("%s without MULTI", name)
	case name == "EXEC":
		defer s.endMulti()
		if m.refused || len(args) > 0 {
			return s.execAbort()
		}
		return s.exec(c)
	}
	if err := s.enqueue(name, args); err != nil {
		return s.refusePart(err)
	}
	return status("QUEUED")
}

func (s *session) mayTransact(name string) error {
	if s.unselected {
		return s.refuseUnselected()
	} else if !s.database.transactions {
		return needsTransactions(name)
	}
	return nil
}

// refusePart dooms the transaction, if one is open.
func (s *session) refusePart(err error) error {
	s.multi.refused, s.multi.parts = s.multi.open, nil
	return err
}

// execAbort repeats why MULTI was refused, if it was, since some clients show only EXEC's reply.
func (s *session) execAbort() any {
	if !s.database.transactions {
		return s.mayTransact("MULTI")
	}
	return failure("EXECABORT Transaction discarded because of previous errors.")
}

// keyless are the commands without keys that a transaction may have.
var keyless = map[string]command{
	"PING":    {0, 1, ping, noKeys, auth.Read},
	"ECHO":    {1, 1, ping, noKeys, auth.Read},
	"UNWATCH": {0, 0, func(*call) any { return okay }, noKeys, auth.Read},
}

func ping(c *call) any {
	if len(c.args) == 0 {
		return status("PONG")
	}
	return c.args[0]
}

func (s *session) enqueue(name string, args [][]byte) error {
	if name == "SELECT" && s.database.isNamedBy(args) {
		name, args = "UNWATCH", nil // which does nothing either
	}
	cmd, known := commands[name]
	if !known {
		cmd, known = keyless[name]
	}
	switch {
	case !s.database.transactions:
		return s.mayTransact("MULTI")
	case !known:
		return invalid("unknown command '%.40s' inside MULTI; a transaction takes Redis's commands for strings, counters and expiry", name)
	case !cmd.takes(args):
		return wrongArity(name)
	}
	right := cmd.right
	if cmd.writes() {
		right = auth.Change // the commit's steps are checked in full
	}
	keys, err := s.permitted(cmd.keysOf(args), right)
	if err != nil || s.multi.refused {
		return err
	}
	if err := s.enrol(keys, args); err != nil {
		return err
	}
	p := part{command: cmd, name: name, keys: keys}
	for _, arg := range args {
		p.args = append(p.args, bytes.Clone(arg))
	}
	s.multi.parts = append(s.multi.parts, p)
	return nil
}

// permitted qualifies keys, to all of which the client must have a right.
func (s *session) permitted(given [][]byte, right auth.Right) ([]string, error) {
	keys, err := s.database.qualify(given)
	return keys, cmp.Or(err, (&call{session: s, keys: keys}).permit(right))
}

// enrol makes room for a command in the transaction, if its keys go with the others.
func (s *session) enrol(keys []string, args [][]byte) error {
	m, size := &s.multi, 2*argOverhead
	for _, key := range keys {
		if !slices.Contains(m.keys, key) {
			if err := api.ValidateTogether(append(m.keys, key)); err != nil {
				return err
			}
			m.keys = append(m.keys, key)
		}
		size += len(key)
	}
	for _, arg := range args {
		size += len(arg) + argOverhead
	}
	if m.charged+size > maxQueued {
		return errQueueTooLong
	} else if !s.watching.Take(size) {
		return frontend.ErrBusy
	}
	m.charged += size
	return nil
}

// watch refuses only what Redis would. It leaves any other failure for EXEC to report: after an error
// some clients go on to commit, and others put the connection back in their pool with no UNWATCH.
func (s *session) watch(args [][]byte) any {
	if err := s.mayTransact("WATCH"); err != nil {
		return err
	}
	keys, err := s.permitted(args, auth.Read)
	if err != nil && frontend.Kind(err) != api.ErrInvalid {
		return err
	}
	m := &s.multi
	m.unseen = cmp.Or(m.unseen, err)
	slices.Sort(keys)
	keys = slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return slices.Contains(m.keys, key) })
	if len(keys) == 0 || m.unseen != nil {
		return okay
	}
	if m.unseen = s.enrol(keys, nil); m.unseen != nil {
		return okay
	}
	objects, moment, err := frontend.Snapshot(s.objects, keys)
	for _, o := range objects {
		check := unchanged(o.Name, o.Version)
		if o.Deleted {
			check.AbsentSince = moment
		}
		m.watched = append(m.watched, check)
	}
	m.unseen = err
	return okay
}

func (s *session) exec(c *call) any {
	if s.frontend.stopping.Load() {
		return frontend.ErrStopping
	} else if s.multi.unseen != nil {
		return s.multi.unseen
	}
	switch replies, err := c.transact(s.multi.parts, s.multi.watched); {
	case err == nil:
		return replies
	case errors.Is(err, errWatchBroken):
		return noList{}
	case errors.Is(err, errNoRoom):
		return frontend.ErrBusy
	default:
		return err
	}
}
