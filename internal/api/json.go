package api

import (
	"encoding/hex"
	"net/url"
	"unicode/utf8"
)

// ObjectJSON is how the HTTP frontend and the command line show an object. A JSON string can
// hold only Unicode, so a value that isn't UTF-8 is in base64, and such a name is percent-encoded.
type ObjectJSON struct {
	Name    string  `json:"name,omitempty"`
	Escaped string  `json:"escaped_name,omitempty"`
	Version string  `json:"version,omitempty"`
	Value   *string `json:"value,omitempty"`
	Base64  []byte  `json:"value_base64,omitempty"`
	TTL     int64   `json:"ttl_ms,omitempty"`
	Absent  bool    `json:"absent,omitempty"`
}

// Describe names an object, and its version if that isn't empty.
func Describe(name string, version Version) ObjectJSON {
	o := ObjectJSON{Name: name, Version: hex.EncodeToString(version)}
	if !utf8.ValidString(name) {
		o.Name, o.Escaped = "", url.PathEscape(name)
	}
	return o
}

// WithState adds that the object is absent, or else its value, even if that is empty.
func (o ObjectJSON) WithState(value []byte, absent bool) ObjectJSON {
	switch {
	case absent:
		o.Absent = true
	case utf8.Valid(value):
		o.Value = new(string(value))
	default:
		o.Base64 = value
	}
	return o
}
