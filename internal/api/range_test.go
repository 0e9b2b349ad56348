package api

import "testing"

func TestARangeMeetsThePlacesThatCanHaveItsNames(t *testing.T) {
	for _, test := range []struct {
		prefix, name string
		meets        bool
	}{
		{"cart:", "{acme-2}", true},
		{"cart:{", "{acme-2}", true},
		{"cart:{acme-", "{acme-2}", true},
		{"cart:{acme-2}/", "{acme-2}", true},
		{"cart:{acme-", "cart:{acme-unclosed", true},
		{"cart:{acme-", "{other}", false},
		{"cart:{acme-", "{acme-unclosed", false},
		{"cart:{acme-3}/", "{acme-2}", false},
		{"cart:", "users/ann", false},
	} {
		if meets := (&Range{Prefix: test.prefix}).Meets(test.name); meets != test.meets {
			t.Errorf("prefix %q and the place of %q: %v", test.prefix, test.name, meets)
		}
	}
}
