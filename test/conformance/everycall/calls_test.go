package everycall

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// kind is how a method is called, and what it promises.
type kind struct {
	run          func(*call) error
	weight       int
	inTurn       bool // it is in its client's order
	awaited      bool // it is made of several calls
	transactions bool
	credentials  bool
}

// kinds has an entry for each method of the client that takes names, or changes what it may do with them.
var kinds = map[string]kind{
	"Get":           {run: get, weight: 3, inTurn: true},
	"GetIfChanged":  {run: getIfChanged, weight: 1, awaited: true},
	"GetMany":       {run: getMany, weight: 2, inTurn: true},
	"Put":           {run: put, weight: 8, inTurn: true},
	"Delete":        {run: remove, weight: 2, inTurn: true},
	"Add":           {run: add, weight: 4, inTurn: true},
	"Expire":        {run: expire, weight: 1, inTurn: true},
	"Persist":       {run: persist, weight: 1, inTurn: true},
	"Update":        {run: update, weight: 1, awaited: true},
	"Own":           {run: own, weight: 1},
	"List":          {run: list, weight: 2},
	"ListPage":      {run: listPages, weight: 1},
	"GetPlace":      {run: getPlace, weight: 1},
	"Watch":         {run: watch, weight: 2},
	"WatchPlace":    {run: watchPlace, weight: 1},
	"Commit":        {run: commit, weight: 6, inTurn: true, transactions: true},
	"Snapshot":      {run: snapshot, weight: 2, inTurn: true, transactions: true},
	"SnapshotPlace": {run: snapshotPlace, weight: 2, transactions: true},
	"Transact":      {run: transact, weight: 1, awaited: true, transactions: true},
	"Append":        {run: appendEntry, weight: 5, inTurn: true, transactions: true},
	"Retain":        {run: retain, weight: 1, inTurn: true, transactions: true},
	"Trim":          {run: trim, weight: 1, inTurn: true, transactions: true},
	"DeleteLog":     {run: deleteLog, weight: 1, inTurn: true, transactions: true},
	"ReadLog":       {run: readLog, weight: 2, transactions: true},
	"Follow":        {run: follow, weight: 1, transactions: true},
	"ListLogs":      {run: listLogs, weight: 1, transactions: true},
	"RefreshToken":  {run: func(c *call) error { return c.db.RefreshToken(c.ctx) }, weight: 2, credentials: true},
}

// call is one that has been drawn.
type call struct {
	*scene
	ctx    context.Context
	dice   *rand.Rand
	method string
	inTurn bool
	space  string
	db     *client.Client
	span
	asked int64
	delta int64 // of an add: a bit of its own, above those of the earlier ones. Zero if none is left
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func (c *call) value() []byte { return fmt.Append(nil, "call ", c.made) }

// mine is a name that the client writes. An entry is one that an append is about to write or trim.
func (c *call) mine() string {
	entry := client.EntryName(c.prefix+entries, max(1, c.appended.Load()+c.dice.Int64N(4)-1))
	return pick(c.dice, c.prefix+"a", c.prefix+"b", entry)
}

func (c *call) any() string {
	return pick(c.dice, c.mine(), c.mine(), c.prefix+counter, c.prefix+rivals)
}

// returned must be called before anything is recorded.
func (c *call) returned() { c.ended = c.now() }

func (c *call) saw(name, state string) {
	if total, err := strconv.ParseUint(state, 10, 64); err == nil && name == c.prefix+counter {
		state = fmt.Sprint("bit ", bits.Len64(total))
	}
	if name != c.prefix+logCounter {
		c.record.saw(sighting{object{c.space, name}, c.span, state, c.method, c.asked, c.inTurn})
	}
}

func (c *call) sawObject(name string, o client.Object, found bool) {
	if found {
		c.saw(name, string(o.Value))
	} else {
		c.saw(name, absent)
	}
}

// sawAll takes the result of a read of these names, and perhaps of others.
func (c *call) sawAll(objects map[string]client.Object, err error, names ...string) error {
	if c.returned(); err != nil {
		return err
	}
	for name := range objects {
		names = append(names, name)
	}
	for _, name := range names {
		o, found := objects[name]
		c.sawObject(name, o, found)
	}
	return nil
}

func (c *call) wrote(name, state string, err error) {
	c.record.wrote(write{object: object{c.space, name}, span: c.span, state: state, err: err, anyEntry: name == c.prefix+entries})
}

// condition returns one, or none, with the state that it shows if it holds.
func (c *call) condition() (opts []client.WriteOption, holds string) {
	switch c.dice.IntN(5) {
	case 0:
		return []client.WriteOption{client.IfAbsent()}, absent
	case 1:
		return []client.WriteOption{client.IfPresent()}, present
	}
	return nil, ""
}

// judged records what a condition has shown.
func (c *call) judged(name, holds string, err error) {
	if failed, ok := errors.AsType[*client.ConditionError](err); ok {
		c.sawObject(name, failed.Current, failed.Found)
	} else if err == nil && holds != "" {
		c.saw(name, holds)
	}
}

func get(c *call) error {
	name := c.any()
	o, err := c.db.Get(c.ctx, name)
	if c.returned(); err == nil || errors.Is(err, client.ErrNotFound) {
		c.sawObject(name, o, err == nil)
	}
	return err
}

func getIfChanged(c *call) error {
	name := c.any()
	known, err := c.db.Get(c.ctx, name)
	if err != nil {
		return err
	}
	c.asked = c.now()
	o, changed, err := c.db.GetIfChanged(c.ctx, name, known.Version)
	if !changed {
		o = known
	}
	return c.sawAll(map[string]client.Object{name: o}, err)
}

func getMany(c *call) error {
	names := []string{c.any(), c.any(), c.any()}
	objects, err := c.db.GetMany(c.ctx, names...)
	return c.sawAll(objects, err, names...)
}

func snapshot(c *call) error {
	names := []string{c.any(), c.any()}
	objects, err := c.db.Snapshot(c.ctx, names...)
	return c.sawAll(objects, err, names...)
}

func getPlace(c *call) error {
	objects, err := c.db.GetPlace(c.ctx, c.prefix)
	return c.sawAll(objects, err, c.names()...)
}

func snapshotPlace(c *call) error {
	objects, err := c.db.SnapshotPlace(c.ctx, c.prefix, pick(c.dice, "", c.prefix))
	return c.sawAll(objects, err, c.names()...)
}

func put(c *call) error {
	name := c.mine()
	opts, holds := c.condition()
	if c.dice.IntN(3) == 0 {
		inAnHour := uint64(time.Now().Add(time.Hour).UnixMicro())
		opts = append(opts, pick(c.dice, client.TTL(time.Hour), client.TTLUntil(time.Hour, inAnHour), client.KeepTTL()))
	}
	_, err := c.db.Put(c.ctx, name, c.value(), opts...)
	c.returned()
	c.judged(name, holds, err)
	c.wrote(name, string(c.value()), err)
	return err
}

func remove(c *call) error {
	name := c.mine()
	opts, holds := c.condition()
	err := c.db.Delete(c.ctx, name, opts...)
	c.returned()
	c.judged(name, holds, err)
	c.wrote(name, absent, err)
	return err
}

func add(c *call) error {
	if c.delta == 0 {
		return get(c)
	}
	bounds := pick(c.dice, nil, nil, []client.WriteOption{client.Min(c.delta)}, []client.WriteOption{client.Max(c.delta - 1)})
	total, err := c.db.Add(c.ctx, c.prefix+counter, c.delta, bounds...)
	c.returned()
	c.judged(c.prefix+counter, "", err)
	c.wrote(c.prefix+counter, fmt.Sprint("bit ", bits.Len64(uint64(c.delta))), err)
	if err == nil && total/c.delta != 1 {
		return fmt.Errorf("an add of %b has the total %b", c.delta, total)
	}
	return err
}

func expire(c *call) error {
	name := c.mine()
	_, err := c.db.Expire(c.ctx, name, time.Hour)
	c.returned()
	c.judged(name, present, err)
	return err
}

func persist(c *call) error {
	name := c.mine()
	_, err := c.db.Persist(c.ctx, name)
	c.returned()
	c.judged(name, present, err)
	return err
}

func update(c *call) error {
	name := c.mine()
	_, err := c.db.Update(c.ctx, name, func([]byte, bool) ([]byte, error) { return c.value(), nil })
	c.returned()
	c.wrote(name, string(c.value()), err)
	return err
}

func transact(c *call) error {
	name := c.mine()
	_, err := c.db.Transact(c.ctx, []string{c.mine()}, func(map[string]client.Object) ([]client.Step, error) {
		return []client.Step{client.Put(name, c.value())}, nil
	})
	c.returned()
	c.wrote(name, string(c.value()), err)
	return err
}

// commit has perhaps a check, and then a put, a delete or a numbered put. Or else it appends to the logs.
func commit(c *call) error {
	if c.dice.IntN(5) == 0 {
		return commitEntry(c)
	}
	checked, name, state, keep := c.any(), c.mine(), string(c.value()), c.dice.Int64N(3)
	var steps []client.Step
	conditions, holds := c.condition()
	for _, condition := range conditions {
		steps = append(steps, client.Check(checked, condition))
	}
	switch c.dice.IntN(4) {
	case 0:
		steps = append(steps, client.Put(name, c.value()))
	case 1:
		steps, state = append(steps, client.Delete(name)), absent
	default:
		name = c.prefix + entries
		steps = append(steps, client.Add(c.prefix+logCounter, 0), client.Append(c.prefix+logCounter, name, c.value(), keep))
	}
	done, err := c.db.Commit(c.ctx, steps...)
	c.returned()
	c.judged(checked, holds, err)
	if len(done.Totals) > 0 {
		total := done.Totals[1]
		if c.appended.Store(total); keep > 0 && total > keep {
			c.wrote(client.EntryName(name, total-keep), absent, nil)
		}
		name = client.EntryName(name, total)
	} else if name == c.prefix+entries {
		c.wrote(name, absent, err)
	}
	c.wrote(name, state, err)
	return err
}

// own has the rival break the lock, and take the object.
func own(c *call) error {
	name, rival := fmt.Sprint("owned/", c.seed, "/", c.made), c.rival.Space(c.space)
	owner, err := c.db.Own(c.ctx, name, subject, time.Hour)
	if err != nil {
		return err
	}
	defer owner.Release()
	if err := errors.Join(owner.Put(c.ctx, c.value()), rival.Delete(c.ctx, name+client.OwnerSuffix)); err != nil {
		return err
	}
	heir, err := rival.Own(c.ctx, name, subject, time.Hour)
	if err != nil {
		return err
	}
	defer heir.Release()
	if owner.Put(c.ctx, []byte("late")) == nil {
		return errors.New("a former owner's put was applied")
	}
	return nil
}

// slowly takes the items of a loop as a busy application does, so that other calls overtake them.
func slowly[T any](c *call, items iter.Seq2[T, error], take func(T) (matters bool)) error {
	for item, err := range items {
		if c.returned(); err != nil {
			return err
		}
		if take(item) {
			time.Sleep(time.Duration(c.dice.IntN(100)) * time.Millisecond)
		}
		if c.ordered || c.method != "List" { // an unordered listing overlaps the calls in its loop
			c.asked = c.now()
		}
	}
	return nil
}

func list(c *call) error {
	var listed []string
	err := slowly(c, c.db.List(c.ctx, pick(c.dice, "", c.prefix)), func(name string) bool {
		if listed = append(listed, name); !strings.HasPrefix(name, c.prefix) {
			return false
		}
		c.saw(name, present)
		return true
	})
	return c.sawOnly(listed, err)
}

func listPages(c *call) error {
	var listed []string
	for cursor := ""; ; {
		page, err := c.db.ListPage(c.ctx, c.prefix, cursor, 3)
		c.returned()
		for _, name := range page.Names {
			c.saw(name, present)
		}
		if listed, cursor = append(listed, page.Names...), page.Cursor; cursor == "" {
			return c.sawOnly(listed, err)
		}
	}
}

// sawOnly ends a listing.
func (c *call) sawOnly(listed []string, err error) error {
	c.returned()
	c.asked = c.made
	for _, name := range c.names() {
		if err == nil && !slices.Contains(listed, name) {
			c.saw(name, absent)
		}
	}
	if i := slices.IndexFunc(listed, func(name string) bool { return name[0] == 0 }); i >= 0 {
		return fmt.Errorf("%q was listed", listed[i])
	}
	return err
}

// watchFor takes events until a second after the first.
func watchFor[T any](c *call, events func(context.Context) iter.Seq2[T, error], take func(T)) error {
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	err := slowly(c, events(ctx), func(event T) bool {
		time.AfterFunc(time.Second, stop)
		take(event)
		return true
	})
	if ctx.Err() != nil {
		return c.ctx.Err()
	}
	return err
}

func watch(c *call) error {
	name := c.any()
	return watchFor(c,
		func(ctx context.Context) iter.Seq2[client.Event, error] { return c.db.Watch(ctx, name) },
		func(e client.Event) { c.sawObject(name, e.Object, !e.Absent) })
}

func watchPlace(c *call) error {
	rate := client.AtMost(pick(c.dice, 10, 120))
	return watchFor(c,
		func(ctx context.Context) iter.Seq2[[]client.Change, error] {
			return c.db.WatchPlace(ctx, c.prefix, rate)
		},
		func(changes []client.Change) {
			for _, e := range changes {
				c.sawObject(e.Name, e.Object, !e.Absent)
			}
		})
}
