package main

import (
	"net"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench/load"
)

func newServeDownloadsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "serve-downloads ADDRESS",
		Short: "Send phones on other hosts the bytes that stand for their digests",
		Long: `Send phones on other hosts the bytes that stand for their digests.

Run it beside the servers, and give its address to 'run --download-server'. It has no authentication.`,
		Example: "  hush-bench serve-downloads 0.0.0.0:7399",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			listener, err := net.Listen("tcp", arguments[0])
			if err != nil {
				return err
			}
			return load.ServeDownloads(command.Context(), listener)
		},
	}
}
