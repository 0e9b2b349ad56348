package credentials

import (
	"cmp"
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

// unlistedTimeout is the wait for an address that only the stable name has. Most often nothing is there any more.
const unlistedTimeout = 2 * time.Second

var errRevision = errors.New("has revision")

// AwaitServers waits until each server in the cluster's status shows this revision,
// and returns how many they are. One that is down counts as behind, until its
// copies have been rebuilt and it is no longer listed.
//
// The status has one address for each id, so a twin can hide a server. Any other that answers at an address of target counts too.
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
	named, _ := db.Lookup(ctx) // like Dial, this goes on with a list's well-formed addresses
	hidden := make([]error, len(named))
	for i, address := range named {
		all.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, unlistedTimeout)
			defer cancel()
			if err := a.checkServer(ctx, address, config); errors.Is(err, errRevision) {
				hidden[i] = fmt.Errorf("a server at %s: %w", address, err)
			}
		})
	}
	all.Wait()
	return len(errs), cmp.Or(errors.Join(append(errs, err)...), errors.Join(hidden...))
}

func (a *Authority) checkServer(ctx context.Context, address string, config *tls.Config) error {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	if revision := auth.RevisionOf(conn.(*tls.Conn).ConnectionState().PeerCertificates[0]); revision != a.Revision {
		return fmt.Errorf("%w %d", errRevision, revision)
	}
	return nil
}
