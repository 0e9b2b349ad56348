package resp

import (
	"context"
	"net"
	"strconv"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// minPage overrides a smaller COUNT, which is only a hint, since each page costs a round trip.
const minPage, defaultCount = 100, 10_000

var errCursor = invalid("invalid cursor: it is too old, or from another server; start again at 0")

// cursorOwner is the token's subject, or without credentials the client's host.
func (s *session) cursorOwner() string {
	if subject := s.pass.Subject(); subject != "" {
		return subject
	}
	host, _, _ := net.SplitHostPort(s.conn.RemoteAddr().String())
	return host
}

// scan lists the names that start as the pattern does, and keeps those that match it.
func (s *session) scan(args [][]byte) any {
	if len(args) == 0 {
		return wrongArity("SCAN")
	}
	cursor, ok := s.frontend.cursors.lookUp(args[0])
	if !ok {
		return errCursor
	}
	pattern, limit, wantsStrings := "*", int64(defaultCount), true
	for args = args[1:]; len(args) > 0; args = args[2:] {
		switch word := strings.ToUpper(string(args[0])); {
		case len(args) == 1:
			return errSyntax
		case word == "MATCH" && len(args[1]) <= maxPattern:
			pattern = string(args[1])
		case word == "TYPE":
			wantsStrings = strings.EqualFold(string(args[1]), "string")
		case word == "COUNT":
			if limit, ok = integer(args[1]); !ok || limit < 1 {
				return errNotInteger
			}
		default:
			return errSyntax
		}
	}
	if !wantsStrings {
		return []any{"0", []any{}}
	}
	ctx, cancel := context.WithTimeout(context.Background(), frontend.Timeout)
	defer cancel()
	prefix, _ := literalPrefix(pattern)
	prefix, err := api.Qualify(s.database.space, prefix)
	if err != nil {
		return err
	}
	page, err := s.frontend.slowCalls.List(ctx, s.pass, s.frontend.backend, prefix, cursor, int(min(max(limit, minPage), api.MaxPage)))
	if err != nil {
		return err
	}
	var names []any
	for _, name := range page.Names {
		if ok, err := s.match(pattern, name); err != nil {
			return err
		} else if ok {
			names = append(names, api.Plain(name))
		}
	}
	return []any{strconv.FormatUint(s.frontend.cursors.number(s.cursorOwner(), page.Cursor), 10), names}
}
