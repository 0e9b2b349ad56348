package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// damage names what the servers can't read.
type damage struct {
	Objects []unreadableObject `json:"unreadable_objects,omitempty"`
	Held    []unreadableObject `json:"held_places,omitempty"`
	Disks   []unreadableDisk   `json:"unreadable_disks,omitempty"`

	unasked string
}

type unreadableObject struct {
	Space   string `json:"space,omitempty"`
	Name    string `json:"name"`
	Version string `json:"version"`
	PutBack string `json:"put_back"` // a command
}

type unreadableDisk struct {
	Server string `json:"server"`
	Folder string `json:"folder"`
}

// statusWithDamage is what --json prints.
type statusWithDamage struct {
	client.Status
	damage
}

// surveyDamage asks the servers that report any.
func surveyDamage(ctx context.Context, r *remote, c *client.Client, s client.Status) (d damage) {
	ctx, cancel := r.limit(ctx)
	defer cancel()
	for _, row := range byRegion(s.Servers) {
		if !row.Unreadable && !row.HoldsBack && (row.ID != s.Self.ID || s.Self.Damaged+s.Self.SetAside == 0) {
			continue
		}
		u, err := c.Unreadable(ctx, row)
		if err != nil && (row.Unreadable || row.HoldsBack) {
			d.unasked += fmt.Sprintf("Server %s has not named what it can't read: %v.\n", row.ID, err)
		}
		for _, o := range u.Objects {
			in, name := space.Split(string(o.Name))
			d.Objects = append(d.Objects, unreadableObject{in, name, o.Version, putBackCommand(string(o.Name), o.Version)})
		}
		for _, folder := range u.Disks {
			d.Disks = append(d.Disks, unreadableDisk{row.ID, folder})
		}
	}
	slices.SortFunc(d.Objects, func(a, b unreadableObject) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Name, b.Name), cmp.Compare(b.Version, a.Version))
	})
	d.Objects = slices.CompactFunc(d.Objects, func(a, b unreadableObject) bool { return a.Space == b.Space && a.Name == b.Name })
	d.Held = slices.DeleteFunc(slices.Clone(d.Objects), func(o unreadableObject) bool { return !o.isHold() })
	d.Objects = slices.DeleteFunc(d.Objects, unreadableObject.isHold)
	return d
}

func (d damage) String() (out string) {
	const most = 20
	for _, o := range d.Objects[:min(len(d.Objects), most)] {
		what := fmt.Sprintf("%q", o.Name)
		if o.Name == register.CatalogueName {
			what = "The list of spaces. Bring every server back first: a space that only absent servers know of would be lost."
		}
		out += fmt.Sprintf("  %s\n    %s\n", what, o.PutBack)
	}
	if len(d.Objects) > most {
		out += "  ...; --json has more\n"
	}
	if out != "" {
		out = "These objects can't be read there. If that lasts with every server up, each one's command puts\n" +
			"back the last value that was saved from before it. It never overwrites a later write.\n" + out
	}
	return out + explainHolds(d.Held) + d.disks()
}

// disks is the part that a recovery must mention.
func (d damage) disks() (out string) {
	for _, disk := range d.Disks {
		out += fmt.Sprintf("Server %s can't read all of its set-aside disk %q.\n", disk.Server, disk.Folder)
	}
	if out != "" {
		out += "A recovery goes without the writes that this hides. Keep those disks, and see the runbook, under \"A damaged disk\".\n"
	}
	return out + d.unasked
}
