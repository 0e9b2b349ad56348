package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
)

// Unreadable names the objects and the set-aside disks that one of a Status's servers can't read.
func (c *Client) Unreadable(ctx context.Context, server ServerStatus) (Unreadable, error) {
	var u Unreadable
	if c.Stats().Server.ID != server.ID || !c.opts.pinned {
		direct, err := c.dialOne(ctx, server.Address)
		if err != nil {
			return u, err
		}
		defer direct.Close()
		c = direct
	}
	err := c.admin(ctx, frame.AdminUnreadable, nil, &u)
	return u, err
}

// PutBack gives an object the last value that was saved under "lost+found/" from before a version, and returns that value's name.
// It fails with ErrConditionFailed unless the object is still at that version, as Unreadable gave it, and no member can read it.
// It fails with ErrNotFound if no such value is saved.
func (c *Client) PutBack(ctx context.Context, name, version string) (from string, err error) {
	_, qualified, err := c.resolve(name)
	if err != nil {
		return "", err
	}
	var saved []byte
	err = c.admin(ctx, frame.AdminPutBack, api.Versioned{Name: []byte(qualified), Version: version}, &saved)
	switch { // these two reach a client without their text
	case errors.Is(err, ErrConditionFailed):
		err = fmt.Errorf("%w: %q is not at that version, or can be read again; nothing was changed", err, name)
	case errors.Is(err, ErrNotFound):
		err = fmt.Errorf("%w: no earlier value of %q is saved, so write or delete the object; nothing was changed", err, name)
	}
	return c.plain(string(saved)), err
}
