package credentials

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	"github.com/theseus-mem/theseus/internal/textfile"
	"github.com/theseus-mem/theseus/internal/wait"
)

// AwaitServers waits until each server in the cluster's status shows this revision,
// and returns how many they are. One that is down counts as behind, until its
// copies have been rebuilt and it is no longer listed.
func (a *Authority) AwaitServers(ctx context.Context, target string) (servers int, err error) {
	err = wait.Until(ctx, auth.ReviewEvery/4, func() error {
		servers, err = a.checkServers(ctx, target)
		return err
	})
	return servers, err
}

func (a *Authority) checkServers(ctx context.Context, target string) (int, error) {
	ca, badCA := textfile.Read(a.Path(CAFile))
	config, badConfig := tlsconn.Trusting(ca)
	token, badToken := Token(a.dir, auth.Grant{Subject: "credentials check", Monitor: true, Expires: time.Now().Add(time.Hour)})
	if err := errors.Join(badCA, badConfig, badToken); err != nil {
		return 0, err
	}
	db, err := client.Dial(ctx, target, client.WithCA(ca), client.WithToken(token))
	if err != nil {
		return 0, err
	}
	defer db.Close()
	status, err := db.Status(ctx)
	errs := make([]error, len(status.Servers))
	var all sync.WaitGroup
	for i, s := range status.Servers {
		all.Go(func() {
			if err := a.checkServer(ctx, s.Address, config); err != nil {
				errs[i] = fmt.Errorf("server %s at %s: %w", s.ID, s.Address, err)
			}
		})
	}
	all.Wait()
	return len(errs), errors.Join(append(errs, err)...)
}

func (a *Authority) checkServer(ctx context.Context, address string, config *tls.Config) error {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	if revision := auth.RevisionOf(conn.(*tls.Conn).ConnectionState().PeerCertificates[0]); revision != a.Revision {
		return fmt.Errorf("has revision %d", revision)
	}
	return nil
}
