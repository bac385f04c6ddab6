// Package mailbox implements the two roles of the mailbox tier.
//
// A [Shard] stages each round's writes for its share of the addresses, and answers reads. [Control]
// decides whether each round commits, and signs the decisions and the indexes. Together they promise
// that a round is visible completely or not at all (invariant I6), and that a write ID is stored at
// most once in a mailbox (I7). A group that has lost committed state halts instead of answering.
//
// This package holds the clocks, sockets and goroutines. The replicated logic is in controlstate
// and shardstate. docs/mailbox.md describes the tier.
//
// # Migration
//
// When the active shards change, Control assigns the address partitions evenly with the fewest moves. Each new owner
// copies its partitions' records and reports in round order, and a topology change restarts that copy. When all have
// caught up, the next round to open uses the new owners, and the previous owners later unlink the moved mailboxes.
// Moderation receives the moved reports a second time.
//
// # Accepted loss
//
// The operator sets accepted_loss_round to the current round. A later value would also accept future losses. Control then
// adopts the other groups' last decisions, and rebuilds the partition map from the shards, all of which must be running.
package mailbox

import "time"

// Local tuning choices. None is part of the protocol.
const (
	// readinessInterval is how often a waiting handler checks that its replica still has a leader.
	readinessInterval = 100 * time.Millisecond
	// maxStreamDelay is how late a stream's message for a round may be before another replica is tried.
	maxStreamDelay = 500 * time.Millisecond
	// maxStagingLag is how long a request for results waits for the local replica to stage the round.
	maxStagingLag = 200 * time.Millisecond
	// maxClockSkew is how far the entry's clock may be ahead before its rounds are refused.
	maxClockSkew = time.Second

	exportTimeout         = 30 * time.Second
	maxIndexResponseBytes = 256 << 10
	// maxPendingRoundCount exceeds the undecided rounds of an entry that follows the protocol, also after a rollback.
	maxPendingRoundCount = 64
	// maxConcurrentChunks bounds the Stage commands that one round has in flight.
	maxConcurrentChunks = 16
)

// Numbers on which replicas or callers must agree.
const (
	// addressLifetime covers the longest address period, a day, and late retries.
	addressLifetime = 48 * time.Hour
	maxAnswerBatch  = 4096
	batchBytes      = 1_000_000 // Pebble reuses the buffer of a batch only up to 1 MiB.
	batchKeys       = 4096
)
