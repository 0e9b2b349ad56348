package resp

import (
	"fmt"
	"strings"

	"github.com/tidwall/redcon"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

type (
	status  string   // a simple string
	failure string   // an error in Redis's exact words
	push    []any    // a message that RESP3 sends out of band
	noList  struct{} // null, where a list was expected
)

const okay status = "OK"

// Redis's own words, since programs match them.
var (
	errSyntax     = invalid("syntax error")
	errNotInteger = invalid("value is not an integer or out of range")
)

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", api.ErrInvalid, fmt.Sprintf(format, args...))
}

func wrongArity(name string) error {
	return invalid("wrong number of arguments for '%s' command", strings.ToLower(name))
}

// reply encodes a value. Like every method in this file, it needs s.writing to be held.
func (s *session) reply(value any) {
	switch v := value.(type) {
	case nil:
		s.null("$-1\r\n")
	case noList:
		s.null("*-1\r\n")
	case failure:
		s.out = redcon.AppendError(s.out, string(v))
	case error:
		s.fail(v)
	case status:
		s.out = redcon.AppendString(s.out, string(v))
	case string:
		s.out = redcon.AppendBulkString(s.out, v)
	case []byte:
		s.out = redcon.AppendBulk(s.out, v)
	case int:
		s.out = redcon.AppendInt(s.out, int64(v))
	case int64:
		s.out = redcon.AppendInt(s.out, v)
	case []any:
		s.list('*', v)
	case push:
		if s.resp3 {
			s.list('>', v)
		} else {
			s.list('*', v)
		}
	default:
		panic(fmt.Sprintf("resp: a %T is no reply", v))
	}
	if len(s.out) >= flushAt {
		s.flush()
	}
}

func (s *session) null(inRESP2 string) {
	if s.resp3 {
		s.out = append(s.out, "_\r\n"...)
	} else {
		s.out = append(s.out, inRESP2...)
	}
}

func (s *session) list(kind byte, items []any) {
	s.out = fmt.Appendf(s.out, "%c%d\r\n", kind, len(items))
	for _, item := range items {
		s.reply(item)
	}
}

// fail replies with err, whose first word tells whether a write may have been applied.
func (s *session) fail(err error) {
	kind, word := frontend.Kind(err), "ERR"
	switch kind {
	case api.ErrUnavailable:
		word = "UNAVAILABLE"
	case api.ErrFull:
		word = "UNAVAILABLE full:"
	case api.ErrUnknown:
		word = "UNKNOWN"
	case api.ErrUnauthenticated:
		word = "NOAUTH"
	case api.ErrDenied:
		word = "NOPERM"
	}
	s.out = redcon.AppendError(s.out, word+" "+strings.TrimPrefix(err.Error(), kind.Error()+": "))
}

// pairs replies with a map, given as alternating keys and values.
func (s *session) pairs(items ...any) {
	if s.resp3 {
		s.out = fmt.Appendf(s.out, "%%%d\r\n", len(items)/2)
	} else {
		s.out = redcon.AppendArray(s.out, len(items))
	}
	for _, item := range items {
		s.out = redcon.AppendAny(s.out, item)
	}
}
