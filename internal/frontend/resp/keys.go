package resp

import (
	"errors"
	"fmt"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
)

func exists(c *call) any {
	found, _ := c.eachKey(func(c *call, key string) any {
		return c.inspect(key, func(o object) any { return count(o.exists) })
	})
	if err := firstError(found); err != nil {
		return err
	}
	return sum(found)
}

func typeOf(c *call) any {
	return c.inspect(c.keys[0], func(o object) any {
		if o.exists {
			return status("string")
		}
		return status("none")
	})
}

// del replies UNKNOWN if only some keys are deleted, since any other error says that nothing changed.
func del(c *call) any {
	if err := c.permit(auth.Write); err != nil {
		return err
	}
	_, deleted := c.eachKey((*call).deleteKey)
	err := firstError(deleted)
	if err == nil {
		return sum(deleted)
	}
	for _, reply := range deleted {
		if other, _ := reply.(error); len(deleted) > 1 && (reply == 1 || errors.Is(other, api.ErrUnknown)) {
			return fmt.Errorf("%w: some of the keys may have been deleted: %v", api.ErrUnknown, err)
		}
	}
	return err
}

// deleteKey replies 1 if it deleted the key, so that of rival deletes only one does. It always
// replies 1 to a client that may not read the key.
func (c *call) deleteKey(key string) any {
	req := api.Request{Op: api.Delete, Name: key}
	if c.session.pass.Grants(auth.Read, key) {
		req.If = api.IfPresent
	}
	err := c.do(req).Err
	// A full member refuses a delete only if its own copy lacks the name. Either the key
	// is absent, or a read brings the key to that member.
	for tries := 0; tries < 3 && req.If != api.Always && errors.Is(err, api.ErrFull); tries++ {
		if err = c.get(key).Err; err == nil {
			err = c.do(req).Err
		}
	}
	if err != nil && !errors.Is(err, api.ErrConditionFailed) && !errors.Is(err, api.ErrNotFound) {
		return err
	}
	return count(err == nil)
}

// delEX is Redis 8.4's conditional delete, which releases a lock without a script.
func delEX(c *call) any {
	if len(c.args) == 1 {
		return del(c)
	}
	condition := strings.ToUpper(string(c.args[1]))
	if len(c.args) != 3 || condition != "IFEQ" && condition != "IFNE" {
		return errSyntax
	}
	o := setOptions{condition: condition, compared: c.args[2]}
	return c.modify(func(old object) (*api.Request, any) {
		if !old.exists || !o.holdFor(old) {
			return nil, 0
		}
		return &api.Request{Op: api.Delete}, 1
	})
}

func sum(counts []any) (total int) {
	for _, n := range counts {
		total += n.(int)
	}
	return total
}
