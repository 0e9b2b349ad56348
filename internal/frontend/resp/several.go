package resp

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// eachKey runs do for every key, and returns the results in order. A key that is named twice is done once.
// In a space with transactions, the keys of each place are done at one moment, as many at a time as a transaction takes.
func (c *call) eachKey(do func(c *call, key string) any) (results []any, distinct []any) {
	if len(c.keys) == 1 {
		results = []any{do(c, c.keys[0])}
		return results, results
	}
	index, groups := c.groupKeys()
	distinct = make([]any, len(index))
	var running errgroup.Group
	running.SetLimit(c.width)
	for n, keys := range groups {
		if n == windowKeys && len(groups) > 2*windowKeys && c.right == auth.Read && c.drafting == nil {
			running.Wait()
			more := c.widen(len(groups) - n)
			defer c.session.account.Give(more * goroutineCost)
			running.SetLimit(windowKeys + more)
		}
		work := func() error {
			for i, result := range c.together(keys, do) {
				distinct[index[keys[i]]] = result
			}
			return nil
		}
		if c.drafting != nil {
			work()
		} else {
			running.Go(work)
		}
	}
	running.Wait()
	for _, key := range c.keys {
		results = append(results, distinct[index[key]])
	}
	return results, distinct
}

// widen is for a command that has read a window of keys, and has so many left. It returns how many more it may read at once, and has charged for those.
// A Redis client doesn't retry, so they must fit the token's limits, and be no larger than the replies may be.
func (c *call) widen(left int) int {
	each := int(c.held.Load())/windowKeys + 1
	more := min(left, widestRead, windowReplyBytes/2/each, c.session.pass.SpareRequests()) - windowKeys
	if more <= 0 || !c.session.account.Take(more*goroutineCost) {
		return 0
	}
	return more
}

// groupKeys numbers the distinct keys, and gathers those that need a transaction of their own.
func (c *call) groupKeys() (index map[string]int, groups [][]string) {
	index = make(map[string]int, len(c.keys))
	byPlace := map[string]int{}
	for _, key := range c.keys {
		if _, twice := index[key]; twice {
			continue
		}
		index[key] = len(index)
		if c.session.database.transactions && c.drafting == nil {
			place := space.PlaceOf(api.Plain(key))
			if i, begun := byPlace[place]; begun && len(groups[i]) < api.MaxTransactionNames {
				groups[i] = append(groups[i], key)
				continue
			}
			byPlace[place] = len(groups)
		}
		groups = append(groups, []string{key})
	}
	return index, groups
}

// together gives every key the same error if their transaction fails.
func (c *call) together(keys []string, do func(c *call, key string) any) []any {
	if len(keys) == 1 {
		return []any{do(c, keys[0])}
	}
	reply := c.atomically(keys, func(c *call) any {
		results, _ := c.eachKey(do)
		if err := firstError(results); err != nil {
			return err
		}
		return results
	})
	if results, ok := reply.([]any); ok {
		return results
	}
	return slices.Repeat([]any{reply}, len(keys))
}

// atomically runs a command on these keys as a transaction, unless it is part of one.
func (c *call) atomically(keys []string, run func(*call) any) any {
	if c.drafting != nil {
		return run(c)
	}
	if err := api.ValidateTogether(slices.Compact(slices.Sorted(slices.Values(keys)))); err != nil {
		return err
	}
	replies, err := c.transact([]part{{command: command{run: run, right: auth.Write}, name: c.name, args: c.args, keys: keys}}, nil)
	if err != nil {
		return err
	}
	return replies[0]
}

// mset is MSET and MSETNX.
func mset(c *call) any {
	if !c.session.database.transactions {
		return needsTransactions(c.name)
	} else if err := c.permit(auth.Write); err != nil {
		return err
	}
	return c.atomically(c.keys, func(c *call) any {
		exists := func(key string) bool { return c.do(api.Request{Op: api.Check, Name: key, If: api.IfAbsent}).Err != nil }
		if c.name == "MSETNX" && slices.ContainsFunc(c.keys, exists) {
			return 0
		}
		for i, key := range c.keys {
			req := put(c.args[2*i+1])
			req.Name = key
			c.do(*req) // in a draft, it can't fail
		}
		if c.name == "MSETNX" {
			return 1
		}
		return okay
	})
}
