package main

import (
	"context"
	"strings"
	"sync/atomic"

	"github.com/golang-jwt/jwt/v5"
	"github.com/spf13/pflag"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/textfile"
)

// login holds the flags with which a verb gets into a secured cluster.
type login struct {
	ca, token, tokenFile string
	lastRead             atomic.Pointer[string] // from tokenFile, which may be a pipe that can't be read again
}

func (l *login) register(f *pflag.FlagSet) {
	f.StringVar(&l.ca, "ca", "", "the cluster's ca.pem; turns on TLS")
	f.StringVar(&l.token, "token", "", "a token; other users can see command lines, so prefer THESEUS_TOKEN")
	f.StringVar(&l.tokenFile, "token-file", "", "a file that holds a token, such as admin.token; typed, it beats THESEUS_TOKEN, but not --token")
}

func (l *login) options() (opts []client.Option) {
	if l.ca != "" {
		opts = append(opts, client.WithCAFile(l.ca))
	}
	if l.token != "" {
		opts = append(opts, client.WithToken(l.token))
	} else if l.tokenFile != "" {
		opts = append(opts, client.WithTokenSource(l.readToken))
	}
	return opts
}

func (l *login) readToken(context.Context) (string, error) {
	text, err := textfile.Read(l.tokenFile)
	l.lastRead.Store(new(string(text)))
	return string(text), err
}

// reach returns the spaces to which the token says that it is confined, or nil if it isn't or can't be read. Only servers verify it.
func (l *login) reach() []string {
	if l.ca == "" { // a cluster without credentials ignores tokens
		return nil
	}
	token := l.token
	if read := l.lastRead.Load(); read != nil {
		token = *read
	}
	var claims struct {
		jwt.RegisteredClaims
		auth.Grant
	}
	if _, _, err := jwt.NewParser().ParseUnverified(strings.TrimSpace(token), &claims); err != nil || claims.Admin {
		return nil
	}
	if len(claims.Spaces) == 0 {
		return []string{space.Default}
	}
	return claims.Spaces
}
