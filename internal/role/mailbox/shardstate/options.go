package shardstate

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// ConfigureOptions implements pebblestate.Config.ConfigureOptions. journal/mailbox-storage.md has the measurements.
func ConfigureOptions(options *pebble.Options) {
	// A table's size includes the blobs that it refers to. A flush is never split by size, which keeps the files few.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 32 << 20
	}
	options.TargetFileSizes[0], options.FlushSplitBytes = 256<<20, 1<<40
	options.MaxOpenFiles = 16384

	// The mailbox keys of a flush are few and overlap the whole base level, so compact four flushes into a small one.
	options.L0CompactionThreshold, options.L0StopWritesThreshold, options.LBaseMaxBytes = 8, 100, 16<<20
	options.Experimental.ReadSamplingMultiplier = -1 // Random lookups would trigger compactions without end.

	options.Levels[0].IndexBlockSize = 256 << 10           // One index level. Deeper levels inherit this.
	options.Levels[6].FilterPolicy = pebble.NoFilterPolicy // Lookups ignore the last level's filters.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.SpanPolicyFunc = getSpanPolicy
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

// getSpanPolicy ends a file with each key table, so that new pages and reports overlap no older ones. Only their
// values go to blob files.
func getSpanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	if len(start) == 0 || start[0] <= mailboxTable {
		return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, []byte{mailboxTable + 1}, nil
	} else if start[0] <= pageTable {
		end = []byte{pageTable + 1}
	}
	return policy, end, nil
}
