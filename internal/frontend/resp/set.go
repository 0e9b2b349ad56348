package resp

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

var errTooLarge = invalid("string exceeds maximum allowed size of %d bytes", api.MaxValue)

// setOptions are what follows SET's value.
type setOptions struct {
	condition string // NX, XX, IFEQ, IFNE or empty
	compared  []byte
	get       bool
	keepTTL   bool
	ttl       time.Duration // negative if the time has passed
}

func parseSetOptions(c *call, args [][]byte) (o setOptions, err error) {
	for ; len(args) > 0; args = args[1:] {
		word := strings.ToUpper(string(args[0]))
		unit, isExpiry := expiryOptions[word]
		switch {
		case word == "GET":
			o.get = true
		case (word == "NX" || word == "XX") && (o.condition == "" || o.condition == word):
			o.condition = word
		case (word == "IFEQ" || word == "IFNE") && o.condition == "" && len(args) > 1:
			args = args[1:]
			o.condition, o.compared = word, args[0]
		case word == "KEEPTTL" && o.ttl == 0:
			o.keepTTL = true
		case isExpiry && o.ttl == 0 && !o.keepTTL && len(args) > 1:
			args = args[1:]
			if o.ttl, err = unit.parsePositive(c, args[0]); err != nil {
				return o, err
			}
		default:
			return o, errSyntax
		}
	}
	return o, nil
}

func (o setOptions) holdFor(old object) bool {
	switch o.condition {
	case "NX":
		return !old.exists
	case "XX":
		return old.exists
	case "IFEQ":
		return old.exists && bytes.Equal(old.value, o.compared)
	case "IFNE":
		return !old.exists || !bytes.Equal(old.value, o.compared)
	}
	return true
}

func (o setOptions) request(value []byte) *api.Request {
	if o.ttl < 0 {
		return &api.Request{Op: api.Delete}
	}
	req := put(value)
	req.TTL, req.KeepTTL = o.ttl, o.keepTTL
	return req
}

func set(c *call) any {
	o, err := parseSetOptions(c, c.args[2:])
	if err != nil {
		return err
	}
	return c.set(c.args[1], o)
}

func (c *call) set(value []byte, o setOptions) any {
	if !o.get && !strings.HasPrefix(o.condition, "IF") {
		req := o.request(value)
		switch o.condition {
		case "NX":
			req.If = api.IfAbsent
		case "XX":
			req.If = api.IfPresent
		}
		return c.write(req, okay, nil)
	}
	return c.modify(func(old object) (write *api.Request, reply any) {
		if o.holdFor(old) {
			write, reply = o.request(value), okay
		}
		if o.get {
			reply = old.valueOrNull()
		}
		return write, reply
	})
}

func setNX(c *call) any {
	req := put(c.args[1])
	req.If = api.IfAbsent
	return c.write(req, 1, 0)
}

func setEX(c *call) any {
	ttl, err := unitOf(c.name).parsePositive(c, c.args[1])
	if err != nil {
		return err
	}
	return c.set(c.args[2], setOptions{ttl: ttl})
}

func getSet(c *call) any { return c.set(c.args[1], setOptions{get: true}) }

func getDel(c *call) any {
	return c.modify(func(old object) (*api.Request, any) {
		if !old.exists {
			return nil, nil
		}
		return &api.Request{Op: api.Delete}, old.value
	})
}

func appendTo(c *call) any {
	return c.modify(func(old object) (*api.Request, any) {
		size := len(old.value) + len(c.args[1])
		if size > api.MaxValue {
			return nil, errTooLarge
		}
		return c.editCopy(slices.Concat(old.value, c.args[1]), size)
	})
}

func setRange(c *call) any {
	offset, ok := integer(c.args[1])
	switch patch := c.args[2]; {
	case !ok:
		return errNotInteger
	case offset < 0:
		return invalid("offset is out of range")
	case len(patch) == 0:
		return strlen(c)
	case offset > int64(api.MaxValue-len(patch)):
		return errTooLarge
	default:
		return c.modify(func(old object) (*api.Request, any) {
			value := padded(old.value, int(offset)+len(patch))
			copy(value[offset:], patch)
			return c.editCopy(value, len(value))
		})
	}
}

func setBit(c *call) any {
	index, mask, err := bitAt(c.args[1])
	if err != nil {
		return err
	}
	bit := string(c.args[2])
	if bit != "0" && bit != "1" {
		return invalid("bit is not an integer or out of range")
	}
	return c.modify(func(old object) (*api.Request, any) {
		value := padded(old.value, index+1)
		was := count(value[index]&mask != 0)
		if value[index] &^= mask; bit == "1" {
			value[index] |= mask
		}
		return c.editCopy(value, was)
	})
}

// editCopy decides to store a value that the command has built. The value can be far
// larger than the command's arguments, so it is charged to the connection.
func (c *call) editCopy(value []byte, reply any) (*api.Request, any) {
	if !c.hold(len(value)) {
		return nil, errNoRoom
	}
	return edit(value), reply
}

// padded returns a copy of value, filled with zeros to at least size bytes.
func padded(value []byte, size int) []byte {
	longer := make([]byte, max(size, len(value)))
	copy(longer, value)
	return longer
}
