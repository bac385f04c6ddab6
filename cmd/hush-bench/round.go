package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/bench"
	"hushmarket.example/hush/internal/bench/round"
	"hushmarket.example/hush/internal/bench/workload"
)

func newRoundCommand() *cobra.Command {
	var (
		size       round.Size
		load       workload.Workload
		roundCount int
		isJSON     bool
	)
	command := &cobra.Command{
		Use:   "round",
		Short: "Time single rounds of prebuilt onions, from seal to commit",
		Long: `Time single rounds of prebuilt onions, from seal to commit.

It starts a cluster of local processes in a temporary directory, and also prints the servers' CPU
time per onion and their peak memory. It exits non-zero if any receipt or reply is wrong or missing.
It needs one file descriptor for every 16 onions.`,
		Example: `  taskset -c 0-15 hush-bench round
  hush-bench round --onions 32000 --writes 1000 --partitions 3 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if roundCount < 1 {
				return fmt.Errorf("--rounds is %d, expected at least 1", roundCount)
			}
			if err := size.Validate(); err != nil {
				return err
			}
			clusterDirectory, err := os.MkdirTemp("", "hush-bench-")
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(clusterDirectory)) }()
			// Members are assigned to shards at random, so each shard's quota must cover any share.
			load.Members.Count, load.Cluster.MaxRoundSize = size.CountMembers(), uint32(size.OnionCount*load.Cluster.EntryShards)
			cluster, err := bench.StartCluster(command.Context(), clusterDirectory, &load)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, cluster.Stop()) }()
			results, err := bench.MeasureRounds(command.Context(), cluster, size, roundCount)
			if err != nil {
				return err
			}
			return printResult(command.OutOrStdout(), isJSON, results, 0)
		},
	}
	set := command.Flags()
	set.IntVar(&size.OnionCount, "onions", 200_000, "number of onions in a round, a multiple of 16")
	set.IntVar(&size.WriteCount, "writes", 8000, "number of writes in a round; each is also read, and the other onions are cover")
	set.IntVar(&roundCount, "rounds", 3, "number of rounds")
	set.DurationVar((*time.Duration)(&load.Cluster.RoundInterval), "round-interval", 4*time.Second, "time in which a round's onions must be admitted")
	set.IntVar(&load.Cluster.EntryShards, "entry-shards", 1, "number of entry shards")
	set.IntVar(&load.Cluster.MailboxShards, "mailbox-shards", 1, "number of mailbox shards")
	set.Uint32Var(&load.Cluster.Partitions, "partitions", 1, "number of partitions of each hop")
	set.Uint32Var(&load.Cluster.CommitmentBatch, "commitment-batch", 0, "override the network parameter commitment_batch")
	set.Uint32Var(&load.Cluster.RecordBodySize, "record-body-size", 0, "override the network parameter record_body_size")
	set.Uint32Var(&load.Cluster.RecordsPerReply, "records-per-reply", 0, "override the network parameter records_per_reply")
	set.BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}
