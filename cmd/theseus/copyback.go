package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func init() {
	r := remote{onNames: true}
	var w writeFlags
	cmd := &cobra.Command{
		Use:   "copy-back SAVED [NAME]",
		Short: "Give an object a value that was saved under lost+found/",
		Long: `Give an object a value that was saved under lost+found/, with the time to live that it has left.
'theseus recover' prints the whole command for each value that it has left in doubt. Names are
percent-encoded, as in a URL. Without NAME, the object is the one that SAVED names.

Nothing changes, and the exit status is 7, if the object exists. The error then has the
--if-version with which to replace it. The saved value stays until you delete it.`,
		Args: operands(1, 2),
	}
	w.registerVersion(cmd)
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		saved, name, err := copyBackNames(args)
		if err != nil {
			return err
		}
		object, err := c.Get(ctx, saved)
		if err != nil {
			return fmt.Errorf("%.120q: %w", saved, err)
		}
		opts := w.opts
		if opts == nil {
			opts = append(opts, client.IfAbsent())
		}
		if ttl := object.TTL(); ttl > 0 {
			opts = append(opts, client.TTL(ttl))
		}
		version, err := c.Put(ctx, name, object.Value, opts...)
		if failed, is := errors.AsType[*client.ConditionError](err); is && failed.Found {
			return fmt.Errorf("%w: %.80q exists, and nothing was changed; to replace the value that it has now, use --if-version %x", err, name, []byte(failed.Current.Version))
		} else if err != nil {
			return err
		}
		return r.report(api.Describe(name, version), "%q has the value of %q, under a new version.\n", name, saved)
	})
}

// savedName finds an object's name before the tag in that of a saved version (reconfig/saved.go).
var savedName = regexp.MustCompile(`(?s)^lost\+found/(?:in-doubt/)?(.+)\.[0-9a-f]{56}(?:[0-9a-f]{16})?(?:\.\d{1,10})*$`)

// unclearName matches one that may have been cut short or changed, or may be in another folder of the saved versions.
var unclearName = regexp.MustCompile(`^held/\{\}/|^` + reconfig.DeletedFolder + `|^` + reconfig.NotInDoubt + `|^` + reconfig.InDoubtFolder + `|~[0-9a-f]{8,16}$`)

// unnumbered matches a saved name without the number that every value in doubt has. An earlier release gave that to an object in a folder of the same name.
var unnumbered = regexp.MustCompile(`(?s)^lost\+found/` + reconfig.InDoubtFolder + `.*\.[0-9a-f]{56,72}$`)

func copyBackNames(args []string) (saved, name string, err error) {
	saved, err = url.PathUnescape(args[0])
	if err == nil && len(args) > 1 {
		name, err = url.PathUnescape(args[1])
	}
	switch match := savedName.FindStringSubmatch(saved); {
	case err != nil:
		return "", "", fmt.Errorf("%w: names must be percent-encoded: %w", client.ErrInvalid, err)
	case !strings.HasPrefix(saved, space.LostAndFound):
		return "", "", fmt.Errorf("%w: %.80q is not under %s", client.ErrInvalid, saved, space.LostAndFound)
	case len(args) > 1:
		return saved, name, nil
	case match == nil || unnumbered.MatchString(saved) || unclearName.MatchString(match[1]):
		return "", "", fmt.Errorf("%w: %.120q doesn't show the whole name of its object, so give that too", client.ErrInvalid, saved)
	case logs.IsRecord(match[1]):
		return "", "", fmt.Errorf("%w: that is a record of the log %.80q, and nothing can be put back into a log; to look at it, give the name of an object to copy it to",
			client.ErrInvalid, logs.Owner(match[1]))
	default:
		return saved, match[1], nil
	}
}

// copyBackCommand needs no quotes in any shell.
func copyBackCommand(in, saved string) string {
	return "theseus copy-back " + space.LostAndFound + shellSafe.Replace(url.QueryEscape(strings.TrimPrefix(saved, space.LostAndFound))) + spaceFlag(in)
}
