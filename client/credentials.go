package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	"github.com/theseus-mem/theseus/internal/textfile"
)

type credentials struct {
	ca       func() ([]byte, error)
	token    func(context.Context) (string, error)
	sessions tls.ClientSessionCache // every server has the same name and ticket key, so one session serves for all
}

// WithCA turns on TLS, and trusts only servers of the cluster whose ca.pem is given.
func WithCA(pem []byte) Option {
	return func(o *options) { o.ca = func() ([]byte, error) { return pem, nil } }
}

// WithCAFile is WithCA from a file. That is read for each connection, so the
// client follows a rotation.
func WithCAFile(path string) Option {
	return func(o *options) { o.ca = func() ([]byte, error) { return textfile.Read(path) } }
}

// WithToken presents a token. It needs WithCA or WithCAFile.
func WithToken(token string) Option {
	return WithTokenSource(func(context.Context) (string, error) { return token, nil })
}

// WithTokenFile is WithTokenSource for a file that something else keeps fresh.
func WithTokenFile(path string) Option {
	return WithTokenSource(func(context.Context) (string, error) {
		token, err := textfile.Read(path)
		return string(token), err
	})
}

// WithTokenSource asks for a token before each round of attempts to connect, and again when
// about half of a token's time has gone. The connection and its watches carry on
// under the new one. The source may be called concurrently. RefreshToken asks it at once.
func WithTokenSource(source func(context.Context) (string, error)) Option {
	return func(o *options) { o.token = source }
}

func (cr credentials) check() (err error) {
	if cr.ca != nil {
		_, err = cr.tlsConfig()
	} else if cr.token != nil {
		err = errors.New("a token is never sent in the clear: give the cluster's CA too")
	}
	if err != nil {
		return fmt.Errorf("%w: %v", ErrInvalid, err)
	}
	return nil
}

func (cr credentials) tlsConfig() (*tls.Config, error) {
	pem, err := cr.ca()
	if err != nil {
		return nil, err
	}
	return tlsconn.Trusting(pem)
}

func (cr credentials) currentToken(ctx context.Context) (string, error) {
	if cr.token == nil {
		return "", nil
	}
	token, err := cr.token(ctx)
	if err != nil {
		return "", fmt.Errorf("getting a token: %v", err)
	}
	return strings.TrimSpace(token), nil
}

// connect opens a socket, with TLS if there is a CA.
func (o *options) connect(ctx context.Context, address string) (net.Conn, error) {
	if o.ca == nil {
		return o.dial(ctx, address)
	}
	config, err := o.tlsConfig()
	if err != nil {
		return nil, err
	}
	socket, err := o.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	config.SessionTicketsDisabled, config.ClientSessionCache = false, o.sessions
	secured, err := tlsconn.Client(ctx, socket, config)
	if err != nil {
		return nil, fmt.Errorf("%s: no TLS with a server of this CA: %w", address, err)
	}
	return secured, nil
}

// send makes a request of the stable name. Only the cluster's own servers are shown the token.
func (cr credentials) send(req *http.Request) (*http.Response, error) {
	if cr.ca == nil || req.URL.Scheme != "https" || req.URL.Path != "/v1/members" {
		return http.DefaultClient.Do(req)
	}
	config, badCA := cr.tlsConfig()
	token, badToken := cr.currentToken(req.Context())
	if err := errors.Join(badCA, badToken); err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+token)
	return (&http.Transport{TLSClientConfig: config}).RoundTrip(req)
}

// noteRejection ends a round that found no server. If one refused the token, calls
// fail at once rather than wait, until a later round succeeds.
func (c *Client) noteRejection() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil && c.roundRejection != nil && c.excuse {
		c.excuse = false
	} else if c.current == nil {
		c.rejected = c.roundRejection
	}
	if c.roundRejection = nil; c.rejected != nil {
		close(c.connected)
		c.connected = make(chan struct{})
	}
}
