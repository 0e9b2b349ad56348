package resp

import (
	"errors"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
)

const (
	// Redis adds in x86's long double, and prints 17 decimals. With a float64, 0.1 and 0.2 wouldn't make 0.3.
	floatBits, floatDecimals = 64, 17
	maxFloatLength           = 5 << 10
)

var (
	errNotFloat = invalid("value is not a valid float")
	errInfinite = invalid("increment would produce NaN or Infinity")

	errDamagedTotal = errors.New("the total was damaged on its way here")
)

// incr is INCR, DECR, INCRBY and DECRBY. The object's servers add, so rivals never have to try again.
func incr(c *call) any {
	delta, ok := int64(1), true
	if len(c.args) > 1 {
		if delta, ok = integer(c.args[1]); !ok {
			return errNotInteger
		}
	}
	if strings.HasPrefix(c.name, "DECR") {
		if delta == math.MinInt64 {
			return invalid("decrement would overflow")
		}
		delta = -delta
	}
	res := c.do(api.Request{Op: api.Add, Name: c.keys[0], Delta: delta})
	switch {
	case errors.Is(res.Err, api.ErrNotANumber):
		return errNotInteger
	case errors.Is(res.Err, api.ErrOverflow):
		return invalid("increment or decrement would overflow")
	case res.Err != nil:
		return res.Err
	}
	if total, ok := integer(res.Value); ok {
		return total
	}
	return errDamagedTotal
}

func incrByFloat(c *call) any {
	delta, err := parseFloat(c.args[1])
	if err != nil {
		return err
	}
	return c.modify(func(old object) (*api.Request, any) {
		total := new(big.Float)
		if old.exists {
			if total, err = parseFloat(old.value); err != nil {
				return nil, err
			}
		}
		total = new(big.Float).SetPrec(floatBits).Add(total, delta)
		if f, _ := total.Float64(); math.IsInf(f, 0) {
			return nil, errInfinite
		}
		text := strings.TrimSuffix(strings.TrimRight(total.Text('f', floatDecimals), "0"), ".")
		if text == "-0" {
			text = "0"
		}
		return edit([]byte(text)), text
	})
}

// parseFloat takes only the range of a float64, since big.Float's work grows with the exponent.
func parseFloat(text []byte) (*big.Float, error) {
	if len(text) > maxFloatLength {
		return nil, errNotFloat
	}
	switch f, err := strconv.ParseFloat(string(text), 64); {
	case err != nil || math.IsNaN(f):
		return nil, errNotFloat
	case math.IsInf(f, 0):
		return nil, errInfinite
	case f == 0:
		return new(big.Float), nil
	}
	f, _, err := big.ParseFloat(string(text), 10, floatBits, big.ToNearestEven)
	if err != nil {
		return nil, errNotFloat
	}
	return f, nil
}
