package frontend

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// darkSpaces answers listings only in the default space.
type darkSpaces struct{ api.Objects }

func (darkSpaces) List(ctx context.Context, prefix, _ string, _ int) (api.Page, error) {
	if in, _ := space.Split(prefix); in != "" {
		<-ctx.Done()
	}
	return api.Page{}, nil
}

func TestListingsOfDarkSpacesLeaveSlotsForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls SlowCalls
		list := func(in string) error {
			_, err := calls.List(t.Context(), nil, darkSpaces{}, space.Qualify(in, ""), "", 0)
			return err
		}
		for i := range 20 * 100 {
			go list(fmt.Sprint("dark", i%20))
		}
		synctest.Wait()
		if err := list("dark0"); !errors.Is(err, ErrBusy) {
			t.Errorf("one more of a dark space: %v", err)
		}
		if err := list(""); err != nil {
			t.Errorf("the default space: %v", err)
		}
	})
}

func TestSurveysLeaveTheOperatorsSlotsAlone(t *testing.T) {
	var calls SlowCalls
	for range MaxSlowCalls {
		if _, err := calls.Begin(nil, operation.Spaces); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := calls.Begin(nil, operation.Spaces); !errors.Is(err, ErrBusy) {
		t.Errorf("one survey too many: %v", err)
	}
	if _, err := calls.Begin(nil, operation.Command); err != nil {
		t.Error(err)
	}
}
