package api

import (
	"errors"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const everyStep = `{"steps": [
	{"op": "check", "name": "{r}/a", "if_version": "\"0aff\""},
	{"op": "put", "escaped_name": "{r}/%FF", "value_base64": "/wA=", "if_absent": true, "if_present": false, "ttl_ms": 1500},
	{"op": "put", "name": "{r}/é", "value": "\ud83d\ude00\ufffd\\ud800", "keep_ttl": true},
	{"op": "delete", "name": "{r}/c", "if_present": true},
	{"op": "add", "name": "{r}/d", "delta": -9007199254740993, "max": 0},
	{"op": "append", "name": "{r}/e", "value": "", "keep": 5},
	{"op": "trim", "name": "{r}/e", "through": 3},
	{"op": "delete_log", "name": "{r}/f"}
]}
`

func TestACommitIsReadAsPeopleSaveIt(t *testing.T) {
	binary, text := []byte{0xff, 0}, []byte("😀\ufffd\\ud800")
	want := Transaction(Commit, []Step{
		{Op: Check, Name: "{r}/a", If: IfVersion, Match: Version{0x0a, 0xff}},
		{Op: Put, Name: "{r}/\xff", Value: binary, Sum: Checksum(binary), If: IfAbsent, TTL: 1500 * time.Millisecond},
		{Op: Put, Name: "{r}/é", Value: text, Sum: Checksum(text), KeepTTL: true},
		{Op: Delete, Name: "{r}/c", If: IfPresent},
		{Op: Add, Name: "{r}/d", Delta: -9007199254740993, Bounds: Bounds{true, math.MinInt64, 0}},
		{Op: Retain, Name: "{r}/e", Keep: 5},
		{Op: Append, Name: "{r}/e", Value: []byte{}},
		{Op: Trim, Name: "{r}/e", Through: 3},
		{Op: DeleteLog, Name: "{r}/f"},
	})
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(everyStep)
	for _, saved := range []string{everyStep, "\ufeff" + strings.ReplaceAll(everyStep, "\n", "\r\n"), wide} {
		if got, err := ParseCommit("", []byte(saved)); err != nil || !reflect.DeepEqual(got, ParsedCommit{want, []int{0, 1, 2, 3, 4, 5, 5, 6, 7}}) {
			t.Errorf("%.20q gives %+v, %v", saved, got.Steps, err)
		}
	}
}

func TestADoubtfulCommitIsRefusedWithItsCause(t *testing.T) {
	step := func(rest string) string { return `{"steps": [{"name": "x", ` + rest + `}]}` }
	for text, cause := range map[string]string{
		" \n":                           "empty",
		everyStep + everyStep:           "line 11",
		everyStep[:90]:                  "unexpected end",
		`{“steps”: []}`:                 "U+201C",
		`[{"op": "delete"}]`:            `keys from "steps"`,
		`{"steps": []}`:                 "1 to 256 steps",
		`{"steps": [1], "if": []}`:      `unknown key "if"`,
		`{"steps": [{"op": "delete"}]}`: `either "name"`,
		`{"steps": [` + strings.Repeat("0,", 256) + `0]}`: "1 to 256 steps",

		step(`"op": "set"`):                                            `one of "add"`,
		step(`"op": "put"`):                                            `either "value"`,
		step(`"op": "put", "value": 5`):                                "must be a string",
		step(`"op": "put", "value": "\udc00\ud800"`):                   "surrogate",
		step(`"op": "put", "value": "\uD800\n\uDC00"`):                 "surrogate",
		step(`"op": "put", "value": "\ud83d\ude00\ude00"`):             "surrogate",
		step(`"op": "put", "value": "\ud800"`):                         "surrogate",
		step(`"op": "put", "value": "` + "\xe9" + `"`):                 "UTF-8",
		step(`"op": "put", "value": "", "value_base64": ""`):           `either "value"`,
		step(`"op": "put", "value": "", "ttl_ms": 0`):                  "from 1 to",
		step(`"op": "delete", "If_Absent": true`):                      "unknown key",
		step(`"op": "delete", "if_version": null`):                     "not null",
		step(`"op": "delete", "if_version": ""`):                       `use "if_absent"`,
		step(`"op": "delete", "if_absent": true, "if_absent": false`):  "twice",
		step(`"op": "delete", "if_present": false`):                    "its opposite",
		step(`"op": "delete", "if_absent": false`):                     "its opposite",
		step(`"op": "delete", "if_present": true, "if_version": "00"`): "one condition",
		step(`"op": "delete", "value": "v"`):                           `has no "value"`,
		step(`"op": "check"`):                                          "needs a condition",
		step(`"op": "add"`):                                            `needs "delta"`,
		step(`"op": "add", "delta": 1.5`):                              "whole number",
	} {
		if _, err := ParseCommit("", []byte(text)); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.80s: got %v, not %s", text, err, cause)
		}
	}
}

func FuzzParseCommit(f *testing.F) {
	f.Add([]byte(everyStep))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := ParseCommit("market", text); err != nil && !errors.Is(err, ErrInvalid) {
			t.Errorf("the error %v leaves the outcome in doubt", err)
		}
	})
}
