package client

import (
	"context"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
)

type (
	// Top says who has caused the load of the last five seconds, and where.
	Top = api.Top
	// Load is calls, bytes and refusals a second.
	Load = api.Load
	// LoadRow is the Load of one subject or place.
	LoadRow = api.LoadRow
)

// Top asks all the servers for their heaviest subjects and places. It needs an administrator's token.
func (c *Client) Top(ctx context.Context) (top Top, err error) {
	err = c.admin(ctx, frame.AdminTop, nil, &top)
	return top, err
}
