package auth

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// A token's claims are signed by the application's own login service, so a bug there
// must not grant more than was meant. encoding/json is too forgiving for that. It matches
// keys in any case, lets a repeated key win, and turns null into "", which as a prefix
// covers every name. So claims are read strictly here, and any doubt refuses the token.

// rawClaims keeps a payload unparsed until its signature has been checked.
type rawClaims struct {
	jwt.RegisteredClaims
	text []byte
}

func (c *rawClaims) UnmarshalJSON(text []byte) error {
	c.text = bytes.Clone(text)
	return nil
}

// parseClaims ignores claims that it doesn't know, as RFC 7519 asks.
func parseClaims(text []byte) (*verified, error) {
	v := new(verified)
	fields := map[string]func([]byte) error{
		"sub": into(&v.Subject), "exp": intoTime(&v.Expires), "nbf": intoTime(&v.notBefore),
		"spaces": intoList(&v.Spaces, "space"), "monitor": into(&v.Monitor), "admin": into(&v.Admin), "limits": v.Limits.parse, "quota": v.Quota.parse,
	}
	fields["iat"] = func(text []byte) error {
		_ = intoTime(&v.Issued)(text) // a doubtful one leaves the token undated, which only a revocation minds
		return nil
	}
	for _, verb := range v.Verbs() {
		fields[verb.Name], fields[verb.Name+"_each"] = intoList(verb.Prefixes, "prefix"), intoList(verb.Each, "prefix")
	}
	err := parseObject(text, true, fields)
	if err == nil && (tidied(v.Subject) == "" || v.Expires.IsZero()) {
		err = errors.New("a token needs the claims sub and exp")
	}
	v.Limits = v.Limits.filled(v.Admin)
	return v, cmp.Or(err, v.check())
}

func (l *Limits) parse(text []byte) error { return parsePositives(text, l.byName()) }

// parsePositives refuses a limit that it doesn't know, since ignoring a misspelt one would lift it.
func parsePositives(text []byte, byName map[string]*int) error {
	fields := map[string]func([]byte) error{}
	for name, limit := range byName {
		fields[name] = func(text []byte) error {
			if json.Unmarshal(text, limit) != nil || *limit < 1 {
				return errors.New("it must be a positive integer")
			}
			return nil
		}
	}
	return parseObject(text, false, fields)
}

// parseObject gives each member of a JSON object to the function for its exact key.
// A member that is null counts as absent.
func parseObject(text []byte, othersAllowed bool, fields map[string]func([]byte) error) error {
	in := json.NewDecoder(bytes.NewReader(text))
	if open, _ := in.Token(); open != json.Delim('{') {
		return errors.New("it must be an object")
	}
	seen := map[string]bool{}
	for in.More() {
		token, err := in.Token()
		var value json.RawMessage
		if err := errors.Join(err, in.Decode(&value)); err != nil {
			return err
		}
		key, _ := token.(string)
		parse := fields[key]
		switch {
		case seen[key]:
			return fmt.Errorf("%.40q is given twice", key)
		case parse == nil && fields[strings.ToLower(key)] != nil:
			return fmt.Errorf("%q must be in lower case", key)
		case parse == nil && !othersAllowed:
			return fmt.Errorf("%.40q is unknown", key)
		case parse != nil && string(value) != "null":
			if err := parse(value); err != nil {
				return fmt.Errorf("%s: %w", key, err)
			}
		}
		seen[key] = true
	}
	return nil
}

func into(target any) func([]byte) error {
	return func(text []byte) error { return json.Unmarshal(text, target) }
}

func intoTime(t *time.Time) func([]byte) error {
	return func(text []byte) error {
		var number json.Number
		err := json.Unmarshal(text, &number)
		seconds, outOfRange := number.Float64()
		if err != nil || outOfRange != nil || seconds < 0 || seconds >= 1e11 { // the year 5138, or 1973 in milliseconds
			return errors.New("it must be in seconds since 1970")
		}
		*t = time.Unix(int64(seconds), 0)
		return nil
	}
}

func intoList(list *[]string, of string) func([]byte) error {
	return func(text []byte) error {
		var given []*string
		if err := json.Unmarshal(text, &given); err != nil {
			return errors.New("it must be a list of strings")
		}
		for _, item := range given {
			if item == nil {
				return fmt.Errorf("null is not a %s", of)
			}
			*list = append(*list, *item)
		}
		return nil
	}
}
