package auth

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func TestDoubtfulClaimsRefuseTheToken(t *testing.T) {
	later := time.Now().Add(time.Hour)
	usual := fmt.Sprintf(`"sub":"a","exp":%d,`, later.Unix())
	for claims, why := range map[string]string{
		usual + `"read":[null]`:                                               "null is not a prefix",
		usual + `"write":["x/",null]`:                                         "null is not a prefix",
		usual + `"spaces":[null]`:                                             "null is not a space",
		usual + `"spaces":[""]`:                                               "can't name a space",
		usual + `"spaces":"paris"`:                                            "list of strings",
		usual + `"spaces":["paris"],"admin":true`:                             "reaches every space",
		usual + `"ADMIN":true`:                                                "lower case",
		usual + `"admin":false,"admin":true`:                                  "twice",
		usual + `"limits":{"watches":-1}`:                                     "positive",
		usual + `"limits":{"watches":0}`:                                      "positive",
		usual + `"limits":{"watchs":1}`:                                       "unknown",
		usual + `"nbf":1e300`:                                                 "seconds since 1970",
		fmt.Sprintf(`"sub":"a","exp":%d`, later.UnixMilli()):                  "seconds since 1970",
		fmt.Sprintf(`"sub":"a","exp":%d`, later.AddDate(11, 0, 0).Unix()):     "ten years",
		fmt.Sprintf(`"sub":"a","exp":%d,"exp":%d`, 1, later.Unix()):           "twice",
		fmt.Sprintf(`"sub":"a","exp":1,"EXP":%d,"admin":false`, later.Unix()): "lower case",
	} {
		_, err := testGate().Enter(byHand("{" + claims + "}"))
		if !errors.Is(err, api.ErrUnauthenticated) || !strings.Contains(err.Error(), why) {
			t.Errorf("%s: got %v, want a refusal with %q", claims, err, why)
		}
	}
	// U+017F folds to s, so encoding/json would take the last key for "sub".
	pass, err := testGate().Enter(byHand(`{` + usual + `"read":null,"limits":null,"aud":["x"],"ſub":"b"}`))
	if err != nil || pass.Grants(Read, "x") || pass.grant.Load().Subject != "a" {
		t.Errorf("null should grant nothing, and other claims be ignored: %v", err)
	}
}

func TestPrefixesApplyOnlyInATokensSpaces(t *testing.T) {
	for claims, want := range map[string]string{
		`"read":[""],"write":[""]`:                                "default",
		`"read":["","\u0000"],"write":["","\u0000"],"spaces":[]`:  "default",
		`"read":[""],"write":[""],"spaces":["paris"]`:             "paris",
		`"read":["x/"],"write":["x/"],"spaces":["par","default"]`: "default par",
		`"read":["y/"],"write":["y/"],"spaces":["paris"]`:         "",
		`"monitor":true,"spaces":["paris"]`:                       "",
		`"admin":true`:                                            "default par paris",
	} {
		pass, err := testGate().Enter(byHand(fmt.Sprintf(`{"sub":"a","exp":%d,%s}`, time.Now().Add(time.Hour).Unix(), claims)))
		if err != nil {
			t.Fatalf("%s: %v", claims, err)
		}
		for _, right := range []Right{Read, Write} {
			var reached []string
			for _, in := range []string{"default", "par", "paris"} {
				if pass.Permit(right, space.Qualify(in, "x/1")) == nil {
					reached = append(reached, in)
				}
			}
			if got := strings.Join(reached, " "); got != want {
				t.Errorf("%s has right %d in %q, want %q", claims, right, got, want)
			}
		}
	}
}
