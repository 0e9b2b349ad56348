package resp

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// timeUnit is how a command gives a time.
type timeUnit struct {
	millis   int64 // in one unit
	absolute bool  // since 1970
}

var expiryOptions = map[string]timeUnit{"EX": {1000, false}, "PX": {1, false}, "EXAT": {1000, true}, "PXAT": {1, true}}

// unitOf goes by Redis's naming: P for milliseconds, and AT or TIME for a date.
func unitOf(command string) timeUnit {
	u := timeUnit{1000, strings.HasSuffix(command, "AT") || strings.HasSuffix(command, "TIME")}
	if command[0] == 'P' {
		u.millis = 1
	}
	return u
}

// origin is now, in the milliseconds that the unit's times are counted in. A date goes by the
// earlier of this machine's clock and the cluster's, so that neither can make it pass too soon.
func (u timeUnit) origin(c *call) int64 {
	if u.absolute {
		return min(time.Now().UnixMilli(), int64(c.session.frontend.backend.Clock()/1000))
	}
	return 0
}

// parse returns a time to live, which is negative if the time has passed, and never zero.
func (u timeUnit) parse(c *call, arg []byte) (time.Duration, error) {
	n, ok := integer(arg)
	if !ok {
		return 0, errNotInteger
	}
	if keeper, ok := c.session.frontend.backend.(api.Timekeeper); ok && u.absolute {
		if err := keeper.AwaitTime(); err != nil { // a clock in doubt is behind, so the object would outlive its date
			return 0, err
		}
	}
	millis, origin := n*u.millis, u.origin(c)
	switch {
	case millis/u.millis != n:
		return 0, badExpiry(c.name)
	case millis <= origin:
		return -1, nil
	case millis-origin > api.MaxTTL.Milliseconds():
		return 0, badExpiry(c.name)
	}
	if u.absolute {
		c.date = uint64(millis*1000 + c.lead())
	}
	return time.Duration(millis-origin) * time.Millisecond, nil
}

// lead is how many microseconds the cluster clock is ahead of this machine's, or zero. It takes
// the least of a few readings, since a pause between the two clocks adds to one.
func (c *call) lead() int64 {
	least := int64(math.MaxInt64)
	for range 3 {
		here := time.Now().UnixMicro()
		least = min(least, int64(c.session.frontend.backend.Clock())-here)
	}
	return max(least, 0)
}

// compare says whether a time to live that parse has returned ends after an object's (+1), before it (-1) or with it.
// Dates are given in whole milliseconds, so two that are under half of one apart are the same.
func (c *call) compare(ttl time.Duration, old object) int {
	if c.date == 0 || ttl < 0 {
		return cmp.Compare(ttl, old.ttl)
	}
	return cmp.Compare(int64(c.date-old.date)/500, 0)
}

func (u timeUnit) parsePositive(c *call, arg []byte) (time.Duration, error) {
	if n, ok := integer(arg); ok && n <= 0 {
		return 0, badExpiry(c.name)
	}
	return u.parse(c, arg)
}

func badExpiry(command string) error {
	return invalid("invalid expire time in '%s' command", strings.ToLower(command))
}

// expireAfter returns the request that gives an object a time to live, or none if ttl is zero.
func expireAfter(ttl time.Duration) *api.Request {
	if ttl < 0 {
		return &api.Request{Op: api.Delete, If: api.IfPresent}
	}
	return &api.Request{Op: api.Expire, TTL: ttl}
}

func expire(c *call) any {
	var nx, xx, gt, lt bool
	options := map[string]*bool{"NX": &nx, "XX": &xx, "GT": &gt, "LT": &lt}
	for _, arg := range c.args[2:] {
		option := options[strings.ToUpper(string(arg))]
		if option == nil {
			return invalid("Unsupported option %.40s", arg)
		}
		*option = true
	}
	ttl, err := unitOf(c.name).parse(c, c.args[1])
	switch {
	case nx && (xx || gt || lt):
		return invalid("NX and XX, GT or LT options at the same time are not compatible")
	case gt && lt:
		return invalid("GT and LT options at the same time are not compatible")
	case err != nil:
		return err
	case len(c.args) == 2:
		return c.write(expireAfter(ttl), 1, 0)
	}
	return c.modify(func(old object) (*api.Request, any) {
		expires, order := old.ttl != 0, c.compare(ttl, old)
		if !old.exists || nx && expires || xx && !expires || gt && (!expires || order <= 0) || lt && expires && order >= 0 {
			return nil, 0
		}
		return expireAfter(ttl), 1
	})
}

func persist(c *call) any {
	return c.modify(func(old object) (*api.Request, any) {
		if old.ttl == 0 {
			return nil, 0
		}
		return expireAfter(0), 1
	})
}

func getEX(c *call) any {
	if len(c.args) == 1 {
		return get(c)
	}
	var ttl time.Duration
	word := strings.ToUpper(string(c.args[1]))
	if unit, ok := expiryOptions[word]; ok && len(c.args) == 3 {
		var err error
		if ttl, err = unit.parsePositive(c, c.args[2]); err != nil {
			return err
		}
	} else if word != "PERSIST" || len(c.args) != 2 {
		return errSyntax
	}
	return c.modify(func(old object) (*api.Request, any) {
		if !old.exists || ttl == 0 && old.ttl == 0 {
			return nil, old.valueOrNull()
		}
		return expireAfter(ttl), old.value
	})
}

// ttl is TTL, PTTL, EXPIRETIME and PEXPIRETIME.
func ttl(c *call) any {
	u := unitOf(c.name)
	return c.inspect(c.keys[0], func(o object) any {
		switch {
		case !o.exists:
			return -2
		case o.ttl == 0:
			return -1
		case u.absolute:
			return (int64(o.date) - c.lead() + u.millis*500) / (u.millis * 1000)
		}
		return (o.ttl.Milliseconds() + u.millis/2) / u.millis
	})
}
