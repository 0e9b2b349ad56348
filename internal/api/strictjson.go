package api

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/theseus-mem/theseus/internal/textfile"
)

// Left to itself, encoding/json takes a key in any case, the last of two, null for nothing, and U+FFFD
// for what isn't Unicode. Each could drop a condition or change a value, so this file refuses them.

// jsonDocument returns the one JSON value of a text, as editors and shells save it.
func jsonDocument(text []byte) (value json.RawMessage, err error) {
	text, _ = io.ReadAll(textfile.NewReader(bytes.NewReader(text))) // it replaces what it can't decode
	switch {
	case !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0:
		return nil, errors.New("the JSON must be saved as UTF-8")
	case len(bytes.TrimSpace(text)) == 0:
		return nil, errors.New("the input is empty")
	}
	err = json.Unmarshal(text, &value)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		at := max(syntax.Offset-1, 0)
		if r, size := utf8.DecodeRune(text[at:]); size > 1 { // its own message has only the first byte
			err = fmt.Errorf("invalid character %#U", r)
		}
		return nil, fmt.Errorf("this is not one JSON document: line %d: %v", 1+bytes.Count(text[:at], []byte("\n")), err)
	}
	return value, err
}

// jsonObject has the members of an object. It keeps its first error, after which it has none.
type jsonObject struct {
	members map[string]json.RawMessage
	err     error
}

// parseObject takes well-formed JSON.
func parseObject(value json.RawMessage, known ...string) *jsonObject {
	o, d := &jsonObject{members: map[string]json.RawMessage{}}, json.NewDecoder(bytes.NewReader(value))
	if first, _ := d.Token(); first != json.Delim('{') {
		o.fail("expected an object with keys from %s", quoteAll(known))
	}
	for o.err == nil && d.More() {
		token, _ := d.Token()
		key, _ := token.(string)
		var member json.RawMessage
		if o.err = d.Decode(&member); !slices.Contains(known, key) {
			o.fail("unknown key %.40q; the keys here are %s", key, quoteAll(known))
		} else if o.members[key] != nil {
			o.fail("the key %q is given twice", key)
		}
		o.members[key] = member
	}
	return o
}

func quoteAll(words []string) string { return `"` + strings.Join(words, `", "`) + `"` }

func (o *jsonObject) fail(format string, args ...any) {
	o.err = cmp.Or(o.err, fmt.Errorf(format, args...))
}

// hasHalfPair reports whether a well-formed JSON string escapes half of a surrogate pair.
func hasHalfPair(text []byte) bool {
	var high rune // the escape just before, if it is the first half
	for i := 0; i < len(text); i++ {
		var unit rune
		if text[i] == '\\' {
			if i++; text[i] == 'u' {
				var code [2]byte
				_, _ = hex.Decode(code[:], text[i+1:i+5])
				unit, i = rune(code[0])<<8|rune(code[1]), i+4
			}
		}
		if high != 0 && utf16.DecodeRune(high, unit) == utf8.RuneError {
			return true
		} else if high == 0 && utf16.IsSurrogate(unit) {
			high = unit
		} else {
			high = 0
		}
	}
	return false
}

// get reports whether there is such a member. kind says what fits into.
func (o *jsonObject) get(key, kind string, into any) bool {
	member := o.members[key]
	if member == nil || o.err != nil {
		return false
	}
	if string(member) == "null" || json.Unmarshal(member, into) != nil {
		o.fail("%q must be %s, not %.40s", key, kind, member)
	} else if text, ok := into.(*string); ok && strings.ContainsRune(*text, utf8.RuneError) && hasHalfPair(member) {
		o.fail("%q has half a surrogate pair", key)
	}
	return o.err == nil
}

func (o *jsonObject) flag(key string) (set bool) { return o.get(key, "true or false", &set) && set }

// number is zero if the member is missing.
func (o *jsonObject) number(key string, least, most int64) (n int64) {
	if o.get(key, "a whole number of up to 64 bits", &n) && (n < least || n > most) {
		o.fail("%q must be from %d to %d, not %d", key, least, most, n)
	}
	return n
}

// bytes reads a string that is either plain, or else encoded under another key.
func (o *jsonObject) bytes(plain, encoded string, decode func(string) ([]byte, error)) []byte {
	var text string
	isPlain, isEncoded := o.get(plain, "a string", &text), o.get(encoded, "a string", &text)
	if isPlain == isEncoded {
		o.fail("give either %q or %q", plain, encoded)
	}
	if !isEncoded {
		return []byte(text)
	}
	decoded, err := decode(text)
	if err != nil {
		o.fail("%q: %v", encoded, err)
	}
	return decoded
}

// list has the items of a member that must be an array.
func (o *jsonObject) list(key string, most int) (items []json.RawMessage) {
	d := json.NewDecoder(bytes.NewReader(o.members[key]))
	for first, _ := d.Token(); o.err == nil && first == json.Delim('[') && len(items) <= most && d.More(); {
		var item json.RawMessage
		o.err = d.Decode(&item)
		items = append(items, item)
	}
	if len(items) == 0 || len(items) > most {
		o.fail("%q must be a list of 1 to %d %s", key, most, key)
		return nil
	}
	return items
}
