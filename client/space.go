package client

import (
	"cmp"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Space returns a Client whose calls are on the names of that space, and "" is the default one. It asks
// nothing of the cluster: if there is no such space, its calls fail with ErrNoSuchSpace.
//
// The two are one client. They share the connection, the limits and the order of calls, and Close ends both.
func (c *Client) Space(name string) *Client {
	return &Client{session: c.session, space: name, inner: cmp.Or(c.inner, c)}
}

// ForBackup returns a Client that also takes the names of the records that logs are made of, and whose ListLogs has deleted logs too.
func (c *Client) ForBackup() *Client {
	other := c.Space(c.space)
	other.records = true
	return other
}

// resolve comes first in every call that takes a name. All below it works on qualified names, and on
// the Client that it returns, whose calls take those and give them back as they are.
func (c *Client) resolve(name string) (inner *Client, qualified string, err error) {
	if c.inner == nil {
		return c, name, nil
	}
	if c.records && logs.IsRecord(name) {
		return c.inner, space.Qualify(c.space, name), nil
	}
	qualified, err = api.Qualify(c.space, name)
	return c.inner, qualified, err
}

// plain undoes resolve, for every name that a call gives back.
func (c *Client) plain(qualified string) string {
	if c.space == "" {
		return qualified
	}
	return api.Plain(qualified)
}

func (c *Client) plainKeys(objects map[string]Object) map[string]Object {
	if c.space == "" || objects == nil {
		return objects
	}
	renamed := make(map[string]Object, len(objects))
	for name, object := range objects {
		renamed[c.plain(name)] = object
	}
	return renamed
}
