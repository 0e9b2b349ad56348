package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api/operation"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Right is something that a token can allow.
type Right = operation.Right

// The rights, which package operation explains.
const (
	Admin   = operation.Admin
	Monitor = operation.Monitor
	Read    = operation.Read
	Write   = operation.Write
	Own     = operation.Own
	Add     = operation.Add
	Append  = operation.Append
	Change  = operation.SomeChange
	Holder  = operation.Holder
	Anyone  = operation.Anyone
)

// Grant is what a token says.
//
// A server ignores the claims that it doesn't know. So none may take a right away, or change what another means.
type Grant struct {
	Subject string    `json:"-"` // who is counted against the limits
	Expires time.Time `json:"-"`
	Issued  time.Time `json:"-"` // Sign takes zero for now

	// Prefixes, which are plain text.
	Read   []string `json:"read,omitempty"`
	Write  []string `json:"write,omitempty"`
	Own    []string `json:"own,omitempty"`
	Add    []string `json:"add,omitempty"`
	Append []string `json:"append,omitempty"`

	// Prefixes whose tag ends in a star, as in "{room-*}/players/ada/".
	ReadEach   []string `json:"read_each,omitempty"`
	WriteEach  []string `json:"write_each,omitempty"`
	OwnEach    []string `json:"own_each,omitempty"`
	AddEach    []string `json:"add_each,omitempty"`
	AppendEach []string `json:"append_each,omitempty"`

	Spaces  []string `json:"spaces,omitempty"` // where the prefixes apply; none means the default space
	Monitor bool     `json:"monitor,omitempty"`
	Admin   bool     `json:"admin,omitempty"`
	Limits  Limits   `json:"limits,omitzero"`
	Quota   Quota    `json:"quota,omitzero"`
}

// A Verb is a right that applies under prefixes, with a grant's two lists of those.
type Verb struct {
	Right          Right
	Name           string // of its claim and its flag
	Prefixes, Each *[]string
}

// Verbs returns all that there are.
func (g *Grant) Verbs() [5]Verb {
	return [...]Verb{
		{Read, "read", &g.Read, &g.ReadEach}, {Write, "write", &g.Write, &g.WriteEach},
		{Own, "own", &g.Own, &g.OwnEach}, {Add, "add", &g.Add, &g.AddEach}, {Append, "append", &g.Append, &g.AppendEach},
	}
}

// Texts returns the prefixes of every verb.
func (g *Grant) Texts() (all []string) {
	for _, v := range g.Verbs() {
		all = slices.Concat(all, *v.Prefixes, *v.Each)
	}
	return all
}

// allows matches prefixes against the name within its space, so no prefix leads out of the grant's spaces.
func (g *Grant) allows(right Right, qualified string) bool {
	switch {
	case g.Admin, right == Holder, right == Anyone:
		return true
	case right == Admin, right == Monitor:
		return right == Monitor && g.Monitor
	}
	in, name := space.Split(qualified)
	if !g.reaches(in) {
		return false
	}
	isMark := strings.HasPrefix(name, space.MarksPrefix) // any value there closes a place, which is more than to own or add
	for _, v := range g.Verbs() {
		if isMark && v.Right != Read && v.Right != Write {
			continue
		}
		if (v.Right == right || right == Change && v.Right != Read) && v.widest(name) <= len(name) {
			return true
		}
	}
	return false
}

// widest is the length of the shortest start of a name that one of the prefixes stands for. It is beyond the name if none covers that.
func (v Verb) widest(name string) int {
	n := len(name) + 1
	for _, prefix := range *v.Prefixes {
		if strings.HasPrefix(name, prefix) {
			n = min(n, len(prefix))
		}
	}
	for _, pattern := range *v.Each { // the star stands for the rest of the name's tag, and for nothing after that
		before, after, _ := strings.Cut(pattern, "*}")
		rest, begins := strings.CutPrefix(name, before)
		tag, rest, closed := strings.Cut(rest, "}")
		if begins && closed && strings.HasPrefix(rest, after) && (tag != "" || !strings.HasSuffix(before, "{")) {
			n = min(n, len(name)-len(rest)+len(after))
		}
	}
	return n
}

func (g *Grant) reaches(in string) bool {
	return g.Admin || len(g.Spaces) == 0 && in == "" || slices.Contains(g.Spaces, cmp.Or(in, space.Default))
}

func (g *Grant) check() error {
	if g.Admin && len(g.Spaces) > 0 {
		return errors.New("an administrator's token reaches every space, so it can't name any")
	}
	for _, name := range g.Spaces {
		if err := space.CheckName(name); err != nil {
			return err
		}
	}
	for _, v := range g.Verbs() {
		for _, pattern := range *v.Each {
			if before, _, closed := strings.Cut(pattern, "}"); !closed || !strings.Contains(before, "{") || strings.Index(before, "*") != len(before)-1 {
				return fmt.Errorf("%.80q is not for each place: its tag must end in its first star, as in {room-*}/ or {*}/", pattern)
			}
		}
	}
	return nil
}
