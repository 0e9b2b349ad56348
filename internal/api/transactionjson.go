package api

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
)

// This file is the JSON of transactions and logs, which HTTP and the command line share.

// MaxTransactionJSON has room for the largest values with every byte escaped.
const MaxTransactionJSON = 8 * MaxTransactionBytes

// CommittedJSON is the answer to a transaction that was applied.
type CommittedJSON struct {
	Version string  `json:"version,omitempty"`
	Totals  []int64 `json:"totals"`
}

// DescribeCommit takes a Result's Version, and its Receipt's Totals.
func DescribeCommit(version Version, totals []int64) CommittedJSON {
	return CommittedJSON{hex.EncodeToString(version), append([]int64{}, totals...)}
}

// FailedStepJSON says which step of a transaction failed, counting from 0, and what its name holds.
type FailedStepJSON struct {
	Step    int        `json:"step"`
	Current ObjectJSON `json:"current"`
}

// EntryJSON is an entry of a log. Of an object, it has only the value.
type EntryJSON struct {
	Number int64 `json:"number"`
	ObjectJSON
	Writer string    `json:"writer,omitempty"`
	Time   time.Time `json:"time,omitzero"`
}

// DescribeEntry shows all of an entry.
func DescribeEntry(number int64, value []byte, writer string, at time.Time) EntryJSON {
	return EntryJSON{number, ObjectJSON{}.WithState(value, false), writer, at.UTC()}
}

// RetentionJSON is how much a log keeps. It lacks a limit that isn't set.
type RetentionJSON struct {
	Keep int64 `json:"keep,omitempty"`
	TTL  int64 `json:"ttl_ms,omitempty"`
}

// DescribeRetention takes zero for no limit.
func DescribeRetention(keep int64, ttl time.Duration) RetentionJSON {
	return RetentionJSON{keep, ttl.Milliseconds()}
}

// stepForms has each op's keys, beside its name. It must have the one that it needs, if any.
var stepForms = map[string]struct {
	op         Op
	needs, may string
}{
	"check":      {Check, "", conditionKeys},
	"put":        {Put, "", "value value_base64 ttl_ms keep_ttl " + conditionKeys},
	"delete":     {Delete, "", conditionKeys},
	"add":        {Add, "delta", "ttl_ms min max " + conditionKeys},
	"append":     {Append, "", "value value_base64 ttl_ms keep"},
	"retain":     {Retain, "", "ttl_ms keep"},
	"trim":       {Trim, "through", ""},
	"delete_log": {DeleteLog, "", ""},
}

const (
	commonKeys    = "op name escaped_name "
	conditionKeys = "if_version if_absent if_present"
	allStepKeys   = commonKeys + "value value_base64 delta min max ttl_ms keep_ttl keep through " + conditionKeys
)

// A ParsedCommit is a valid Commit, whose text may have had fewer steps: an append that says how much to keep is a Retain and an Append.
type ParsedCommit struct {
	Request
	AsWritten []int // for each step, the index of the text's
}

// ParseCommit returns what a text such as {"steps": [{"op": "delete", "name": "x"}]} asks for in a space.
func ParseCommit(in string, text []byte) (ParsedCommit, error) {
	items, err := parseList(text, "steps", MaxTransactionSteps, `{"steps": [{"op": "put", "name": "{room}/lamp", "value": "on"}]}`)
	if err != nil {
		return ParsedCommit{}, err
	}
	var steps []Step
	var asWritten []int
	for i, item := range items {
		o := parseObject(item, strings.Fields(allStepKeys)...)
		s := o.step()
		if o.err != nil {
			return ParsedCommit{}, fmt.Errorf("step %d: %w: %v", i, ErrInvalid, o.err)
		}
		s.Name, err = Qualify(in, s.Name)
		parts := []Step{s}
		if s.Op == Append {
			parts = AppendSteps(s.Name, s.Value, logs.Retention{Keep: s.Keep, TTL: s.TTL})
		}
		for _, part := range parts {
			steps, asWritten, err = append(steps, part), append(asWritten, i), cmp.Or(err, part.validate(Commit))
		}
		if err != nil {
			return ParsedCommit{}, fmt.Errorf("step %d: %w", i, err)
		}
	}
	req := Transaction(Commit, steps)
	return ParsedCommit{req, asWritten}, req.Validate()
}

// ParseNames returns the plain names in a text such as {"names": ["x"]}.
func ParseNames(text []byte) ([]string, error) {
	items, err := parseList(text, "names", MaxTransactionNames, `{"names": ["{room}/lamp", "{room}/door"]}`)
	names := make([]string, len(items))
	for i, item := range items {
		if o := (jsonObject{members: map[string]json.RawMessage{"names": item}}); !o.get("names", "a list of strings", &names[i]) {
			return nil, fmt.Errorf("%w: %v", ErrInvalid, o.err)
		}
	}
	return names, err
}

// parseList is for a document whose only member is a list.
func parseList(text []byte, key string, most int, example string) (items []json.RawMessage, err error) {
	document, err := jsonDocument(text)
	if err == nil {
		o := parseObject(document, key)
		items = o.list(key, most)
		err = o.err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %v. The form is %s", ErrInvalid, err, example)
	}
	return items, nil
}

func (o *jsonObject) step() Step {
	s := Step{Op: o.op()}
	s.Name = string(o.bytes("name", "escaped_name", func(text string) ([]byte, error) {
		name, err := url.PathUnescape(text)
		return []byte(name), err
	}))
	if s.Op == Put || s.Op == Append {
		s.Value = o.bytes("value", "value_base64", base64.StdEncoding.DecodeString)
		s.Sum = Checksum(s.Value)
	}
	s.If, s.Match = o.condition()
	s.TTL, s.KeepTTL = time.Duration(o.number("ttl_ms", 1, MaxTTL.Milliseconds()))*time.Millisecond, o.flag("keep_ttl")
	s.Delta, s.Keep, s.Through = o.number("delta", math.MinInt64, math.MaxInt64), o.number("keep", 1, math.MaxInt64), o.number("through", 0, math.MaxInt64)
	if o.members["min"] != nil {
		s.Bounds = s.Bounds.AtLeast(o.number("min", math.MinInt64, math.MaxInt64))
	}
	if o.members["max"] != nil {
		s.Bounds = s.Bounds.AtMost(o.number("max", math.MinInt64, math.MaxInt64))
	}
	return s
}

// op also checks that the step's keys go with it.
func (o *jsonObject) op() Op {
	var word string
	o.get("op", "a string", &word)
	form, known := stepForms[word]
	if !known {
		o.fail(`"op" must be one of %s, not %.40q`, quoteAll(slices.Sorted(maps.Keys(stepForms))), word)
	}
	allowed := strings.Fields(commonKeys + form.needs + " " + form.may)
	for _, key := range slices.Sorted(maps.Keys(o.members)) {
		if !slices.Contains(allowed, key) {
			o.fail("%q has no %q; its keys are %s", word, key, quoteAll(allowed))
		}
	}
	if form.needs != "" && o.members[form.needs] == nil {
		o.fail("%q needs %q", word, form.needs)
	}
	return form.op
}

func (o *jsonObject) condition() (condition Condition, match Version) {
	given := 0
	if text := ""; o.get("if_version", "a string", &text) {
		var err error
		if match, err = hex.DecodeString(strings.Trim(text, `"`)); err != nil || len(match) == 0 { // an ETag has the quotes
			o.fail(`"if_version" must be an object's "version", not %.80q; for one that doesn't exist, use "if_absent"`, text)
		}
		condition, given = IfVersion, given+1
	}
	if o.flag("if_absent") {
		condition, given = IfAbsent, given+1
	}
	if o.flag("if_present") {
		condition, given = IfPresent, given+1
	}
	if given > 1 {
		o.fail("a step can have only one condition")
	} else if given == 0 && (o.members["if_absent"] != nil || o.members["if_present"] != nil) {
		o.fail(`a condition that is false could mean its opposite, or none: write "if_absent": true or "if_present": true, or leave it out`)
	}
	return condition, match
}
