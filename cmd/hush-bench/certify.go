package main

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench/certify"
	"hushmarket.example/hush/internal/deploy/localcluster"
)

const (
	certifyProgressInterval = 5 * time.Second
	createInviteTimeout     = 30 * time.Second
)

type certifyOptions struct {
	run              certify.Run
	clusterDirectory string
	isJSON           bool
}

func newCertifyCommand() *cobra.Command {
	var options certifyOptions
	command := &cobra.Command{
		Use:   "certify",
		Short: "Certify fresh member keys through the entry and verify every certificate",
		Long: `Certify fresh member keys through the entry and verify every certificate.

The keys are random and are discarded, so any number of hosts can run this at once.
It retries through failures, and consumes exactly --count uses of its invite. The keys get no
priority credential, so they cost moderation less CPU time than real joins.`,
		Example: `  hush-bench certify --dir network --count 3000000
  hush-bench certify --invite CODE --count 10000 --connections 256 --keys-per-connection 1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.certifyMembers(command) },
	}
	set := command.Flags()
	set.StringVar(&options.clusterDirectory, "dir", "", "use the running network in this `directory`, and create an invite for --count members")
	set.StringVar(&options.run.InviteCode, "invite", "", "use this invite `code`")
	set.IntVar(&options.run.MemberCount, "count", 100_000, "number of member keys")
	set.IntVar(&options.run.ConnectionCount, "connections", 4*runtime.GOMAXPROCS(0), "number of concurrent connections")
	set.IntVar(&options.run.KeysPerConnection, "keys-per-connection", 0, "reconnect after this many keys; a real member sends 1 (default no limit)")
	set.BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	command.MarkFlagsMutuallyExclusive("dir", "invite")
	command.MarkFlagsOneRequired("dir", "invite")
	return command
}

func (o *certifyOptions) certifyMembers(command *cobra.Command) error {
	if o.run.MemberCount < 1 || o.run.ConnectionCount < 1 || o.run.KeysPerConnection < 0 {
		return fmt.Errorf("--count is %d, --connections is %d and --keys-per-connection is %d, expected at least 1, 1 and 0",
			o.run.MemberCount, o.run.ConnectionCount, o.run.KeysPerConnection)
	}
	if o.clusterDirectory != "" {
		if err := o.createInvite(command.Context()); err != nil {
			return err
		}
	}
	start, result := time.Now(), make(chan error, 1)
	go func() { result <- o.run.CertifyMembers(command.Context()) }()
	for {
		select {
		case <-time.After(certifyProgressInterval):
			command.PrintErrf("%d of %d members\n", o.run.CertifiedCount.Load(), o.run.MemberCount)
		case err := <-result:
			count, seconds := o.run.CertifiedCount.Load(), time.Since(start).Seconds()
			if err != nil {
				return fmt.Errorf("after %d members: %w", count, err)
			}
			if o.isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"members": count, "seconds": seconds, "members_per_second": float64(count) / seconds})
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Certified %d members in %.1f s: %.0f members/s. Every certificate is valid.\n", count, seconds, float64(count)/seconds)
			return err
		}
	}
}

func (o *certifyOptions) createInvite(ctx context.Context) error {
	cluster, err := localcluster.Open(o.clusterDirectory, localcluster.Options{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, createInviteTimeout)
	defer cancel()
	o.run.InviteCode, err = cluster.CreateInvite(ctx, uint64(o.run.MemberCount))
	return err
}
