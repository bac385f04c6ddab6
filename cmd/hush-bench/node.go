package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/cli/operatorcli"
	"hushmarket.example/hush/internal/bench/impairment"
	"hushmarket.example/hush/internal/deploy/provision"
)

// newNodeCommand returns the command with which a local cluster runs this binary as a node. It is that
// of hush, except that the node also obeys the fault injector's impairments.
func newNodeCommand() *cobra.Command {
	node := operatorcli.NewNodeCommand()
	node.Hidden = true
	node.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if !command.Flags().Changed("pid-file") {
			return nil
		}
		config, err := provision.LoadNodeConfig(command.Flag("config").Value.String())
		if err != nil {
			return err
		}
		files, err := config.LoadFiles()
		if err != nil {
			return err
		}
		command.SetContext(impairment.Follow(command.Context(), filepath.Dir(command.Flag("pid-file").Value.String()), config.Name, files.Store))
		return nil
	}
	return node
}
