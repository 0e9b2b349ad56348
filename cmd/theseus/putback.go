package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func init() {
	r := remote{pinned: true, onNames: true, timeout: 15 * time.Second}
	r.call(&cobra.Command{
		Use:   "put-back NAME VERSION",
		Short: "Give an object that nobody can read its last saved value",
		Long: `Give an object that no server can read the last value that was saved under lost+found/.
'theseus status' prints the whole command. NAME is percent-encoded, as in a URL.

Nothing changes, and the exit status is 7, if the object is no longer at VERSION or can be read again.
So it never overwrites a later write. If the unreadable write had been acknowledged, it is undone.
The exit status is 2 if no value is saved, as when the object was absent before. Write or delete it then.`,
		Args: operands(2, 2),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		name, err := url.PathUnescape(args[0])
		if err != nil {
			return fmt.Errorf("%w: the name must be percent-encoded, as 'theseus status' prints it: %w", client.ErrInvalid, err)
		}
		from, err := c.PutBack(ctx, name, args[1])
		if err != nil {
			return err
		}
		if name == register.CatalogueName {
			return r.report(map[string]string{"name": name}, "The list of spaces can be read again. It has those that the running servers know of.\n")
		}
		if from == "" {
			return r.report(map[string]string{"name": name}, "The place %q serves again. Its last transactions may be lost, in whole or in part.\n", name)
		}
		return r.report(map[string]string{"name": name, "from": from}, "%q has the value of %q again, under a new version.\n", name, from)
	})
}

// shellSafe undoes what is needless in a query's encoding, and adds what a shell or a flag parser would act on.
var shellSafe = strings.NewReplacer("%2F", "/", "+", "%20", "~", "%7E")

// putBackCommand needs no quotes in any shell, and can name an object that has any bytes.
func putBackCommand(qualified, version string) string {
	in, name := space.Split(qualified)
	encoded := shellSafe.Replace(url.QueryEscape(name))
	if rest, flag := strings.CutPrefix(encoded, "-"); flag {
		encoded = "%2D" + rest
	}
	return "theseus put-back " + encoded + " " + version + spaceFlag(in)
}

// spaceFlag is what a command needs at its end to work in a space.
func spaceFlag(name string) string {
	if name == "" {
		return ""
	}
	return " --space " + name
}
