package resp

import (
	"bytes"
	"strconv"

	"github.com/theseus-mem/theseus/internal/api"
)

func get(c *call) any { return c.inspect(c.keys[0], object.valueOrNull) }

func mget(c *call) any {
	values, distinct := c.eachKey(func(c *call, key string) any { return c.inspect(key, object.valueOrNull) })
	if err := firstError(distinct); err != nil {
		return err
	}
	if !c.hold(bytesIn(values) - bytesIn(distinct)) { // or one value could be asked for thousands of times
		return errNoRoom
	}
	return values
}

func bytesIn(replies []any) (n int) {
	for _, reply := range replies {
		value, _ := reply.([]byte)
		n += len(value)
	}
	return n
}

func firstError(replies []any) error {
	for _, reply := range replies {
		if err, failed := reply.(error); failed {
			return err
		}
	}
	return nil
}

func strlen(c *call) any {
	return c.inspect(c.keys[0], func(o object) any { return len(o.value) })
}

func getRange(c *call) any {
	first, ok1 := integer(c.args[1])
	last, ok2 := integer(c.args[2])
	if !ok1 || !ok2 {
		return errNotInteger
	}
	return c.inspect(c.keys[0], func(o object) any {
		size := int64(len(o.value))
		fromStart := func(i int64) int64 {
			if i < 0 {
				return max(0, size+i)
			}
			return i
		}
		from, to := fromStart(first), min(fromStart(last), size-1)
		if from > to || last < 0 && first < 0 && first > last {
			return ""
		}
		return bytes.Clone(o.value[from : to+1]) // a slice would keep the whole value
	})
}

func getBit(c *call) any {
	index, mask, err := bitAt(c.args[1])
	if err != nil {
		return err
	}
	return c.inspect(c.keys[0], func(o object) any { return count(index < len(o.value) && o.value[index]&mask != 0) })
}

func bitAt(offset []byte) (index int, mask byte, err error) {
	n, ok := integer(offset)
	if !ok || n < 0 || n/8 >= api.MaxValue {
		return 0, 0, invalid("bit offset is not an integer or out of range")
	}
	return int(n / 8), 0x80 >> (n % 8), nil
}

// integer follows Redis: no sign but a minus, no spaces and no leading zeros.
func integer(arg []byte) (int64, bool) {
	n, err := strconv.ParseInt(string(arg), 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == string(arg)
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
