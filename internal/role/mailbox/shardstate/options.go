package shardstate

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/replica/kv"
)

// ConfigureOptions implements pebblestate.Config.ConfigureOptions. journal/mailbox-storage.md has the measurements.
func (c Config) ConfigureOptions(options *pebble.Options) {
	// A table's size includes the blobs that it refers to. A flush is never split by size, which keeps the files few.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 32 << 20
	}
	options.TargetFileSizes[0], options.FlushSplitBytes = 256<<20, 1<<40
	options.MaxOpenFiles = 16384

	// The mailbox keys of a flush are few and overlap the whole base level, so compact four flushes into a small one.
	options.L0CompactionThreshold, options.L0StopWritesThreshold, options.LBaseMaxBytes = 8, 100, 16<<20
	options.Experimental.ReadSamplingMultiplier = -1 // Random lookups would trigger compactions without end.

	options.Levels[0].IndexBlockSize = 256 << 10 // One index level. Deeper levels inherit this.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.SpanPolicyFunc = c.getSpanPolicy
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

// spansPerLifetime bounds how long a blob file keeps an expired page for the sake of a newer one: 6 hours of 30 days.
const spansPerLifetime = 120

// findSpan returns the rounds whose pages may share a file with those of round.
func (c Config) findSpan(round uint64) (start, end uint64) {
	length := max(c.LifetimeRounds/spansPerLifetime, eraseIntervalRounds)
	return round - round%length, round - round%length + length
}

// getSpanPolicy ends a file with each key table, so that new pages and reports overlap no older ones, and with each span
// of pages. Only pages go to blob files, and each table that is written has its own.
func (c Config) getSpanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	inline := pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}
	switch {
	case len(start) == 0 || start[0] < pageTable:
		return inline, []byte{pageTable}, nil
	case start[0] > pageTable:
		return inline, nil, nil
	}
	var round uint64
	if len(start) >= kv.NumberKeySize {
		round, _ = kv.ParseKey(start)
	}
	_, endRound := c.findSpan(round)
	return policy, kv.BuildKey(pageTable, endRound), nil
}
