package native

import (
	"context"
	"errors"
	"fmt"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// oldBackupPage is the limit with which the backups of releases before spaces list names.
const oldBackupPage = 1000

var errKnowsNoSpaces = fmt.Errorf("%w: this cluster has several spaces, and a backup by a client this old would have only one; upgrade the client", api.ErrInvalid)

// refuseOldBackup fails a listing that may be the start of a backup by a release before spaces, if that would miss a space.
// Such a backup lists the default space in full pages. Its hello lacks paced_events, which every client since spaces sends.
func (s *session) refuseOldBackup(ctx context.Context, prefix, cursor string, limit int) error {
	if in, _ := space.Split(prefix); s.out.paced || in != "" || cursor != "" || limit != oldBackupPage {
		return nil
	}
	spaces, err := s.frontend.backend.ListSpaces(ctx)
	if len(spaces) > 1 {
		return errKnowsNoSpaces
	}
	return err
}

var errKnowsNoLogs = fmt.Errorf("%w: this space has logs, and a backup by a client this old would leave them out; upgrade the client", api.ErrInvalid)

// refuseLoglessBackup is the same for a release before logs. Only a backup lists places.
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
