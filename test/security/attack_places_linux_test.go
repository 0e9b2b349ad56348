package security

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// One token with the default limits watches {m}/, {m}/a, {m}/aa and so on, and makes 500 empty
// writes a second to 25 names that all of those cover, and as many deletes of fresh names.
// A bystander of the same server must see no error.
func TestNestedPlacesFailNobodyElse(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const places, names = 900, 25
	s := visit(t, clustertest.Start(t, options()))
	token := s.token(auth.Grant{Read: under("{m}/"), Write: under("{m}/")})
	stem := "{m}/" + strings.Repeat("a", places)
	conn := s.frames(s.native()).expect(hello(token), ok)
	for i := range places {
		conn.expect(&pb.Request{Op: pb.Op_OP_WATCH_PLACE, Name: []byte(stem[:4+i])}, ok)
		time.Sleep(5 * time.Millisecond)
	}
	go io.Copy(io.Discard, conn)

	ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
	defer stop()
	writer := s.frames(s.native()).expect(hello(token), ok)
	go io.Copy(io.Discard, writer)
	go func() {
		for id := uint64(2); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			batch := frame.NewBatch()
			for range 5 {
				batch.Add(&pb.Request{Id: id, Op: put, Name: fmt.Append(nil, stem, id%names)}, nil)
				batch.Add(&pb.Request{Id: id + 1, Op: pb.Op_OP_DELETE, Name: fmt.Append(nil, stem, "/", id)}, nil)
				id += 2
			}
			if batch.Send(writer.Conn) != nil {
				return
			}
		}
	}()

	bystander := s.dialAs(auth.Grant{Subject: "bystander", Write: under("by/")})
	var all sync.WaitGroup
	var mu sync.Mutex
	var calls, failed int
	var example error
	for i := 0; ctx.Err() == nil; i++ {
		all.Go(func() {
			_, err := bystander.Put(context.Background(), fmt.Sprint("by/", i), []byte("v"))
			mu.Lock()
			defer mu.Unlock()
			if calls++; err != nil {
				failed, example = failed+1, err
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	if all.Wait(); failed > 0 {
		t.Errorf("%d of the bystander's %d puts failed: %v", failed, calls, example)
	}
}
