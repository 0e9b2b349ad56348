package native

import (
	"context"
	"errors"
	"fmt"

	"github.com/theseus-mem/theseus/internal/api"
)

var errKnowsNoLogs = fmt.Errorf("%w: this space has logs, and a backup by a client this old would leave them out; upgrade the client", api.ErrInvalid)

// refuseLoglessBackup fails the start of a backup by a release before logs, if that would miss one. Only a backup lists places.
func (s *session) refuseLoglessBackup(ctx context.Context, prefix, cursor string) error {
	for next := api.OfLogs; !s.backsUpLogs && cursor == api.WithDeleted && next != ""; {
		page, err := s.frontend.slowCalls.List(ctx, s.pass, s.frontend.backend, prefix, next, 1)
		switch {
		case len(page.Names) > 0:
			return errKnowsNoLogs
		case errors.Is(err, api.ErrNoTransactions):
			return nil
		case err != nil:
			return err
		}
		next = page.Cursor
	}
	return nil
}
