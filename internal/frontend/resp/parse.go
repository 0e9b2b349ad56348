package resp

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidwall/redcon"

	"github.com/theseus-mem/theseus/internal/api"
)

// Each argument costs a slice header of 24 bytes and may take only 2 on the wire, so
// the number of arguments is bounded as well as the size of a command.
const (
	maxArgs     = 4096
	argOverhead = 64 // what the pipeline keeps for an argument, beside its bytes
	// maxArgsBeforeAuth is ample for HELLO 3 AUTH user token SETNAME name.
	maxArgsBeforeAuth = 16
)

var (
	errMalformed   = fmt.Errorf("%w: protocol error", api.ErrInvalid)
	errQuotes      = fmt.Errorf("%w: protocol error: unbalanced quotes in request", api.ErrInvalid)
	errTooManyArgs = fmt.Errorf("%w: the command has too many arguments", api.ErrInvalid)
)

// parse takes one command of up to limit arguments from in. If there is no whole one,
// rest is all of in. The arguments are parts of in.
func parse(in []byte, limit int) (args [][]byte, rest []byte, err error) {
	line, rest, whole := bytes.Cut(in, []byte("\n"))
	if !whole {
		return nil, in, nil
	}
	line = bytes.TrimSuffix(line, []byte("\r"))
	switch in[0] {
	case '$': // a bulk string is no command
		return nil, nil, errMalformed
	case '*':
		count, err := strconv.Atoi(string(line[1:]))
		if err != nil {
			return nil, nil, errMalformed
		}
		if count > limit {
			return nil, nil, errTooManyArgs
		}
		return parseArray(in)
	}
	args, err = splitInline(line, limit)
	return args, rest, err
}

func parseArray(in []byte) (args [][]byte, rest []byte, err error) {
	defer func() {
		if recover() != nil { // redcon indexes by the lengths that it is given, even negative ones
			err = errMalformed
		}
	}()
	complete, args, _, rest, err := redcon.ReadNextCommand(in, nil)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %v", api.ErrInvalid, err)
	}
	if !complete {
		return nil, in, nil
	}
	return args, rest, nil
}

// blanks part the words of an inline command.
const blanks = " \t\r"

// splitInline cuts a command as a person would type it into words, in place, by Redis's rules. It is
// not left to redcon, which has other escapes, and allocates the length of the line for each word.
func splitInline(line []byte, limit int) (words [][]byte, err error) {
	for {
		if line = bytes.TrimLeft(line, blanks); len(line) == 0 {
			return words, nil
		}
		if len(words) == limit {
			return nil, errTooManyArgs
		}
		var word []byte
		if line[0] == '"' || line[0] == '\'' {
			if word, line, err = unquote(line); err != nil {
				return nil, err
			}
		} else {
			end := bytes.IndexAny(line, blanks)
			if end < 0 {
				end = len(line)
			}
			if word, line = line[:end], line[end:]; bytes.ContainsAny(word, `"'`) {
				return nil, errQuotes
			}
		}
		words = append(words, word)
	}
}

// unquote takes the quoted word at the start of line. The word overwrites its own quoted form.
func unquote(line []byte) (word, rest []byte, err error) {
	quote, word := line[0], line[:0]
	for rest = line[1:]; len(rest) > 0; {
		c, length := rest[0], 1
		if c == quote {
			if rest = rest[1:]; len(rest) > 0 && strings.IndexByte(blanks, rest[0]) < 0 {
				break
			}
			return word, rest, nil
		}
		if c == '\\' && len(rest) > 1 && (quote == '"' || rest[1] == quote) { // single quotes have no other escape
			c, length = unescape(rest)
		}
		word, rest = append(word, c), rest[length:]
	}
	return nil, nil, errQuotes
}

// unescape reads the escape at the start of text, which has a backslash and at least one more byte.
func unescape(text []byte) (c byte, length int) {
	if text[1] == 'x' && len(text) >= 4 {
		if n, err := strconv.ParseUint(string(text[2:4]), 16, 8); err == nil {
			return byte(n), 4
		}
	}
	if i := strings.IndexByte("nrtba", text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}
