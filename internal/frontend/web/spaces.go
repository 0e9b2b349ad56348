package web

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

const spacesPath = "/v1/spaces/"

var errUncleanSpacePath = fmt.Errorf("%w: %sSPACE must be followed by a path such as /objects/NAME; look for a doubled slash", api.ErrInvalid, spacesPath)

type spaceKey struct{}

// enterSpace turns a request for /v1/spaces/SPACE/REST into one for /v1/REST, whose space qualify knows.
func enterSpace(r *http.Request) (*http.Request, error) {
	rest, inSpace := strings.CutPrefix(r.URL.Path, spacesPath)
	if !inSpace {
		return r, nil
	}
	name, rest, _ := strings.Cut(rest, "/")
	if err := space.CheckName(name); err != nil {
		return nil, fmt.Errorf("%w: %v", api.ErrNoSpace, err)
	}
	url := *r.URL
	url.Path, url.RawPath = "/v1/"+rest, ""
	switch {
	case !strings.HasPrefix(r.URL.EscapedPath(), spacesPath+name+"/"):
		return nil, fmt.Errorf("%w: a space's name has nothing that needs percent-encoding", api.ErrNoSpace)
	case !hasName(url.Path) && url.Path != path.Clean(url.Path):
		return nil, errUncleanSpacePath // the mux would redirect it into the default space
	}
	r = r.WithContext(context.WithValue(r.Context(), spaceKey{}, name))
	r.URL = &url
	return r, nil
}

// hasName reports whether a path ends in the name of an object, a place or a log.
func hasName(path string) bool {
	return strings.HasPrefix(path, objectsPath) || strings.HasPrefix(path, placesPath) || strings.HasPrefix(path, logsPath)
}

// qualify is for every name or prefix that a request gives.
func qualify(r *http.Request, name string) (string, error) { return api.Qualify(spaceOf(r), name) }

func spaceOf(r *http.Request) string {
	in, _ := r.Context().Value(spaceKey{}).(string)
	return in
}
