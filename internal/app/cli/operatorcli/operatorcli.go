// Package operatorcli holds the commands of those who run servers: cluster, node and operator.
package operatorcli

import "github.com/spf13/cobra"

// NewCommands returns the cluster, node and operator commands.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{newClusterCommand(), NewNodeCommand(), newOperatorCommand()}
}

// addRequiredFlag adds a string flag without which command does not run.
func addRequiredFlag(command *cobra.Command, target *string, name, usage string) {
	command.Flags().StringVar(target, name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
}
