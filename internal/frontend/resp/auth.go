package resp

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/socket/connlimit"
)

const (
	// maxTries makes an attacker connect again, which costs it more than a forged token costs us.
	maxTries = 3
	// maxCommandsBeforeAuth bounds the refusals, which are many times longer than a short command.
	maxCommandsBeforeAuth = 64
)

var errNoAuth = fmt.Errorf("%w: Authentication required. The password is a token", api.ErrUnauthenticated)

// awaitToken admits the client at once if the server asks for none.
func (s *session) awaitToken() {
	if s.frontend.gate == nil {
		s.objects = s.caller.Guard(s.frontend.backend)
		return
	}
	s.admitBy = time.Now().Add(frontend.Timeout)
	s.conn.SetWriteDeadline(s.admitBy) // for TLS's handshake
}

// parse takes the next command from in, within the bounds for a client that has or hasn't authenticated.
func (s *session) parse(in []byte) (args [][]byte, rest []byte, err error) {
	if s.objects != nil {
		return s.arrival.parse(in, maxArgs)
	}
	if args, rest, err = s.arrival.parse(in, maxArgsBeforeAuth); len(args) > 0 {
		s.early++
	}
	if err == errTooManyArgs || s.early > maxCommandsBeforeAuth {
		err = errNoAuth
	}
	return args, rest, err
}

// auth ignores the user's name, since the token has its own.
func (s *session) auth(args [][]byte) {
	switch {
	case s.frontend.gate == nil:
		s.fail(invalid("AUTH called without any password configured"))
	case len(args) != 1 && len(args) != 2:
		s.fail(invalid("wrong number of arguments for 'auth' command"))
	case s.present(string(args[len(args)-1])):
		s.reply(okay)
	}
}

// helloAuth takes the token of HELLO 3 AUTH user token. False means that it has replied with an error.
func (s *session) helloAuth(args [][]byte) bool {
	for i := 1; s.frontend.gate != nil && i+2 < len(args); i += 2 {
		if strings.EqualFold(string(args[i]), "AUTH") {
			return s.present(string(args[i+2]))
		}
	}
	if s.objects == nil {
		s.fail(errNoAuth)
	}
	return s.objects != nil
}

// present admits the client or renews its token. False means that it has replied with an error.
func (s *session) present(token string) bool {
	var err error
	if s.objects != nil {
		err = s.pass.Renew(token)
	} else {
		err = s.admit(token)
	}
	if errors.Is(err, api.ErrUnauthenticated) {
		s.out = redcon.AppendError(s.out, "WRONGPASS "+err.Error())
	} else if err != nil {
		s.fail(err)
	}
	if s.objects == nil {
		s.tries++
		s.quit = s.tries >= maxTries
	}
	return err == nil
}

func (s *session) admit(token string) error {
	pass, err := s.frontend.gate.Connect(token, s.lapse)
	if err != nil {
		return err
	}
	if err := connlimit.Of(s.conn).AdmitClient(); err != nil {
		pass.Close()
		return err
	}
	s.pass, s.objects = pass, pass.Objects(s.caller.Guard(s.frontend.backend)) // the pass may read before it writes
	s.account.Bill(pass)
	s.watching.Bill(pass)
	return nil
}

// lapse ends the connection after the commands that have been read.
func (s *session) lapse(error) {
	s.lapsed.Store(true)
	s.conn.SetReadDeadline(time.Now())
}
