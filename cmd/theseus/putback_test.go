package main

import (
	"net/url"
	"regexp"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/space"
)

func TestAnyNameSurvivesAShell(t *testing.T) {
	inert := regexp.MustCompile(`^theseus put-back ([\w%./][\w%./-]*) 00$`)
	for _, name := range []string{"rooms/7.x", "--addr", "~root", "a b+c", "$(reboot)`id`'\"\\;*", "{room}\n\x00\xff\x1b[2J", "100%2F"} {
		command := putBackCommand(name, "00")
		match := inert.FindStringSubmatch(command)
		if match == nil {
			t.Errorf("%q is not inert", command)
		} else if got, err := url.PathUnescape(match[1]); got != name {
			t.Errorf("%q comes back as %q, %v", name, got, err)
		}
	}
}

func TestPuttingBackInASpace(t *testing.T) {
	if got := putBackCommand(space.Qualify("paris", "a b"), "00"); got != "theseus put-back a%20b 00 --space paris" {
		t.Error(got)
	}
}
