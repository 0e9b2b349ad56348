package resp

import (
	"bytes"
	"strconv"
)

// arrival follows a command that comes in pieces, so that it is parsed once, and not again for each piece.
type arrival struct {
	line     int // where its next line starts, which may be beyond what has come
	searched int // how far that line is known to have no end
	left     int // arguments whose lengths are still to come
}

// parse is the function of that name. Until it takes a command, each in must start with the one before.
func (a *arrival) parse(in []byte, limit int) (args [][]byte, rest []byte, err error) {
	if a.unfinished(in, limit) {
		return nil, in, nil
	}
	*a = arrival{}
	if args, rest, err = parse(in, limit); err == nil && len(rest) == len(in) {
		err = errMalformed
	}
	return args, rest, err
}

// unfinished reports false once the command is whole, or can't be right.
func (a *arrival) unfinished(in []byte, limit int) bool {
	for first := a.line == 0; first || a.left > 0; first = false {
		if len(in) <= a.line {
			return true
		}
		if !first && in[a.line] != '$' {
			return false
		}
		end := bytes.IndexByte(in[a.searched:], '\n')
		if end < 0 {
			a.searched = len(in)
			return true
		}
		if first && in[0] != '*' {
			return false
		}
		end += a.searched
		digits, ok := bytes.CutSuffix(in[a.line+1:end], []byte("\r"))
		n, err := strconv.Atoi(string(digits))
		switch {
		case !ok || err != nil || n < 0 || first && n > limit:
			return false
		case first:
			a.line, a.left = end+1, n
		default:
			a.line, a.left = end+1+min(n, maxCommand)+len("\r\n"), a.left-1
		}
		a.searched = a.line
	}
	return len(in) < a.line
}
