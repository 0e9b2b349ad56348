package main

import (
	"context"
	"errors"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/controller"
)

type controllerFlags struct {
	addr, hook, state, release, account, logFormat string
	timeout                                        time.Duration
	login
}

func init() {
	var f controllerFlags
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run 'forget' for each server that its platform says is destroyed",
		Long: `Run 'forget' whenever a rebooted server waits for one that its platform says is destroyed.
It must be running beforehand, to note which machine each server is on, and needs an
administrator's token. Silence, an error or a timeout never counts as destruction.

The chart runs it with --release. Anywhere else, give --hook and --state. The hook is run as

  HOOK locate ID ADDRESS REGION   print a name for the machine and the disk that are at
                                  that address, or nothing if they are not yours
  HOOK destroyed NAME             print yes if the provider says that the process is dead
                                  and the disk destroyed, and otherwise no`,
		Args: operands(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := f.controller()
			if err != nil {
				return err
			}
			ctx, stop := untilSignal(cmd.Context())
			defer stop()
			return c.Run(ctx)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.addr, "addr", defaultAddress, "servers' --listen addresses (HOST:PORT,...), a DNS name for them, file:PATH or a URL")
	flags.StringVar(&f.hook, "hook", "", "the `PROGRAM` that asks your provider")
	flags.StringVar(&f.state, "state", "", "with --hook: a `FILE` for the servers' machines, on a disk that outlives them")
	flags.StringVar(&f.release, "release", "", "ask Kubernetes about the pods of this Helm release, from a pod beside them")
	flags.StringVar(&f.account, "service-account", "/var/run/secrets/kubernetes.io/serviceaccount", "with --release: the folder of the pod's token")
	flags.DurationVar(&f.timeout, "timeout", 15*time.Second, "how long to wait for each answer")
	flags.StringVar(&f.logFormat, "log-format", "text", "text or json")
	f.login.register(flags)
	root.AddCommand(cmd)
}

func (f *controllerFlags) controller() (c *controller.Controller, err error) {
	c = &controller.Controller{Every: time.Second, Timeout: f.timeout, Dial: func(ctx context.Context) (controller.Cluster, error) {
		return client.Dial(ctx, f.addr, append(f.login.options(), client.Pinned())...)
	}}
	if c.Log, err = startLog("info", f.logFormat); err != nil {
		return nil, err
	}
	switch {
	case f.timeout <= 0:
		err = errors.New("--timeout must be above zero")
	case f.release != "" && f.hook == "" && f.state == "":
		var k *controller.Kubernetes
		k, err = controller.InCluster(f.account, f.release)
		c.Platform, c.Store = k, k
	case f.release == "" && f.hook != "" && f.state != "":
		f.hook, err = exec.LookPath(f.hook)
		c.Platform, c.Store = controller.Hook(f.hook), controller.File(f.state)
	default:
		err = errors.New("give either --hook and --state, or --release")
	}
	return c, err
}
