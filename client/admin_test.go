package client

import (
	"errors"
	"testing"
)

func TestAHostsNameIsNotTheStartOfAnID(t *testing.T) {
	const meant, other = "0f00000000000001", "a2b3c4d5e6f70809"
	status := Status{Servers: []ServerStatus{{Member: Member{ID: meant, Address: "a2:7400"}}, {Member: Member{ID: other, Address: "c2:7400"}}}}
	for name, want := range map[string]string{"a2": "", "a2b3c": "", "": "", "a2:7400": meant, "a2b3c4": other, other: other} {
		if found, err := FindServer(status, name); found.ID != want || errors.Is(err, ErrInvalid) != (want == "") {
			t.Errorf("%q is taken for server %q: %v", name, found.ID, err)
		}
	}
}
