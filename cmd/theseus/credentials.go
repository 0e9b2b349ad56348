package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

const hostUsage = "a DNS name (*.example.com too) or IP address by which browsers, curl or Redis clients reach servers"

func init() {
	cmd := &cobra.Command{
		Use:   "credentials",
		Short: "Make and rotate a cluster's keys, and sign tokens",
		Long:  "These commands work on a folder on your own machine. See docs/security.md.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newCredentialsCommand(), tokenCommand(), rotateCommand(), renewCommand(), checkCredentialsCommand())
	root.AddCommand(cmd)
}

func newCredentialsCommand() *cobra.Command {
	var hosts []string
	cmd := &cobra.Command{
		Use:   "new DIR",
		Short: "Make all of a cluster's credentials",
		Args:  operands(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			a, err := credentials.New(args[0], hosts)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), `Made credentials in %s:

  server/         secret; copy it to every server:   theseus server --credentials %s
  ca.pem          public; give it to every client:   export THESEUS_CA=%s
  admin.token     secret; good for 90 days:          export THESEUS_TOKEN_FILE=%s
  token.key       secret; signs clients' tokens:     theseus credentials token %[1]s --help
  authority.json  secret; needed to rotate or renew: keep it safe, and off the servers
`, args[0], a.Path(credentials.ServerDir), a.Path(credentials.CAFile), a.Path(credentials.AdminTokenFile))
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "host", nil, hostUsage)
	return cmd
}

var afterStep = map[credentials.Step]string{
	credentials.Trust:  "New keys will be accepted. Give every client the new ca.pem before the next step.",
	credentials.Switch: "New keys will be used. Hand out the new token.key and admin.token once the servers have these;\nthe next step ends all older tokens.",
	credentials.Retire: "Old keys will be refused, which ends the rotation. Give clients the new ca.pem, so that they refuse them too.",
}

func rotateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rotate DIR trust|switch|retire",
		Short: "Take the next of three steps that replace every key without a stop",
		Long: `Take the next of three steps that replace the CA, the servers' certificate, the
gossip key and the token key without a stop:

  trust   new keys are accepted, and old ones still used
  switch  new keys are used, and old ones still accepted
  retire  old keys are refused

After each, copy DIR/server to every server, and wait for 'theseus credentials check'.`,
		Args: operands(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			step := credentials.Step(args[1])
			return revise(cmd.OutOrStdout(), args[0], afterStep[step]+"\n", func(a *credentials.Authority) error { return a.Rotate(step) })
		},
	}
}

func renewCommand() *cobra.Command {
	var hosts []string
	cmd := &cobra.Command{
		Use:   "renew DIR",
		Short: "Issue the servers' certificate and admin.token afresh; clients need nothing new",
		Args:  operands(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return revise(cmd.OutOrStdout(), args[0], "", func(a *credentials.Authority) error { return a.Renew(hosts) })
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "host", nil, "add "+hostUsage)
	return cmd
}

// revise changes the credentials in dir, prints the news, and asks the operator to spread them.
func revise(out io.Writer, dir, news string, change func(*credentials.Authority) error) error {
	a, err := credentials.Open(dir)
	if err != nil {
		return err
	}
	if err := change(a); err != nil {
		return err
	}
	fmt.Fprintf(out, "%sThis is revision %d. Copy %s to every server, and to wherever new ones get it. Then:\n\n  theseus credentials check %s --addr HOST:PORT\n",
		news, a.Revision, a.Path(credentials.ServerDir), dir)
	return nil
}
