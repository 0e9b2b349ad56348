package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// mostUnreadable bounds the objects that one server names.
const mostUnreadable = 100

// Unreadable implements api.Admin.
func (s *Server) Unreadable(context.Context) (api.Unreadable, error) {
	u := api.Unreadable{Disks: s.aside.Unread()}
	if !s.event(func() {
		for _, e := range s.node.Status().DamagedObjects(mostUnreadable) {
			u.Objects = append(u.Objects, api.Versioned{Name: []byte(e.Name), Version: hex.EncodeToString(e.Tag.Append(nil))})
		}
	}) {
		return u, errNotReady
	}
	return u, nil
}

// PutBack implements api.Admin. The put is an update of the unreadable version, so no other write can fall between the two.
func (s *Server) PutBack(ctx context.Context, object api.Versioned) (from []byte, err error) {
	name := string(object.Name)
	tag, ok := parseVersion(object.Version)
	if !ok {
		return nil, fmt.Errorf("%w: %.80q is not a version", api.ErrInvalid, object.Version)
	}
	if name == register.CatalogueName {
		return nil, s.putBackCatalogue(ctx, tag)
	}
	in, err := s.Inspect(ctx, name)
	if err != nil {
		return nil, err
	}
	if update.IsHold(tag) {
		return nil, s.releasePlace(ctx, name, tag)
	}
	if s.KnownSpaces().OfShard(in.Shard).Transactions && update.IsProposal(tag) {
		return nil, s.writeOff(ctx, name, tag)
	}
	var members []quorum.ServerID
	var holder quorum.ServerID
	for _, c := range in.Copies {
		id, err := quorum.ParseServerID(c.ID)
		switch {
		case err != nil || !c.Answered:
			return nil, fmt.Errorf("%w: server %s doesn't answer, and may have the value", api.ErrUnavailable, c.ID)
		case c.Version > object.Version:
			return nil, api.ErrConditionFailed
		case c.Version == object.Version:
			holder = id
		}
		members = append(members, id)
	}
	if holder == 0 {
		return nil, api.ErrConditionFailed
	}
	spaceName, plain := space.Split(name)
	saved, value, err := s.lastDisplaced(ctx, quorum.Shard(in.Shard), members, plain, tag)
	if logs.IsHead(plain) && (err == nil || errors.Is(err, api.ErrNotFound)) {
		saved = "the log's entries"
		value, err = s.rebuildHead(ctx, quorum.Shard(in.Shard), plain, tag, value)
	}
	if err != nil {
		return nil, err
	}
	if err := s.replaceUnreadable(ctx, func(done func(node.Reply)) { s.node.Operator().PutBack(name, tag, value, done) }); err != nil {
		return nil, err
	}
	s.log.Warn("an operator put a saved value back", "space", spaceName, "object", plain, "from", saved)
	return []byte(saved), nil
}

func (s *Server) putBackCatalogue(ctx context.Context, unreadable register.Tag) error {
	err := s.replaceUnreadable(ctx, func(done func(node.Reply)) { s.node.Operator().PutBackCatalogue(unreadable, done) })
	if err == nil {
		s.log.Warn("an operator put the list of spaces back; any that only absent servers knew of is lost")
	}
	return err
}

func (s *Server) releasePlace(ctx context.Context, place string, hold register.Tag) error {
	err := s.replaceUnreadable(ctx, func(done func(node.Reply)) { s.node.Operator().ReleasePlace(place, hold, done) })
	if err == nil {
		s.log.Warn("an operator let a place go on, though it may have parts of transactions", "place", api.Quote(place))
	}
	return err
}

// replaceUnreadable waits for the update that begin makes.
func (s *Server) replaceUnreadable(ctx context.Context, begin func(done func(node.Reply))) error {
	switch r, err := s.askNode(ctx, begin); {
	case err != nil || r.Status != register.OK:
		return fmt.Errorf("%w: the shard has not agreed in time; it is safe to run this again", api.ErrUnknown)
	case r.Verdict != update.Applied:
		return api.ErrConditionFailed
	}
	return nil
}

// writeOff lets a sequenced place go on without a proposal that no member can read. It does nothing if one can.
func (s *Server) writeOff(ctx context.Context, place string, proposal register.Tag) error {
	r, err := s.askNode(ctx, func(done func(node.Reply)) { s.node.Operator().PutBack(place, proposal, register.Value{}, done) })
	if err != nil || r.Status != register.OK {
		return fmt.Errorf("%w: this needs all of the place's servers, and they have not agreed in time; it is safe to run it again", api.ErrUnknown)
	}
	s.log.Warn("an operator let a place go on, though its last transactions may be lost", "place", api.Quote(place))
	return nil
}

// lastDisplaced finds the latest version that an unreadable one has displaced, unless that is a delete. It asks every member, since only one may have it yet.
func (s *Server) lastDisplaced(ctx context.Context, shard quorum.Shard, members []quorum.ServerID, name string, unreadable register.Tag) (string, register.Value, error) {
	value, err := s.lastDisplacedIn(ctx, reconfig.LostAndFoundFolder, shard, members, name, unreadable)
	if err != nil {
		return "", register.Value{}, err
	}
	deleted, err := s.lastDisplacedIn(ctx, reconfig.LostAndFoundFolder+reconfig.DeletedFolder, shard, members, name, unreadable)
	if err != nil || !deleted.Version.Tag.Less(value.Version.Tag) {
		return "", register.Value{}, cmp.Or(err, api.ErrNotFound)
	}
	return value.Name, value.Version.Value, nil
}

// lastDisplacedIn checks each tag, since clients can write such names too, and another object's name may begin with this one's.
func (s *Server) lastDisplacedIn(ctx context.Context, folder string, shard quorum.Shard, members []quorum.ServerID, name string, unreadable register.Tag) (last reconfig.Object, err error) {
	ask := func(id quorum.ServerID, req node.Request) (node.Reply, error) {
		req.Timeout = api.DefaultTimeout
		r, err := s.askNode(ctx, func(done func(node.Reply)) { s.node.DoAt(id, shard, req, done) })
		if err != nil || r.Status != register.OK {
			return r, fmt.Errorf("%w: server %v can't tell what was saved of %q", api.ErrUnavailable, id, name)
		}
		return r, nil
	}
	versioned := reconfig.VersionedName(name, register.Tag{})
	prefix := folder + versioned[:strings.LastIndexByte(versioned, '.')+1]
	for _, id := range members {
		for page, after := (node.Reply{More: true}), ""; page.More; {
			if page, err = ask(id, node.Request{Op: node.Scan, Name: prefix, After: after, Limit: node.MaxScan}); err != nil {
				return last, err
			}
			for _, found := range slices.Backward(page.Names) {
				after = max(after, found)
				version, _, _ := strings.Cut(strings.TrimPrefix(found, prefix), ".")
				claimed, ok := parseVersion(version)
				if !ok || !last.Version.Tag.Less(claimed) || !strings.HasPrefix(found, folder+reconfig.DisplacedName(name, claimed, unreadable)+".") {
					continue
				}
				r, err := ask(id, node.Request{Op: node.Read, Name: found})
				if err != nil {
					return last, err
				}
				if r.Version.Tag == claimed {
					last = reconfig.Object{Name: found, Version: r.Version}
				}
			}
		}
	}
	return last, nil
}

func parseVersion(version string) (register.Tag, bool) {
	encoded, err := hex.DecodeString(version)
	tag, ok := tags.Parse(encoded)
	return tag, ok && err == nil
}

// askNode waits for the reply to a request that begin makes in a turn of the engine.
func (s *Server) askNode(ctx context.Context, begin func(done func(node.Reply))) (node.Reply, error) {
	replies := make(chan node.Reply, 1)
	s.event(func() {
		begin(func(r node.Reply) {
			r.Version.Value = r.Version.Value.Clone()
			replies <- r
		})
	})
	return receive(ctx, s, replies)
}
