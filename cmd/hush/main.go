// Command hush is the one binary for members, moderators and operators of a Hush network.
package main

import (
	"os"
	"slices"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/cli/membercli"
	"hushmarket.example/hush/internal/app/cli/modcli"
	"hushmarket.example/hush/internal/app/cli/operatorcli"
	"hushmarket.example/hush/internal/app/cli/webcli"
	"hushmarket.example/hush/internal/base/version"
)

func main() {
	cobra.EnableCommandSorting = false
	os.Exit(cli.Execute(newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "hush",
		Short:   "A messenger that hides who talks to whom, and lets any recipient prove abuse",
		Example: "  hush demo",
		Version: version.Get(),
	}
	root.AddGroup(&cobra.Group{ID: "member", Title: "For members:"}, &cobra.Group{ID: "staff", Title: "For moderators and operators:"})
	membercli.AddCommands(root, "member")
	staffCommands := slices.Concat([]*cobra.Command{modcli.NewCommand()}, operatorcli.NewCommands(), []*cobra.Command{webcli.NewCommand()})
	for _, command := range staffCommands {
		command.GroupID = "staff"
		root.AddCommand(command)
	}
	root.AddCommand(newDemoCommand())
	return root
}
