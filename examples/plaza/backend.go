package plaza

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// This is the part of the game that is trusted. It says what a visitor may do, and it alone moves gold and souvenirs.
// A visitor orders by appending to a log, so the servers say who asked, and a revoked visitor can't.

// The spaces, and the subject of the backend's own token.
const (
	Space, MarketSpace = "plaza", "plaza-market"
	Backend            = "plaza"
)

// market.js explains these names.
const (
	chat, orders, served  = "{market}/chat", "{market}/orders", "{market}/served"
	items, gold, refusals = "{market}/items/", "{market}/gold/", "{market}/refusals/"

	purse, raise = 50, 5
	// Visitors don't say goodbye. So this long after a trade, the souvenir goes back to the stall, and the gold is forgotten.
	memory = time.Hour
)

var (
	souvenirs = []string{"lantern", "kite", "compass", "drum"}
	animals   = []string{"Otter", "Heron", "Fox", "Wren", "Ibex", "Lynx", "Hare", "Newt", "Finch", "Seal", "Moth", "Stoat"}
)

// Rights are the claims of a token, beside its subject and its times.
type Rights struct{ Read, Write, Own, Add, Append []string }

// NewVisitor makes up an id, of which no other is a prefix. A real login service would look the player up, and refuse one who is banned.
func NewVisitor() (id string, may Rights) {
	id = fmt.Sprintf("%s-%d-%s", animals[mathrand.IntN(len(animals))], 10+mathrand.IntN(90), strings.ToLower(rand.Text()[:8]))
	return id, Rights{
		Read:   []string{"{plaza}/", "{market}/"},
		Write:  []string{"{plaza}/things/", "{plaza}/visitors/" + id},
		Own:    []string{"{plaza}/ball"},
		Add:    []string{"{plaza}/score"},
		Append: []string{chat, orders},
	}
}

// OpenMarket sets how much the logs keep, which visitors can't.
func OpenMarket(ctx context.Context, market *client.Client) error {
	_, err := market.Commit(ctx, client.Retain(chat, client.Retention{Keep: 100}), client.Retain(orders, client.Retention{Keep: 1000}))
	return err
}

// ServeOrders runs until ctx ends. It takes each order once, in the log's order, across restarts and beside other backends.
func ServeOrders(ctx context.Context, market *client.Client) {
	for after := int64(0); pause(ctx); {
		last, err := market.Get(ctx, served)
		if passing(err) {
			continue
		}
		for entry, err := range market.Follow(ctx, orders, after, client.SkipGaps()) {
			if errors.Is(err, client.ErrLogGone) {
				after = 0
			}
			if err != nil || !isServed(entry, last) && passing(serve(ctx, market, entry)) {
				break
			}
			after = entry.Number
		}
	}
}

// isServed reports whether an order is at or before the one that is marked as served. Its number alone can't
// tell, since the numbers start again if the log is deleted. Nor can its time, which a restore may have taken back.
func isServed(entry client.Entry, mark client.Object) bool {
	var number, at int64
	_, err := fmt.Sscan(string(mark.Value), &number, &at)
	return err == nil && entry.Number <= number && entry.Time.UnixMicro() <= at
}

func passing(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknown)
}

func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(100 * time.Millisecond):
		return true
	}
}

type order struct {
	Buyer string // counts only in a cluster without tokens
	Item  string
	Price int64
}

type offer struct {
	Owner string `json:"owner"`
	Price int64  `json:"price"`
}

// serve moves the souvenir and the gold, and tells the chat, all at one moment. It is safe to repeat, since that moment also marks the order as served.
func serve(ctx context.Context, market *client.Client, entry client.Entry) error {
	var o order
	if json.Unmarshal(entry.Value, &o) != nil || !slices.Contains(souvenirs, o.Item) {
		return nil
	}
	if entry.Writer != "" {
		o.Buyer = entry.Writer
	}
	mark, item, purseOf := fmt.Sprint(entry.Number, entry.Time.UnixMicro()), items+o.Item, gold+o.Buyer
	_, err := market.Transact(ctx, []string{served, item, purseOf}, func(now map[string]client.Object) ([]client.Step, error) {
		if isServed(entry, now[served]) {
			return nil, nil
		}
		done := client.Put(served, []byte(mark))
		refuse := func(why string) ([]client.Step, error) {
			return []client.Step{done, client.Put(refusals+o.Buyer, encode(why), client.TTL(time.Minute))}, nil
		}
		current := offer{Owner: "stall", Price: raise}
		_ = json.Unmarshal(now[item].Value, &current) // the stall has whatever is absent
		earned, _ := strconv.ParseInt(string(now[purseOf].Value), 10, 64)
		switch {
		case o.Price != current.Price:
			return refuse("Somebody was quicker.")
		case purse+earned < o.Price:
			return refuse("You haven't enough gold.")
		}
		return []client.Step{
			done,
			client.Put(item, encode(offer{o.Buyer, o.Price + raise}), client.TTL(memory)),
			client.Add(purseOf, -o.Price, client.TTL(memory)),
			client.Add(gold+current.Owner, o.Price, client.TTL(memory)),
			client.AppendEntry(chat, encode(map[string]string{"who": o.Buyer, "deed": fmt.Sprintf("bought the %s for %d", o.Item, o.Price)})),
		}, nil
	})
	return err
}

func encode(plain any) []byte {
	text, _ := json.Marshal(plain)
	return text
}
