package bloblog_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/role/mailbox/bloblog"
)

func TestOpenFilesFollowTheDescriptorLimit(t *testing.T) {
	const shardFileCount = 32_000
	var options pebble.Options
	bloblog.Log{Table: 'p', SpanRounds: 1}.ConfigureOptions(&options)
	limit := connlimit.GetDescriptorLimit()
	if count := options.MaxOpenFiles; 2*count > limit/2 || count < min(shardFileCount, limit/8) {
		t.Errorf("MaxOpenFiles is %d, expected two databases to use at most half of %d descriptors, and a shard's files to stay open", count, limit)
	}
}
