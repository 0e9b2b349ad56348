package region

import (
	"strings"
	"testing"
)

func TestProvidersNamesAreTaken(t *testing.T) {
	for _, name := range []string{"a", "us-east-1", "westeurope", "EU_West", "aws/eu-west-1", "gcp:asia-east1", "fsn1.dc14", "zürich", "東京"} {
		if err := Check(name); err != nil {
			t.Error(err)
		}
	}
}

func TestAMistypedNameIsRefusedAndStillRecognised(t *testing.T) {
	for name, says := range map[string]string{
		"a\r": "Windows line endings", "a\n": `'\n'`, "a\t": `'\t'`, " a": "' '", "\ufeffa": `'\ufeff'`, "a\u00a0": `'\u00a0'`, "a\u200b": `'\u200b'`,
		`"a"`: `'"'`, "a,": "','", "a;": "';'", "a\x00": `'\x00'`, "\xffa": `'\ufffd'`, "a/": "one end", "a.": "one end",
	} {
		if err := Check(name); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: %v, want %s", name, err, says)
		}
		if one, other, _ := Clash([]string{"A", "b", "b", name}); one != "A" || other != name {
			t.Errorf("%q was not taken for A, but %q for %q", name, other, one)
		}
	}
	if one, other, found := Clash([]string{"a", "a", "a1", "a-1", "b"}); found {
		t.Errorf("%q was taken for %q", other, one)
	}
}
