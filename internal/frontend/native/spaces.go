package native

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
)

var errOtherSpaces = fmt.Errorf("%w: the token doesn't reach every space that was asked for", api.ErrDenied)

// errOlderBackup answers the call for the spaces, with which every older backup begins, and which applications don't need.
var errOlderBackup = fmt.Errorf("%w: this cluster has logs or revocations, which the backups and commands of a release this old would leave out; upgrade the client", api.ErrInvalid)

// listSpaces describes the named spaces, or else all. It refuses rather than leave one out, since a backup would then lack it unnoticed.
func listSpaces(ctx context.Context, catalogue api.Spaces, pass *auth.Pass, names []string) ([]api.Space, error) {
	hidden := func(name string) bool {
		if name == space.Default {
			name = ""
		}
		return !pass.Grants(auth.Monitor, "") && !pass.Reaches(name)
	}
	if slices.ContainsFunc(names, hidden) { // whether or not it exists
		return nil, errOtherSpaces
	}
	spaces, err := catalogue.ListSpaces(ctx)
	if len(names) > 0 {
		missing := map[string]bool{}
		for _, name := range names {
			missing[cmp.Or(name, space.Default)] = true
		}
		spaces = slices.DeleteFunc(spaces, func(s api.Space) bool { return !missing[s.String()] })
		for _, s := range spaces {
			delete(missing, s.String())
		}
		for name := range missing {
			return nil, cmp.Or(err, api.NoSpace(name))
		}
		err = nil // the server knew them all
	}
	if slices.ContainsFunc(spaces, func(s api.Space) bool { return hidden(s.Name) }) {
		return nil, errOtherSpaces
	}
	return spaces, err
}
