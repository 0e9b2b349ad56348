package resp

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/wait"
)

// A channel has a database's number between these, and then a key.
const keyspaceStart, keyspaceEnd = "__keyspace@", "__:"

var (
	errChannel       = invalid("the only channels are %s, with a space's number for the 0", database{}.channel("KEY"))
	errPattern       = invalid("a pattern must name one key, or start with a place, as %s does", database{}.channel("{plaza}/*"))
	errOtherDatabase = invalid("this pattern still follows the database that was selected when it was subscribed to; unsubscribe first")
	errTooMany       = invalid("a connection has at most %d subscriptions", frontend.MaxWatches)
)

// topic is a channel or a pattern, as the client wrote it.
type topic struct {
	text      string
	isPattern bool
}

// subscription turns a watch into keyspace notifications.
//
// Invariant: a subscription is confirmed only once its watch has the current state. After
// that, any change is followed by a notification, or else by the end of the connection.
type subscription struct {
	topic
	database database
	keys     string // the key, or a pattern for keys
	feed     feed
	news     wait.Signal
	ended    chan struct{}
}

func (sub *subscription) cost() int { return goroutineCost + len(sub.text) }

// subscribe subscribes to all of the topics, or to none.
func (s *session) subscribe(command string, args [][]byte) {
	if len(args) == 0 {
		s.fail(wrongArity(command))
		return
	}
	isPattern := command == "PSUBSCRIBE"
	fresh, err := s.openAll(args, isPattern)
	if err != nil {
		for _, sub := range fresh {
			s.closeFeed(sub)
		}
		s.refuseSubscription(err)
		return
	}
	for _, arg := range args {
		if t := (topic{string(arg), isPattern}); s.subscriptions[t] == nil {
			s.subscriptions[t] = fresh[t]
			s.notifying.Go(func() { s.notify(fresh[t]) })
		}
		s.reply(push{strings.ToLower(command), arg, len(s.subscriptions)})
	}
}

// refuseSubscription ends the connection with no reply if the trouble is the cluster's. Libraries subscribe again
// by themselves when they reconnect, but not after an error, which their users may never see.
func (s *session) refuseSubscription(err error) {
	if !errors.Is(err, api.ErrUnavailable) || errors.Is(err, auth.ErrOverLimit) || errors.Is(err, frontend.ErrNoRoomToWatch) {
		s.fail(err)
		return
	}
	s.frontend.log.Debug("a Redis subscription could not begin", "error", err)
	s.quit = true
}

// openAll starts the watches that the session lacks, and waits for their states.
func (s *session) openAll(args [][]byte, isPattern bool) (map[topic]*subscription, error) {
	fresh := make(map[topic]*subscription)
	for _, arg := range args {
		t := topic{string(arg), isPattern}
		if old := s.subscriptions[t]; old != nil && strings.HasPrefix(t.text, keyspaceStart+"*") && (old.database != s.database || s.unselected) {
			return fresh, errOtherDatabase
		}
		if s.subscriptions[t] != nil || fresh[t] != nil {
			continue
		}
		if len(s.subscriptions)+len(fresh) == frontend.MaxWatches {
			return fresh, errTooMany
		}
		sub, err := s.open(t)
		if err != nil {
			return fresh, err
		}
		fresh[t] = sub
	}
	timeout := time.After(frontend.Timeout)
	for _, sub := range fresh {
		for !sub.feed.hasState() {
			changes, err := sub.feed.next()
			if err != nil {
				return fresh, err
			}
			if changes != nil {
				continue
			}
			select {
			case <-sub.news:
			case <-timeout:
				return fresh, frontend.ErrBusy
			}
		}
	}
	return fresh, nil
}

// parseTopic goes by the topic's own number, as Redis does. Patterns often have a * there, which stands for the selected database.
func (s *session) parseTopic(t topic) (db database, keys string, err error) {
	rest, started := strings.CutPrefix(t.text, keyspaceStart)
	number, keys, ended := strings.Cut(rest, keyspaceEnd)
	switch _, numbered := integer([]byte(number)); {
	case !started || !ended || len(keys) > maxPattern || !numbered && !(t.isPattern && number == "*"):
		return db, "", errChannel
	case numbered:
		db, err = s.findDatabase(number)
		return db, keys, err
	case s.unselected:
		return db, "", s.refuseUnselected()
	}
	return s.database, keys, nil
}

func (s *session) open(t topic) (sub *subscription, err error) {
	db, keys, err := s.parseTopic(t)
	if err != nil {
		return nil, err
	}
	name, oneKey := keys, true
	if t.isPattern {
		name, oneKey = literalPrefix(keys)
	}
	if !oneKey && api.ValidatePlace(name) != nil {
		return nil, errPattern
	}
	if name, err = api.Qualify(db.space, name); err != nil {
		return nil, err
	}
	sub = &subscription{topic: t, database: db, keys: keys, news: wait.NewSignal(), ended: make(chan struct{})}
	if !s.watching.Take(sub.cost()) {
		return nil, frontend.ErrNoRoomToWatch
	}
	if oneKey {
		sub.feed, err = watchKey(s.frontend.hub, name, s.pass, sub.news.Wake)
	} else {
		sub.feed, err = watchPlace(s.frontend.hub, name, s.pass, sub.news.Wake)
	}
	if err != nil {
		s.watching.Give(sub.cost())
		return nil, err
	}
	return sub, nil
}

func (s *session) closeFeed(sub *subscription) {
	sub.feed.stop()
	s.watching.Give(sub.cost())
}

// notify sends sub's notifications until it ends. While the client is slow, the watch keeps only the latest change of each key.
func (s *session) notify(sub *subscription) {
	defer s.closeFeed(sub)
	for !wait.Closed(sub.ended) && !s.broken.Load() {
		changes, err := sub.feed.next()
		if changes != nil || err != nil {
			s.announce(sub, changes, err)
			continue
		}
		select {
		case <-sub.news:
		case <-sub.ended:
		}
	}
}

func (s *session) announce(sub *subscription, changes []change, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if wait.Closed(sub.ended) || s.broken.Load() {
		return
	}
	if err == nil {
		err = s.pushAll(sub, changes)
	}
	if err != nil {
		// Redis has no way to end one subscription. Clients subscribe again when they reconnect.
		s.frontend.log.Debug("a Redis subscription ended", "error", err)
		s.cutOff()
	}
}

func (s *session) pushAll(sub *subscription, changes []change) error {
	for _, c := range changes {
		key, event := api.Plain(c.key), "set"
		if c.deleted {
			event = "del"
		}
		if !sub.isPattern {
			s.reply(push{"message", sub.text, event})
		} else if ok, err := s.match(sub.keys, c.key); err != nil {
			return err
		} else if ok {
			s.reply(push{"pmessage", sub.text, sub.database.channel(key), event})
		}
	}
	s.flush()
	return nil
}

// unsubscribe ends the given subscriptions, or with no arguments all of that kind.
func (s *session) unsubscribe(command string, args [][]byte) {
	kind, isPattern := strings.ToLower(command), command == "PUNSUBSCRIBE"
	var topics []topic
	for _, arg := range args {
		topics = append(topics, topic{string(arg), isPattern})
	}
	if len(args) == 0 {
		topics = slices.DeleteFunc(slices.Collect(maps.Keys(s.subscriptions)), func(t topic) bool { return t.isPattern != isPattern })
	}
	if len(topics) == 0 {
		s.reply(push{kind, nil, len(s.subscriptions)})
	}
	for _, t := range topics {
		if sub := s.subscriptions[t]; sub != nil {
			close(sub.ended)
			delete(s.subscriptions, t)
		}
		s.reply(push{kind, t.text, len(s.subscriptions)})
	}
}

func (s *session) endSubscriptions() {
	for _, sub := range s.subscriptions {
		close(sub.ended)
	}
	s.notifying.Wait()
}

// onlyListens reports whether the client couldn't tell a reply from a notification.
func (s *session) onlyListens() bool { return len(s.subscriptions) > 0 && !s.resp3 }

func (s *session) whileListening(name string, args [][]byte) {
	switch {
	case name == "PING" && len(args) == 0:
		s.reply(push{"pong", ""})
	case name == "PING" && len(args) == 1:
		s.reply(push{"pong", args[0]})
	default:
		s.fail(invalid("Can't execute '%.40s': only (P)SUBSCRIBE / (P)UNSUBSCRIBE / PING / AUTH / QUIT are allowed in this context", strings.ToLower(name)))
	}
}
