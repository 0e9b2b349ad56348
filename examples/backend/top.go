package backend

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/client"
)

// TopSize is how many players a board has.
const TopSize = 10

// A Score is a line of a board.
type Score struct {
	Player string `json:"player"`
	Points int64  `json:"points"`
}

const lanes = "lanes/"

var errNoRecord = errors.New("the score changes nothing")

// Submit enters a score on a board, which is a place in any space, named by its tag. The board has each player's best score,
// and ties go by name. So the order of scores doesn't matter, nor does a repeat: after an error, submit it again.
//
// Each lane is an object with a top 10 of its own. Give each backend one, with a name that its successor takes over.
// Backends may share a lane, but then they are rivals, and a far one can wait for seconds.
// Call Submit from a goroutine for each score, since one client's calls share their reads and writes.
func Submit(ctx context.Context, db *client.Client, board, lane string, s Score) error {
	if err := errors.Join(checkName(board), checkName(lane), checkName(s.Player)); err != nil {
		return fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	name := in(board, lanes+lane)
	_, err := db.Update(ctx, name, func(text []byte, _ bool) ([]byte, error) {
		old, err := scoresIn(name, text)
		if err != nil {
			return nil, err
		}
		top := ranked(slices.Concat(old, []Score{s}))
		if slices.Equal(top, old) {
			return nil, errNoRecord
		}
		return json.Marshal(top)
	})
	if errors.Is(err, errNoRecord) {
		return nil
	}
	return err
}

// Top returns a board's best players, the best first.
func Top(ctx context.Context, db *client.Client, board string) ([]Score, error) {
	if err := checkName(board); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	objects, err := db.GetPlace(ctx, in(board, lanes))
	if err != nil {
		return nil, err
	}
	var all []Score
	for name, o := range objects {
		scores, err := scoresIn(name, o.Value)
		if err != nil {
			return nil, err
		}
		all = append(all, scores...)
	}
	return ranked(all), nil
}

func scoresIn(lane string, text []byte) (scores []Score, err error) {
	if len(text) > 0 && json.Unmarshal(text, &scores) != nil {
		return nil, fmt.Errorf("%w: %s is no list of scores", client.ErrInvalid, lane)
	}
	return scores, nil
}

// ranked reorders scores, and returns the best players' best.
func ranked(scores []Score) (top []Score) {
	slices.SortFunc(scores, func(a, b Score) int { return cmp.Or(cmp.Compare(b.Points, a.Points), cmp.Compare(a.Player, b.Player)) })
	for _, s := range scores {
		if len(top) < TopSize && !slices.ContainsFunc(top, func(better Score) bool { return better.Player == s.Player }) {
			top = append(top, s)
		}
	}
	return top
}
