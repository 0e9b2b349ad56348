package client

import (
	"cmp"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Space returns a Client whose calls are on the names of that space, and "" is the default one. It asks
// nothing of the cluster: if there is no such space, its calls fail with ErrNoSuchSpace.
//
// The two are one client. They share the connection, the limits and the order of calls, and Close ends both.
func (c *Client) Space(name string) *Client {
	return &Client{session: c.session, space: name, inner: cmp.Or(c.inner, c)}
}

// resolve comes first in every call that takes a name. All below it works on qualified names, and on
// the Client that it returns, whose calls take those and give them back as they are.
func (c *Client) resolve(name string) (inner *Client, qualified string, err error) {
	if c.inner == nil {
		return c, name, nil
	}
	qualified, err = api.Qualify(c.space, name)
	return c.inner, qualified, err
}

// checkSpace refuses a space's prefix at a server from before spaces, which would find no names under it. Only those
// servers have no chains. They refuse every other request in a space by themselves.
func (cn *conn) checkSpace(req *pb.Request) error {
	if cn.maxChain > 0 || req.Op != pb.Op_OP_LIST && req.Op != pb.Op_OP_WATCH_PLACE {
		return nil
	}
	if name, _ := space.Split(string(req.Name)); name != "" {
		return api.NoSpace(name)
	}
	return nil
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
