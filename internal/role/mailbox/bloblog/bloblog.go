// Package bloblog tunes Pebble for a state machine that has one table of large values, whose keys start with their round.
// Those values are written once, to blob files that no compaction rewrites. journal/mailbox-storage.md has the measurements.
package bloblog

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/replica/kv"
)

// SpansPerLifetime bounds how long a blob file keeps an expired value for the sake of a newer one: 6 hours of 30 days.
const SpansPerLifetime = 120

// Log describes the table of large values.
type Log struct {
	Table byte
	// SpanRounds is the number of consecutive rounds whose values may share a file.
	SpanRounds uint64
}

// ConfigureOptions implements pebblestate.Config.ConfigureOptions.
func (l Log) ConfigureOptions(options *pebble.Options) {
	// A table's size includes the blobs that it refers to. A flush is never split by size, which keeps the files few.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 32 << 20
	}
	options.TargetFileSizes[0], options.FlushSplitBytes = 256<<20, 1<<40
	// A shard has 30,000 files, and a read of a closed one takes twice the disk reads. A node has two such databases.
	options.MaxOpenFiles = min(connlimit.GetDescriptorLimit()/4, 1<<18)

	// The mailbox keys of a flush are few and overlap the whole base level, so compact four flushes into a small one.
	options.L0CompactionThreshold, options.L0StopWritesThreshold, options.LBaseMaxBytes = 8, 100, 16<<20
	options.Experimental.ReadSamplingMultiplier = -1 // Random lookups would trigger compactions without end.

	options.Levels[0].IndexBlockSize = 256 << 10 // One index level. Deeper levels inherit this.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.SpanPolicyFunc = l.getSpanPolicy
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           256,
			MaxBlobReferenceDepth: 1000,
			RewriteMinimumAge:     time.Hour,
			TargetGarbageRatio:    1,
		}
	}
}

// DeleteValues deletes the keys below end, of which none precedes firstRound. A tombstone from the start of the table
// would be split into a file for every past span.
func (l Log) DeleteValues(writer kv.Writer, firstRound uint64, end []byte) {
	startRound, _ := l.findSpan(firstRound)
	writer.DeleteRange(kv.BuildKey(l.Table, startRound), end)
}

// findSpan returns the rounds whose values may share a file with those of round.
func (l Log) findSpan(round uint64) (start, end uint64) {
	return round - round%l.SpanRounds, round - round%l.SpanRounds + l.SpanRounds
}

// getSpanPolicy ends a file with each key table, so that new keys overlap no older ones, and with each span
// of values. Only those go to blob files, and each table that is written has its own.
func (l Log) getSpanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	inline := pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}
	switch {
	case len(start) == 0 || start[0] < l.Table:
		return inline, []byte{l.Table}, nil
	case start[0] > l.Table:
		return inline, nil, nil
	}
	var round uint64
	if len(start) >= kv.NumberKeySize {
		round, _ = kv.ParseKey(start)
	}
	_, endRound := l.findSpan(round)
	return policy, kv.BuildKey(l.Table, endRound), nil
}
