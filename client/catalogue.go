package client

import (
	"context"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
)

// SpaceInfo describes a space: a named set of shards, with names of its own.
// Its Survive is "zone" or "region" if it has a Home, and otherwise empty.
type SpaceInfo = api.Space

// Regions lists the regions that hold a space without a home, with commas between them: "dublin,frankfurt,virginia".
type Regions = space.Regions

// CreateSpace makes a space, and returns once it serves. Only the Name is needed. It is safe
// to repeat, and fails with ErrInvalid if the space exists with other settings.
func (c *Client) CreateSpace(ctx context.Context, s SpaceInfo) (made SpaceInfo, err error) {
	verb := frame.AdminCreateSpace
	if s.Regions != "" {
		verb = frame.AdminCreateSpaceIn
	}
	err = c.admin(ctx, verb, s, &made)
	return made, err
}

// MoveSpace gives a space that has a home another one. It returns once that is agreed, and Status then shows the shards moving.
func (c *Client) MoveSpace(ctx context.Context, name, home string) (moved SpaceInfo, err error) {
	err = c.admin(ctx, frame.AdminMoveSpace, SpaceInfo{Name: name, Home: home}, &moved)
	return moved, err
}

// SetRegions is MoveSpace for a space without a home, which may be "default". It gives it another list of regions.
func (c *Client) SetRegions(ctx context.Context, name string, regions Regions) (moved SpaceInfo, err error) {
	err = c.admin(ctx, frame.AdminSetRegions, SpaceInfo{Name: name, Regions: regions}, &moved)
	return moved, err
}

// Spaces lists the cluster's spaces by number. The default space is the first, and its Name is empty. Given names, it lists only those.
// The token must reach each of them, or have the monitor right.
func (c *Client) Spaces(ctx context.Context, names ...string) (spaces []SpaceInfo, err error) {
	err = c.admin(ctx, frame.AdminSpaces, names, &spaces)
	return spaces, err
}
