package faults

import "testing"

func TestAFlagThatCouldOnlyMisleadNamesTheCause(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	good := []string{"server", "--data-dir", dir, "--region", "a", "--listen", "127.0.0.1:0"}
	for says, wrong := range map[string][]string{
		"carriage return":    {"--data-dir", dir + "\r"},
		"stray character":    {"--region", `"a"`},
		"is not a word that": {"--give-way", "1-1-00000000"},
		"is not HOST:PORT":   {"--join", "127.0.0.1:1;"},
		"has a path":         {"--allow-origin", "https://example.com/game"},
		"default port":       {"--allow-origin", "https://example.com:443"},
		"no host":            {"--allow-origin", "[example.com"},
	} {
		refused(t, says, "", append(good[:len(good):len(good)], wrong...)...)
	}
}
