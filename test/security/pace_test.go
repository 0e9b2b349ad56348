package security

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A subject may send ten times its rate of requests, and a second's worth of that at once. A slow machine can only make a flood take longer.
func TestWhatIsFreeOrRefusedIsPaced(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	const seconds, batch = 4, 1000
	requests := seconds * 10 * auth.DefaultLimits.RequestsPerSecond
	flood := func(what string, send, receive func() error) {
		began := time.Now()
		var sender sync.WaitGroup
		sender.Go(func() {
			for sent := 0; sent < requests && send() == nil; {
				sent += batch
			}
		})
		for range requests {
			check(t, receive())
		}
		if sender.Wait(); time.Since(began) < (seconds-1)*time.Second-100*time.Millisecond {
			t.Errorf("%d %s were answered in %v", requests, what, time.Since(began))
		}
	}
	patience := time.Now().Add(5 * time.Minute)

	native := s.frames(s.native()).expect(hello(s.token(auth.Grant{Subject: "native"})), ok)
	native.SetDeadline(patience)
	answered := make(chan struct{}, batch) // a native caller that is far ahead of its answers is cut off
	flood("pings", func() error {
		pings := frame.NewBatch()
		for range batch {
			answered <- struct{}{}
			pings.Add(&pb.Request{Id: 2, Op: pb.Op_OP_PING}, nil)
		}
		return pings.Send(native.Conn)
	}, func() error {
		for {
			if _, err := native.in.Next(); err != nil {
				return err
			}
			if res, err := native.in.Response(); err != nil || res.Id == 2 {
				<-answered
				return err
			}
		}
	})

	redis := s.connect(s.RESP, s.tls)
	redis.SetDeadline(patience)
	replies := bufio.NewReader(redis)
	must(fmt.Fprintf(redis, "AUTH %s\r\n", s.token(auth.Grant{Subject: "redis"})))(t)
	must(replies.ReadString('\n'))(t)
	flood("denied Redis commands", func() error {
		_, err := io.WriteString(redis, strings.Repeat("SCAN 0\r\n", batch))
		return err
	}, func() error {
		_, err := replies.ReadString('\n')
		return err
	})

	web := s.connect(s.HTTP, s.tls)
	web.SetDeadline(patience)
	pages, ask := bufio.NewReader(web), "GET /v1/members HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "+s.token(auth.Grant{Subject: "http"})+"\r\n\r\n"
	flood("lists of members", func() error {
		_, err := io.WriteString(web, strings.Repeat(ask, batch))
		return err
	}, func() error {
		page, err := http.ReadResponse(pages, nil)
		if err != nil {
			return err
		}
		return page.Body.Close()
	})
}
