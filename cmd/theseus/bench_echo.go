//go:build !production

package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench/echo"
)

func benchEchoCommand() *cobra.Command {
	var listen string
	cmd := &cobra.Command{
		Use:   "echo",
		Short: "Tell the time over UDP, as the load machines' common clock",
		Args:  operands(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			conn, err := net.ListenPacket("udp", listen)
			if err != nil {
				return err
			}
			ctx := untilInterrupted(cmd)
			fmt.Fprintln(cmd.OutOrStdout(), "telling the time on", conn.LocalAddr())
			return echo.Serve(ctx, conn)
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7398", "UDP address")
	return cmd
}
