package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestASpaceThroughEveryInterface(t *testing.T) {
	t.Parallel()
	servers := clustertest.Start(t, cluster.Options{Shards: 8}).Servers()
	_, redisPort, _ := net.SplitHostPort(servers[1].RESP)
	sh := newShell(t, servers[0].Address)
	sh.env = append(sh.env, "V1=http://"+servers[2].HTTP+"/v1", "REDIS="+redisPort)
	sh.play(t, `
$ theseus put x lost --space paris 2>&1 | grep -c 'no such space'; theseus get x --space paris 2>/dev/null; echo $?; theseus list
1
1
$ theseus space create paris --shards 4 >/dev/null; theseus put '{p}/x' outside; theseus put '{p}/x' inside --space paris
$ theseus get --place '{p}/' --space paris; theseus watch '{p}/x' --count 1 --space paris; theseus get '{p}/x' --space default
{p}/x	inside
inside
outside
$ export THESEUS_SPACE=paris; theseus add n 2; theseus expire n 1h; theseus list | sort -r | grep -c '^n$\|^{p}/x$'; theseus inspect n | grep -c '^"n" is\|member'; theseus delete n; theseus list
2
2
4
{p}/x
$ curl -sg "$V1/spaces/paris/objects/{p}/x"; curl -s "$V1/spaces/paris/objects"; curl -sg "$V1/spaces/paris/places/{p}/" | grep -o '"name":"[^"]*"'
inside{"names":["{p}/x"]}
"name":"{p}/x"
$ curl -sgN -m 20 -H 'Accept: text/event-stream' "$V1/spaces/paris/objects/{p}/x" >events & until grep -qs data: events || ! kill -0 $!; do sleep 0.05; done; kill $!; grep -o '"name":"[^"]*"\|inside' events
"name":"{p}/x"
inside
$ curl -s -X PUT -d odd "$V1/spaces/paris/objects/a//b"; theseus get a//b --space paris
odd
$ for path in rome/objects/x rome/objects 'rome/places/{p}/' /objects/x paris%2Fobjects/x; do curl -sg -w '%{http_code}' "$V1/spaces/$path" | tr -d '\n' | grep -c 'no_such_space.*400'; done | xargs
1 1 1 1 1
$ for path in paris//objects paris/./objects paris/spaces/paris/objects/x; do curl -s --path-as-is -o /dev/null -w '%{http_code}\n' "$V1/spaces/$path"; done | xargs
400 400 400
$ redis-cli -p $REDIS -n 1 get '{p}/x'; printf 'SELECT 1\nRESET\nGET {p}/x\nSELECT 2\nGET {p}/x\nSELECT 0\nGET {p}/x\n' | redis-cli -p $REDIS | grep side
inside
outside`)
	for _, protocol := range []int{2, 3} {
		redisInASpace(t, fmt.Sprintf("redis://%s/%%d?protocol=%d&read_timeout=1m", servers[1].RESP, protocol))
	}
}

func redisInASpace(t *testing.T, url string) {
	open := func(number int) *redis.Client {
		options, err := redis.ParseURL(fmt.Sprintf(url, number))
		check(t, err)
		db := redis.NewClient(options)
		t.Cleanup(func() { db.Close() })
		return db
	}
	ctx, outside, inside := t.Context(), open(0), open(1)
	if err := open(2).Set(ctx, "{p}/x", "lost", 0).Err(); err == nil || !strings.Contains(err.Error(), "no space has the number 2") {
		t.Errorf("a write in a database that there isn't: %v", err)
	}
	qualified := space.Qualify("paris", "{p}/x")
	_, subscribed := outside.Subscribe(ctx, "__keyspace@0__:"+qualified).Receive(ctx)
	for _, err := range []error{outside.Get(ctx, qualified).Err(), outside.Scan(ctx, 0, qualified+"*", 0).Err(), subscribed} {
		if err == nil || !strings.Contains(err.Error(), "reserved") {
			t.Errorf("a qualified name: %v", err)
		}
	}
	if keys, _, err := inside.Scan(ctx, 0, "{p}/?", 0).Result(); err != nil || fmt.Sprint(keys) != "[{p}/x]" {
		t.Errorf("SCAN found %q: %v", keys, err)
	}
	// A channel names its database, whichever is selected.
	for _, sub := range []*redis.PubSub{inside.PSubscribe(ctx, "__keyspace@*__:{q}/*"), outside.PSubscribe(ctx, "__keyspace@1__:{q}/*"), outside.Subscribe(ctx, "__keyspace@1__:{q}/in")} {
		_, err := sub.Receive(ctx)
		check(t, errors.Join(err, outside.Set(ctx, "{q}/out", "", 0).Err(), inside.Set(ctx, "{q}/in", "", 0).Err()))
		got, err := sub.ReceiveTimeout(ctx, time.Minute)
		if message, _ := got.(*redis.Message); message == nil || message.Channel != "__keyspace@1__:{q}/in" {
			t.Errorf("%v got %v: %v", sub, got, err)
		}
		check(t, sub.Close())
	}
}

func TestABackupHasEverySpace(t *testing.T) {
	t.Parallel()
	start := func() string { return clustertest.Start(t, cluster.Options{Shards: 4}).Target() }
	sh := newShell(t, start())
	sh.env = append(sh.env, "FRESH=--addr="+start(), "OTHER=--addr="+start())
	sh.play(t, `
$ for s in paris empty rome; do theseus space create $s --shards 2 >/dev/null; done; for s in default paris rome; do theseus put x "$s " --space $s; done
$ theseus put $(printf %01024d 0) long --space rome --ttl 1h; theseus backup all | grep -o '4 objects in 4 spaces'; theseus backup one --space rome | grep -o '2 objects in space "rome"'
4 objects in 4 spaces
2 objects in space "rome"
$ theseus restore one $FRESH 2>&1 | grep -c 'number 3.*would have the number 1'; theseus restore all --space oslo $FRESH 2>&1 | grep -c 'none called'
1
1
$ theseus restore all $FRESH >/dev/null 2>&1; for s in default paris rome; do theseus get x --space $s $FRESH; done; theseus get $(printf %01024d 0) --space rome --json $FRESH | grep -c ttl
default paris rome 1
$ theseus space list --json >before; theseus space list --json $FRESH | diff - before
$ theseus delete x $FRESH; theseus restore all $FRESH 2>&1 | grep -c 'in space "paris".*already has'; theseus list $FRESH
1
$ for s in paris rome; do theseus put x 'new ' --space $s $FRESH; done; theseus restore all --space rome --existing overwrite $FRESH >/dev/null; for s in paris rome; do theseus get x --space $s $FRESH; done; echo .
new rome .
$ theseus space create rome --shards 3 $OTHER >/dev/null; theseus restore all $OTHER 2>&1 | grep -c 'allow-other-spaces'; theseus space list --json $OTHER | grep -c paris; theseus list $OTHER
1
0
$ theseus restore all --allow-other-spaces $OTHER >/dev/null 2>&1; for s in default paris rome; do theseus get x --space $s $OTHER; done; echo .
default paris rome .`)
}

func TestARestoreKeepsHomes(t *testing.T) {
	t.Parallel()
	start := func(regions ...string) string {
		return clustertest.Start(t, cluster.Options{Servers: 3, Shards: 4, Regions: regions}).Target()
	}
	create := func(target string, s space.Space) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := connect(t, target).CreateSpace(ctx, s)
		check(t, err)
	}
	origin, elsewhere := start("a", "b"), start("x", "y")
	create(origin, space.Space{Name: "first", Shards: 2})
	create(origin, space.Space{Name: "paris", Shards: 2, Home: "a", Survive: space.Zone})
	sh := newShell(t, origin)
	sh.env = append(sh.env, "SAME=--addr="+start("a", "c"), "ELSEWHERE=--addr="+elsewhere)
	sh.play(t, `
$ theseus put x here --space paris; theseus backup all >/dev/null
$ theseus restore all $SAME >/dev/null 2>&1; theseus space list --json $SAME | grep -c '"number":2,"home":"a".*"zone"'; theseus get x --space paris $SAME
1
here
$ theseus restore all --allow-other-spaces $ELSEWHERE 2>&1 | grep -c 'no live server in "a"'; theseus space list $ELSEWHERE | grep -c first; true
1
0`)
	create(elsewhere, space.Space{Name: "paris", Shards: 3, Home: "x", Survive: space.Zone})
	sh.play(t, `
$ theseus restore all --allow-other-spaces $ELSEWHERE >/dev/null 2>&1; theseus get x --space paris $ELSEWHERE
here`)
}
