package client

import (
	"context"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
)

// SnapshotPlace returns a place's objects as they all were at one moment, however many there are. It needs a space that was made with
// transactions. place is any name with the place's {tag}, and only names that start with prefix are read.
//
// It needn't wait for this client's earlier calls, but shows nothing older than they have. If the
// client has seen a newer state meanwhile, its other calls on the place wait while the snapshot catches up.
func (c *Client) SnapshotPlace(ctx context.Context, place, prefix string) (map[string]Object, error) {
	inner, place, err := c.resolve(place)
	if err == nil {
		_, prefix, err = c.resolve(prefix)
	}
	if err != nil {
		return nil, err
	}
	p := &placeSnapshot{client: inner, place: place, prefix: prefix, expiries: map[string]time.Time{}}
	var objects map[string]Object
	err = p.take(ctx, func(shown map[string]Object) { objects = c.plainKeys(shown) })
	return objects, err
}

// placeSnapshot is one call of SnapshotPlace.
type placeSnapshot struct {
	client        *Client
	place, prefix string
	view          *view
	state         *api.PlaceState
	expiries      map[string]time.Time // by version, and then name
	objects       map[string]Object    // what it has shown
}

func (p *placeSnapshot) take(ctx context.Context, give func(map[string]Object)) error {
	c, names := p.client, under(p.prefix)
	names.place = placeOf(p.place).place
	p.view = c.record.openScope(aListing, p.prefix, names)
	defer p.view.close()
	if err := p.read(ctx); err != nil {
		return err
	}
	if api.WantsNamesOnly(ctx) {
		names := make(map[string]Object, len(p.state.Objects))
		for name := range p.state.Objects {
			names[name] = Object{}
		}
		give(names)
		return nil
	}
	if c.record.isHolding() {
		c.record.awaitBarriers(ctx, p.versions())
	}
	shown := true
	if c.opts.unordered {
		p.showAnyway()
	} else if show := p.prepare(); p.view.afterPins(ctx, nil, func() { shown = show(true) }) != nil {
		return gaveUp(ctx, nil)
	}
	if shown {
		give(p.objects)
		return nil
	}
	return c.catchUps.share(ctx, names, func(asking func(), hand func(map[string]Object)) error { return p.showInTurn(ctx, asking, hand) }, give)
}

// showInTurn catches up while the client's other calls on the place wait, or those would overtake every further try too.
func (p *placeSnapshot) showInTurn(ctx context.Context, asking func(), hand func(map[string]Object)) error {
	c, whole := p.client, footprint{scopes: []scope{placeOf(p.place)}}
	return c.exclusively(ctx, whole, func(ctx context.Context, call *wideCall) error {
		// The earlier calls have passed their turns on, but may not have returned.
		if p.view.awaitPins(ctx, func(other *pin) bool { return !other.early }) != nil {
			return gaveUp(ctx, nil)
		}
		defer c.record.unpin(c.record.pinAll(call)...)
		asking()
		p.view.restart()
		err := p.catchUp(ctx)
		if err == nil {
			p.showAnyway()
			hand(p.objects)
		}
		return err
	})
}

func (p *placeSnapshot) versions() map[string]state {
	states := make(map[string]state, len(p.state.Objects))
	for name, o := range p.state.Objects {
		states[name] = versionOnly(o.Version, false)
	}
	return states
}

func (p *placeSnapshot) ask(ctx context.Context, req api.Request) (*api.Receipt, error) {
	if err := req.Validate(); err != nil {
		return nil, err
	}
	req.Range.NamesOnly, req.Range.WithLogs = api.WantsNamesOnly(ctx), api.WantsLogs(ctx)
	var res transacted
	err := api.Paced(ctx, func(ctx context.Context) (err error) {
		res, err = p.client.sendTransaction(ctx, req, frame.EncodeTransaction(req))
		return err
	})
	for name, o := range res.objects {
		if !o.Expires.IsZero() {
			p.expiries[string(o.Version)+name] = o.Expires
		}
	}
	return res.Receipt, err
}

func (p *placeSnapshot) read(ctx context.Context) (err error) {
	do := func(req api.Request, done func(api.Result)) {
		receipt, err := p.ask(ctx, req)
		done(api.Result{Err: err, Receipt: receipt})
	}
	api.PlaceReader{Do: do, Name: p.place, Prefix: p.prefix}.Read(func(state *api.PlaceState, failure error) { p.state, err = state, failure })
	return err
}

// catchUp replays the transactions up to the present. A page beyond the last name tells when that is.
func (p *placeSnapshot) catchUp(ctx context.Context) error {
	var last string
	for name := range p.state.Objects {
		last = max(last, api.Plain(name))
	}
	page, err := p.ask(ctx, api.Request{Op: api.ReadPage, Name: p.place, Range: &api.Range{Prefix: p.prefix, After: last}})
	if err != nil {
		return err
	}
	for now := page.Cursor; p.state.Cursor.Log == now.Log; {
		if p.state.Cursor.Next >= now.Next {
			return nil
		}
		replayed, err := p.ask(ctx, api.Request{Op: api.Replay, Name: p.place, Range: &api.Range{Prefix: p.prefix, Cursor: p.state.Cursor, Until: now.Next}})
		if err != nil {
			return err
		}
		for _, o := range replayed.Objects {
			p.state.Apply(o)
		}
		p.state.Cursor = replayed.Cursor
	}
	return p.read(ctx) // the servers no longer have those transactions
}

func (p *placeSnapshot) showAnyway() {
	show := p.prepare()
	p.client.record.mu.Lock()
	defer p.client.record.mu.Unlock()
	show(false)
}

// prepare returns what notes the state in the record, under its mutex. With check, that does nothing and returns false if the state may have been overtaken.
func (p *placeSnapshot) prepare() (show func(check bool) bool) {
	p.objects = make(map[string]Object, len(p.state.Objects))
	names := digests{}
	for name, o := range p.state.Objects {
		p.objects[name] = Object{Value: o.Value, Version: o.Version, Expires: p.expiries[string(o.Version)+name]}
		names.add(name)
	}
	return func(check bool) bool {
		if check && !p.view.admitsAll(p.objects) {
			return false
		}
		for name, o := range p.objects {
			p.view.show(name, state{Object: o})
		}
		p.view.sweep(names.has, true)
		return true
	}
}
