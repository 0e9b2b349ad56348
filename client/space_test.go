package client_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

// A call that doesn't resolve its name would take this one into another space, and a plain one into the default space.
func TestEveryCallRefusesAQualifiedName(t *testing.T) {
	db := reflect.ValueOf(dial(t, frontendtest.NewCluster(t).Add("a").Address))
	takeNoName := []string{"ConfirmTime", "Drain", "MoveSpace", "Restart", "SetRegions", "Spaces", "StatusAt"}
	name, tried := reflect.ValueOf(space.Qualify("paris", "{plaza}/ball")), 0
	for method, call := range db.Methods() {
		in := slices.Collect(call.Type().Ins())
		if len(in) < 2 || slices.Contains(takeNoName, method.Name) || in[1] != name.Type() && method.Name != "GetMany" {
			continue
		}
		args := []reflect.Value{reflect.ValueOf(withDeadline(t)), name}
		for i := 2; i < len(in) && (i < len(in)-1 || !call.Type().IsVariadic()); i++ {
			args = append(args, reflect.Zero(in[i]))
		}
		results := call.Call(args)
		last := results[len(results)-1]
		if last.Kind() == reflect.Func {
			for _, last = range last.Seq2() {
				break
			}
		}
		if err, _ := last.Interface().(error); err == nil || !strings.Contains(err.Error(), "reserved") {
			t.Errorf("%s: %v", method.Name, err)
		}
		tried++
	}
	if tried < 15 {
		t.Errorf("only %d calls were tried", tried)
	}
}

func TestRoutingLearnsOfANewSpace(t *testing.T) {
	cluster := frontendtest.NewCluster(t)
	a, b := cluster.Add("a"), cluster.Add("a")
	cluster.Hold(a)
	db := dial(t, a.Address, client.WithRouting())
	if _, err := db.CreateSpace(withDeadline(t), client.SpaceInfo{Name: "paris", Shards: 3}); err != nil {
		t.Fatal(err)
	}
	holders := []*frontendtest.Server{a, b, a, b}
	cluster.Hold(holders...)
	for ctx, direct := withDeadline(t), 0; direct < 30; direct++ {
		name := fmt.Sprint(direct)
		shard, _, _ := quorum.Locate(a.KnownSpaces(), space.Qualify("paris", name))
		before := holders[shard].Requests.Load()
		if _, err := db.Space("paris").Put(ctx, name, nil); err != nil {
			t.Fatalf("30 calls in a row never went to their holders: %v", err)
		} else if holders[shard].Requests.Load() == before {
			direct = -1
		}
	}
}
