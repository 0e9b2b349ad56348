package api

import "fmt"

// Recovery is what an operator gives up.
type Recovery struct {
	Lost   []string `json:"lost"`             // the ids of servers that will never come back
	Spaces []string `json:"spaces,omitempty"` // if any are named, the others are left alone
	// AcceptPartial also restarts the shards that would be held back. Their places may then have parts of transactions.
	AcceptPartial bool `json:"accept_partial,omitempty"`
}

// Recovered is what a recovery has done.
type Recovered struct {
	Shards []int `json:"recovered"`
	// HeldBack are not restarted, and go on refusing every call. Their copies are kept.
	HeldBack []Unproven `json:"held_back,omitempty"`
	// Lost has the servers that a recovery of those must name.
	Lost []string `json:"lost,omitempty"`
	// Partial are among Shards only because of AcceptPartial.
	Partial []Unproven `json:"partial,omitempty"`
}

// Unproven is a shard whose surviving copies may have parts of transactions.
type Unproven struct {
	Shard  int      `json:"shard"`
	Space  string   `json:"space"`
	Places []string `json:"places,omitempty"` // the tags of the first of those that can't be proved whole
	More   int      `json:"more,omitempty"`   // and how many others there are
}

// AllRecovered is for a caller that takes only a list of shards. It makes an error of any that were held back.
func AllRecovered(r Recovered, err error) ([]int, error) {
	if err == nil && len(r.HeldBack) > 0 {
		err = fmt.Errorf("%w: %d of %d shards are held back, as they may have parts of transactions: run 'theseus recover'",
			ErrInvalid, len(r.HeldBack), len(r.HeldBack)+len(r.Shards))
	}
	return r.Shards, err
}
