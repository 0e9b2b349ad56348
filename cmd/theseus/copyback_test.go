package main

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rescue"
)

func TestACopyBackCommandNamesItsObjectInAnyShell(t *testing.T) {
	inert := regexp.MustCompile(`^theseus copy-back ([\w%./+-]+) --space paris$`)
	for _, tag := range []register.Tag{{Time: 7, Seq: 1}, {Time: 7, Seq: 1, RMW: 3}} {
		for _, name := range []string{"lock", "a b+c", "$(reboot) `x` 'y'", "100%", "a\nb\xff", "{plaza}/ball.1", reconfig.VersionedName("k", tag)} {
			for _, saved := range []string{rescue.InDoubt + reconfig.VersionedName(name, tag) + ".1.12", reconfig.LostAndFoundFolder + reconfig.VersionedName(name, tag)} {
				command := inert.FindStringSubmatch(copyBackCommand("paris", saved))
				if command == nil {
					t.Fatalf("for %q it is %s", saved, copyBackCommand("paris", saved))
				}
				if from, to, err := copyBackNames(command[1:]); from != saved || to != name {
					t.Errorf("%s copies %q to %q: %v", command[0], from, to, err)
				}
			}
		}
	}
}

func TestACopyBackGuessesNoName(t *testing.T) {
	tag := register.Tag{Time: 7, Seq: 1}
	versioned := reconfig.VersionedName("k", tag)
	for _, saved := range []string{
		versioned, "lost+found/k", "lost+found/%zz", "lost+found/" + reconfig.DeletedFolder + versioned,
		"lost+found/" + reconfig.OutsidePlace(versioned), rescue.InDoubt + reconfig.VersionedName(strings.Repeat("n", 1000), tag) + ".1",
		rescue.InDoubt + reconfig.VersionedName(logs.EntryName("{r}/chat", 7), tag) + ".1",
		rescue.InDoubt + versioned, "lost+found/" + reconfig.VersionedName("in-doubt/k", tag) + ".1", rescue.InDoubt + reconfig.VersionedName("in-doubt/k", tag) + ".1",
	} {
		if _, name, err := copyBackNames([]string{saved}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%.60q is copied to %.60q: %v", saved, name, err)
		}
	}
	if _, name, err := copyBackNames([]string{"lost+found/k", "a%20b"}); name != "a b" {
		t.Errorf("with a name, it is copied to %q: %v", name, err)
	}
}
