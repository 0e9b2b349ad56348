package main

import (
	"net/url"
	"regexp"
	"testing"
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
