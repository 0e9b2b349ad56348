package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

func TestRecoverNamesTheDoubtsOfEverySpace(t *testing.T) {
	ctx := t.Context()
	c, err := client.Dial(ctx, frontendtest.NewCluster(t).Add("a").Member.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.CreateSpace(ctx, client.SpaceInfo{Name: "game", Shards: 1}); err != nil {
		t.Fatal(err)
	}
	isNamed := func(in *client.Client, object string) bool {
		saved := rescue.InDoubt + object
		if _, err := in.Put(ctx, saved, []byte("ana")); err != nil {
			t.Fatal(err)
		}
		names, _ := findDoubts(ctx, c)
		return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, saved) })
	}
	if !isNamed(c, "door") {
		t.Fatal("an object in doubt in the default space is not named")
	}
	if !isNamed(c.Space("game"), "lock") {
		t.Error("an object in doubt in a named space is not named")
	}
}
