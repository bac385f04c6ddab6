package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli/webcli"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/website"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	demoText    = "Drop the rent strike, or you will regret it."
	demoTimeout = 3 * time.Minute
)

// demo is a temporary network with two members.
type demo struct {
	output            io.Writer
	startTime         time.Time
	console           *modclient.Client
	sender, recipient *client.Client
	// site is nil if the web app's files are absent.
	site *website.Site
}

func newDemoCommand() *cobra.Command {
	var exitAfterVerdict bool
	var webDirectory string
	command := &cobra.Command{
		Use:     "demo",
		Short:   "Start a temporary network, then send and report a message",
		Example: "  hush demo\n  hush demo --exit",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			site, err := webcli.LoadSite(webDirectory)
			if err != nil && (webDirectory != "" || !errors.Is(err, fs.ErrNotExist)) {
				return err
			}
			rootDirectory, err := os.MkdirTemp("", "hush-demo-")
			if err != nil {
				return err
			}
			d := &demo{output: command.OutOrStdout(), startTime: time.Now(), site: site}
			return errors.Join(d.run(command.Context(), rootDirectory, exitAfterVerdict), os.RemoveAll(rootDirectory))
		},
	}
	command.Flags().BoolVar(&exitAfterVerdict, "exit", false, "stop after the verdict")
	command.Flags().StringVar(&webDirectory, "web-dir", "", "the output of scripts/build-web (default: web, beside this program)")
	return command
}

func (d *demo) run(ctx context.Context, rootDirectory string, exitAfterVerdict bool) (err error) {
	cluster, err := localcluster.Create(filepath.Join(rootDirectory, "network"), provision.TestNetwork{}, localcluster.Options{Attached: true})
	if err != nil {
		return err
	}
	if d.console, err = cluster.NewAdminClient(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	background, ctx := errgroup.WithContext(ctx)
	defer func() {
		stop()
		err = errors.Join(err, background.Wait(), d.console.Close(), cluster.Stop())
	}()
	stepContext, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()

	d.printStep("Starting %d server processes: five hops, the mailbox tier and moderation, with 3 replicas each.", len(cluster.ListNodes()))
	if err := cluster.Start(); err != nil {
		return err
	}
	if err := cluster.WaitReady(stepContext); err != nil {
		return err
	}
	code, err := cluster.CreateInvite(stepContext, 2)
	if err != nil {
		return err
	}
	for name, member := range map[string]**client.Client{"Sender": &d.sender, "Recipient": &d.recipient} {
		options := client.Options{Directory: filepath.Join(rootDirectory, name), Passphrase: rand.Text()}
		if *member, err = client.Join(stepContext, options, code, name); err != nil {
			return err
		}
		background.Go(func() error { return runMember(ctx, *member) })
	}
	d.printStep("Two members joined. The sender is %s.", d.sender.GetProfile().Member)
	message, err := d.deliverMessage(stepContext)
	if err != nil {
		return err
	}
	if err := d.reportMessage(stepContext, message); err != nil || exitAfterVerdict {
		return err
	}
	return d.servePages(ctx, background, rootDirectory)
}

func runMember(ctx context.Context, member *client.Client) error {
	err := member.Run(ctx)
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, member.Close())
}

// deliverMessage makes the members contacts, and returns demoText as the recipient received it.
func (d *demo) deliverMessage(ctx context.Context) (message client.Message, err error) {
	link, err := d.recipient.CreateLink(client.LinkOptions{IsSingleUse: true})
	if err != nil {
		return message, err
	}
	conversation, err := d.sender.AddContact(link.Code, "", "")
	if err != nil {
		return message, err
	}
	if err := errors.Join(d.sender.Flush(ctx), d.recipient.Sync(ctx)); err != nil {
		return message, err
	}
	requests, err := d.recipient.ListRequests()
	if err != nil || len(requests) != 1 {
		return message, errors.Join(err, fmt.Errorf("the recipient has %d contact requests, expected 1", len(requests)))
	}
	if _, err := d.recipient.AcceptRequest(requests[0].ID, ""); err != nil {
		return message, err
	}
	d.printStep("The recipient accepted the sender's contact request.")

	if message, err = d.sender.Send(conversation.ID, demoText); err != nil {
		return message, err
	}
	if message, err = d.sender.WaitMessage(ctx, message.ID); err != nil {
		return message, err
	}
	d.printStep("The sender's message crossed five hops in round %d: %s.", message.Round, message.State)
	if err := d.recipient.Sync(ctx); err != nil {
		return message, err
	}
	if message, err = d.recipient.GetMessage(message.ID); err == nil {
		d.printStep("The recipient verified the five commitments and read: %q", message.Text)
	}
	return message, err
}

func (d *demo) reportMessage(ctx context.Context, message client.Message) error {
	report, err := d.recipient.SubmitReport(message.ID, client.CategoryThreat)
	if err != nil {
		return err
	}
	d.printStep("The recipient reported it, anonymously, through the same hops.")
	if report, err = d.recipient.WaitVerdict(ctx, report.ID); err != nil {
		return err
	}
	listed, err := d.console.ListCases(ctx, &hushpb.ListCasesRequest{})
	if err != nil {
		return err
	}
	if report.State != client.ReportVerified || len(listed.Cases) != 1 || listed.Cases[0].Message.Sender != message.Sender {
		return fmt.Errorf("got verdict %s and %d cases, expected verified and 1 case against the sender", report.Verdict, len(listed.Cases))
	}
	d.printStep("Verdict: %s. The moderator's case names %s.", report.Verdict, listed.Cases[0].Message.Sender)
	return nil
}

// servePages serves both members' pages and the moderator console until ctx ends.
func (d *demo) servePages(ctx context.Context, background *errgroup.Group, rootDirectory string) error {
	fmt.Fprintln(d.output)
	for _, page := range []struct {
		label string
		page  webui.Page
		api   http.Handler
	}{
		{"Sender's page:", webui.MemberPage, memberapi.New(filepath.Join(rootDirectory, "Sender"), d.sender)},
		{"Recipient's page:", webui.MemberPage, memberapi.New(filepath.Join(rootDirectory, "Recipient"), d.recipient)},
		{"Moderator console:", webui.ModeratorPage, modapi.New(d.console)},
	} {
		server, err := webui.Listen(0, page.page, page.api)
		if err != nil {
			return err
		}
		background.Go(func() error { return server.Serve(ctx) })
		fmt.Fprintf(d.output, "%-19s %s\n", page.label, server.URL())
	}
	if err := d.serveWebApp(ctx, background); err != nil {
		return err
	}
	fmt.Fprintln(d.output, "\nOpen them in a browser. Ctrl-C stops the demo and deletes its data.")
	<-ctx.Done()
	return nil
}

func (d *demo) printStep(format string, arguments ...any) {
	fmt.Fprintf(d.output, "%5.1fs  %s\n", time.Since(d.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}
