package shardstate

import (
	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/role/mailbox/bloblog"
)

func (c Config) describePageLog() bloblog.Log {
	return bloblog.Log{Table: pageTable, SpanRounds: max(c.LifetimeRounds/bloblog.SpansPerLifetime, eraseIntervalRounds)}
}

// ConfigureOptions implements pebblestate.Config.ConfigureOptions.
func (c Config) ConfigureOptions(options *pebble.Options) {
	c.describePageLog().ConfigureOptions(options)
}
