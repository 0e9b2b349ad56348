//go:build !production

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"
)

func benchFilesCommand() *cobra.Command {
	var listen string
	cmd := &cobra.Command{
		Use:   "files DIR",
		Short: "Serve a folder of records over HTTP, read-only, for bench merge",
		Args:  operands(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := os.OpenRoot(args[0])
			if err != nil {
				return err
			}
			defer dir.Close()
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			server := &http.Server{Handler: http.FileServerFS(dir.FS()), ReadHeaderTimeout: 10 * time.Second}
			context.AfterFunc(untilInterrupted(cmd), func() { server.Close() })
			fmt.Fprintf(cmd.OutOrStdout(), "serving %s at http://%s/\n", args[0], listener.Addr())
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7399", "TCP address")
	return cmd
}
