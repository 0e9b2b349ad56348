package resp

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/api"
)

func (f fixture) loseQuorum() {
	f.server.Intercept(func(_ api.Request, done func(api.Result)) { done(api.Result{Err: api.ErrUnavailable}) })
}

func TestALibrarySubscribesByItselfAfterAnOutage(t *testing.T) {
	t.Parallel()
	f, ctx := start(t), t.Context()
	f.loseQuorum()
	rdb := f.goRedis(t, 3)
	sub := rdb.Subscribe(ctx, "__keyspace@0__:door")
	defer sub.Close()
	got, err := sub.ReceiveTimeout(ctx, time.Minute)
	if refusal := redis.Error(nil); err == nil || errors.As(err, &refusal) {
		t.Fatalf("during the outage: %v, %v", got, err)
	}
	f.server.Intercept(nil)
	for range 3 { // an attempt that began during the outage may still fail
		if got, err = sub.ReceiveTimeout(ctx, time.Minute); err == nil {
			break
		}
	}
	if _, confirmed := got.(*redis.Subscription); !confirmed {
		t.Fatalf("after the outage: %v, %v", got, err)
	}
	if err := rdb.Set(ctx, "door", "open", 0).Err(); err != nil {
		t.Fatal(err)
	}
	got, err = sub.ReceiveTimeout(ctx, time.Minute)
	if m, ok := got.(*redis.Message); !ok || m.Payload != "set" {
		t.Errorf("after a write: %v, %v", got, err)
	}
}

func TestASubscriptionThatCannotBeginEndsItsPipeline(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.loseQuorum()
	conn, err := net.Dial("tcp", f.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	io.WriteString(conn, "SUBSCRIBE\r\nPING\r\nSUBSCRIBE __keyspace@0__:door\r\nQUIT\r\n")
	const want = "-ERR wrong number of arguments for 'subscribe' command\r\n+PONG\r\n"
	if got, err := io.ReadAll(conn); string(got) != want {
		t.Errorf("got %q, %v", got, err)
	}
}
