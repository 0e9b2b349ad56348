package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

// defaultAddress is where clients look for a server when told nothing else.
const defaultAddress = "127.0.0.1:7400"

// remote holds the flags of a verb that talks to a running cluster.
type remote struct {
	addr    string
	region  string
	timeout time.Duration
	json    bool
	login
	// pinned verbs ask the servers that were named, and no others.
	pinned bool
	// onNames verbs take --space.
	onNames bool
	space   string
	parent  *cobra.Command // or nil for the root
}

type action func(ctx context.Context, c *client.Client, args []string) error

// verb registers cmd, to be run with a connected client. The context ends on a signal.
func (r *remote) verb(cmd *cobra.Command, run action) {
	f := cmd.Flags()
	f.StringVar(&r.addr, "addr", defaultAddress, "servers' --listen addresses (HOST:PORT,...), a DNS name for them, file:PATH or a URL")
	f.DurationVar(&r.timeout, "timeout", cmp.Or(r.timeout, 5*time.Second), "how long to wait for each answer")
	r.login.register(f)
	f.BoolVar(&r.json, "json", false, "print JSON")
	if !r.pinned {
		f.StringVar(&r.region, "region", "", "use this region's servers (default: that of the first to answer)")
	}
	if r.onNames {
		f.StringVar(&r.space, "space", "", "the space that the names are in (default: the default space); see 'theseus space list'")
	}
	cmd.ValidArgsFunction = r.complete
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		c, err := r.dial(ctx)
		if err != nil {
			return err
		}
		defer c.Close()
		return withAdvice(run(ctx, c, args))
	}
	cmp.Or(r.parent, root).AddCommand(cmd)
}

// untilSignal ends the context at the first signal. A second kills the process, which may be stuck writing to a pipe.
func untilSignal(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(parent, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

// call registers a verb that makes one call, which --timeout bounds.
func (r *remote) call(cmd *cobra.Command, run action) {
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		ctx, cancel := r.limit(ctx)
		defer cancel()
		return run(ctx, c, args)
	})
}

func (r *remote) dial(ctx context.Context) (*client.Client, error) {
	ctx, cancel := r.limit(ctx)
	defer cancel()
	opts := append(r.login.options(), client.WithRegion(r.region), client.WithWarnings(warn))
	if r.pinned {
		opts = append(opts, client.Pinned())
	}
	c, err := client.Dial(ctx, r.addr, opts...)
	if errors.Is(err, client.ErrUnavailable) {
		err = fmt.Errorf("%w\nGive a server's --listen address with --addr or THESEUS_ADDR, or start a local cluster with 'theseus dev'", err)
		return nil, exitError{err, exitUnavailable}
	}
	if err != nil {
		return nil, withAdvice(err)
	}
	if err := r.checkRegion(ctx, c); err != nil {
		c.Close()
		return nil, err
	}
	return c.Space(r.space), nil
}

func warn(message string) { fmt.Fprintln(os.Stderr, "theseus: warning:", message) }

// checkRegion refuses a --region that the cluster has never heard of. A region whose servers
// are down gets only the client's warning, and so does a caller who may not see the status.
func (r *remote) checkRegion(ctx context.Context, c *client.Client) error {
	if r.region == "" || c.Stats().Server.Region == r.region {
		return nil
	}
	status, _ := c.Status(ctx)
	var regions []string
	for _, s := range status.Servers {
		regions = append(regions, s.Region)
	}
	if len(regions) == 0 || slices.Contains(regions, r.region) {
		return nil
	}
	slices.Sort(regions)
	return fmt.Errorf("%w: the cluster has no region %q, only %s; nothing was done", client.ErrInvalid, r.region, strings.Join(slices.Compact(regions), ", "))
}

// limit bounds one call.
func (r *remote) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, r.timeout)
}

// report prints v as JSON if that was asked for, or else the text, if there is any.
func (r *remote) report(v any, format string, args ...any) error {
	if r.json {
		return json.NewEncoder(stdout).Encode(v)
	}
	_, err := fmt.Fprintf(stdout, format, args...)
	return err
}

func withAdvice(err error) error {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return exitError{err, exitNotFound}
	case errors.Is(err, client.ErrConditionFailed):
		return exitError{err, exitCondition}
	case errors.Is(err, client.ErrUnauthenticated):
		return exitError{fmt.Errorf("%w\nGive the cluster's ca.pem with --ca, and a token with --token-file or THESEUS_TOKEN; see 'theseus credentials'", err), exitRefused}
	case errors.Is(err, client.ErrDenied):
		return exitError{err, exitRefused}
	case errors.Is(err, client.ErrNoSuchSpace):
		return fmt.Errorf("%w\nNothing was changed. See 'theseus space list'", err)
	case errors.Is(err, client.ErrFull):
		return exitError{err, exitUnavailable}
	case errors.Is(err, client.ErrUnknown):
		return exitError{fmt.Errorf("%w\nIt may have taken effect, or may yet. Look before you repeat it", err), exitUnknown}
	case errors.Is(err, client.ErrUnavailable):
		return exitError{fmt.Errorf("%w\nNothing was changed. See 'theseus status', then try again", err), exitUnavailable}
	}
	return err
}

// operands checks the number of arguments, and shows the usage line if it is wrong.
func operands(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("usage: %s\nRun '%s --help' for more", cmd.UseLine(), cmd.CommandPath())
		}
		return nil
	}
}
