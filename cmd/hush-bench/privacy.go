package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench"
	"hushmarket.example/hush/internal/bench/presence"
	"hushmarket.example/hush/internal/bench/privacy"
	"hushmarket.example/hush/internal/protocol/directory"
)

// privacyResult has a nil Result with --presence-only.
type privacyResult struct {
	*privacy.Result
	Presence []presence.Result `json:"presence"`
}

func (r privacyResult) writeTables(output io.Writer, options presence.Options) error {
	if r.Result != nil {
		if err := r.WriteText(output); err != nil {
			return err
		}
		fmt.Fprintln(output)
	}
	return presence.WriteText(output, options, r.Presence)
}

func newPrivacyCommand() *cobra.Command {
	var options privacy.Options
	var presenceOptions presence.Options
	var isJSON, isPresenceOnly bool
	command := &cobra.Command{
		Use:   "privacy",
		Short: "Record what each operator observes, and try to find who talks to whom",
		Long: `Record what each operator observes, and try to find who talks to whom.

It starts a cluster of local processes in a temporary directory, whose members come and go
independently. It then simulates the opens of a whole network of phones, and reports the days that
the entry and the exit each need to link members by their presence. With the defaults it takes about
15 minutes. It exits non-zero if a single operator of the cluster does better than chance, if a
control fails, or if a log or metric holds a secret. See docs/threat-model.md.`,
		Example: `  hush-bench privacy
  hush-bench privacy --members 400 --pairs 40 --rounds 100 --session-rounds 20 --reports 200
  hush-bench privacy --presence-only`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			presenceOptions.Seed = options.Seed
			err := presenceOptions.Validate()
			var result privacyResult
			if err == nil && !isPresenceOnly {
				result.Result, err = runPrivacyExperiment(command, options)
			}
			if err == nil {
				result.Presence, err = presence.Run(command.Context(), presenceOptions)
			}
			if err != nil {
				return err
			}
			violations := presence.ListViolations(result.Presence)
			if result.Result != nil {
				result.Models, violations = privacy.RunModels(options, privacy.DayRounds), append(violations, result.ListViolations()...)
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(result)
			} else {
				err = result.writeTables(command.OutOrStdout(), presenceOptions)
			}
			if len(violations) > 0 {
				return errors.New(strings.Join(violations, "\n"))
			}
			return err
		},
	}
	set := command.Flags()
	set.IntVar(&options.MemberCount, "members", 16_000, "number of members, of whom half are online at a time")
	set.IntVar(&options.PairCount, "pairs", 100, "number of conversing pairs, and of groups of four")
	set.IntVar(&options.BucketCount, "buckets", 16, "number of buckets, a power of two")
	set.IntVar(&options.RoundCount, "rounds", 800, "number of committed rounds to record; a quarter as many follow, with corrupted live answers")
	set.IntVar(&options.SessionRounds, "session-rounds", 160, "mean number of rounds for which a member stays online, and offline")
	set.IntVar(&options.ReportCount, "reports", 2500, "number of reports whose verdicts are compared")
	set.DurationVar(&options.RoundInterval, "round-interval", directory.DefaultRoundInterval, "length of a round")
	set.Uint64Var(&options.Seed, "seed", 1, "seed of the pairs, the presence and the models")
	set.IntVar(&presenceOptions.MemberCount, "phones", 400_000, "number of daily active members whose opens are simulated")
	set.IntVar(&presenceOptions.TargetCount, "targets", 100, "number of members or groups that each presence attack tries to link")
	set.IntVar(&presenceOptions.DayCount, "days", 365, "most days to simulate")
	set.BoolVar(&isPresenceOnly, "presence-only", false, "run only the simulation, and start no cluster")
	set.BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

func runPrivacyExperiment(command *cobra.Command, options privacy.Options) (result *privacy.Result, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	clusterDirectory, err := os.MkdirTemp("", "hush-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(clusterDirectory)) }()
	cluster, err := bench.StartCluster(command.Context(), clusterDirectory, options.DescribeCluster())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	return privacy.Run(command.Context(), cluster, options, command.ErrOrStderr())
}
