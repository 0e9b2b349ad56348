//go:build !production

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/dev"
)

const devStartTimeout = time.Minute

func init() {
	var opts cluster.Options
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a throwaway three-region cluster on this machine",
		Long: `Runs real servers in regions a, b and c, with emulated delays between them,
until Ctrl-C. Their data is then deleted.

Ports 7400 (native), 6380 (Redis) and 7480 (HTTP) lead to some working server,
whichever come and go. The last also has the dashboard, with buttons to kill,
freeze and replace servers, and an example application at /plaza/.

With --tokens, the servers speak TLS and ask for tokens, as in production. Port
7480 stays plain HTTP, so that a browser needs no certificate.`,
		Args: operands(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if opts.Servers < opts.Replicas {
				return fmt.Errorf("%d copies need at least %d servers", opts.Replicas, opts.Replicas)
			}
			outliveReaders()
			ctx := untilInterrupted(cmd)
			starting, cancel := context.WithTimeout(ctx, devStartTimeout)
			defer cancel()
			fmt.Fprintf(cmd.OutOrStdout(), "Starting %d servers...\n\n", opts.Servers)
			processes, err := cluster.Start(starting, opts)
			if err != nil {
				return err
			}
			front, err := dev.Open(processes, cluster.Ports{Native: 7400, RESP: 6380, HTTP: 7480}, cmd.OutOrStdout())
			if err == nil {
				describeDev(cmd.OutOrStdout(), processes, front)
				<-ctx.Done()
				front.Close()
			}
			return errors.Join(err, processes.Close())
		},
	}
	cmd.Flags().IntVar(&opts.Servers, "servers", 6, "servers, dealt to the regions in turn")
	cmd.Flags().IntVar(&opts.Replicas, "replicas", 3, "copies of each object: 3 or 5")
	cmd.Flags().StringVar(&opts.RTT, "emulate-rtt", cluster.ThreeRegions, `round trips in ms between the regions; "" for none`)
	cmd.Flags().BoolVar(&opts.Secure, "tokens", false, "make throwaway credentials, and have every client show a token")
	root.AddCommand(cmd)
}

func describeDev(out io.Writer, processes *cluster.Cluster, front *dev.Front) {
	servers := processes.Servers()
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SERVER\tREGION\tNATIVE\tREDIS\tHTTP\tPID")
	scheme, login, redis, curl := "http", "", "", ""
	if dir := processes.Credentials(); dir != "" {
		scheme, login = "https", fmt.Sprintf(`  export CREDS=%s
  export THESEUS_CA="$CREDS/ca.pem" THESEUS_TOKEN="$(cat "$CREDS/admin.token")"
  theseus credentials token "$CREDS" --subject ada --read '' --own ball
`, "'"+strings.ReplaceAll(dir, "'", `'\''`)+"'")
		redis, curl = `--tls --cacert "$THESEUS_CA" -a "$THESEUS_TOKEN" `, `-H "Authorization: Bearer $THESEUS_TOKEN" `
	}
	for _, s := range servers {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s://%s\t%d\n", s.ID(), s.Region, s.Address, s.RESP, scheme, s.HTTP, s.Process().Pid())
	}
	table.Flush()
	addr := ""
	if front.Native != defaultAddress {
		addr = " --addr " + front.Native
	}
	_, redisPort, _ := net.SplitHostPort(front.RESP)
	fmt.Fprintf(out, `
The cluster is ready. In another terminal, try:

%[5]s  theseus put greeting hello%[1]s
  redis-cli %[6]s-p %[2]s get greeting
  curl %[7]shttp://%[3]s/v1/objects/greeting
  theseus status%[1]s

For calls that don't leave region a:

  theseus space create paris --home a --survive zone%[1]s
  theseus put greeting bonjour --space paris --region a%[1]s

Or in a browser:

  http://%[3]s/         the dashboard, with buttons to kill and replace servers
  http://%[3]s/plaza/   a shared plaza; open it in two tabs

Logs are in %[4]s. Ctrl-C stops the servers and deletes their data.
`, addr, redisPort, front.HTTP, processes.Dir(), login, redis, curl)
}
