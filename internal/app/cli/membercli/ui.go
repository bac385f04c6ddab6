package membercli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
)

func newUICommand() *cobra.Command {
	var port int
	command := &cobra.Command{
		Use:   "ui",
		Short: "Use Hush in your browser",
		Long: "Serve your page on this computer, and print its secret address.\n\n" +
			"The page lets you join, restore a backup, or unlock your profile. " + passphraseVariable + " unlocks it at once.\n" +
			"Like 'hush run', this command stays online until Ctrl-C, and serves this profile's other commands.",
		Example: "  hush ui",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return servePage(command, port) },
	}
	command.Flags().IntVar(&port, "port", 0, "loopback port (default: a free one)")
	return command
}

func servePage(command *cobra.Command, port int) (err error) {
	home, err := getHome(command)
	if err != nil {
		return err
	}
	var member *client.Client
	defer func() {
		if member != nil {
			err = errors.Join(err, member.Close())
		}
	}()
	if passphrase := os.Getenv(passphraseVariable); passphrase != "" {
		member, err = openWhenUnlocked(command.Context(), client.Options{Directory: home, Passphrase: passphrase})
		if err != nil && !errors.Is(err, client.ErrNoProfile) {
			return err
		}
	}
	api := memberapi.New(home, member)
	server, err := webui.Listen(port, webui.MemberPage, api)
	if err != nil {
		return err
	}
	command.PrintErrln("Open this address in your browser, and share it with nobody. Press Ctrl-C to stop.")
	fmt.Fprintln(command.OutOrStdout(), server.URL())
	group, ctx := errgroup.WithContext(command.Context())
	group.Go(func() error { return server.Serve(ctx) })
	member = nil // RunMember closes it.
	group.Go(func() error {
		return api.RunMember(ctx, func(ctx context.Context, member *client.Client) error {
			defer func() { warnOfUnsentTexts(command, member.GetStatus()) }()
			return RunAgent(ctx, home, member)
		})
	})
	return group.Wait()
}
