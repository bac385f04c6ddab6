package mailbox_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// One flush holds both expired and live records, as on an idle shard and after an import.
func TestExpiredRecordsLeaveTheDisk(t *testing.T) {
	t.Parallel()
	const lifetimeRounds = 120 * 32
	directory, layout := t.TempDir(), onion.Layout{RecordBodySize: 512, RecordsPerReply: 1, TrailerSize: 8}
	config := shardstate.Config{Shard: 1, Layout: layout, LifetimeRounds: lifetimeRounds, ReportRounds: lifetimeRounds, BatchBytes: 1 << 20, BatchKeys: 50}
	state := testutil.RequireValue(pebblestate.Open(directory, pebblestate.Config{Apply: config.Apply, ConfigureOptions: config.ConfigureOptions}))
	defer state.Close()
	applyCommand := func(command *shardstate.Command) { testutil.RequireValue(state.Apply(1, hushpb.Marshal(command))) }
	generator := newLoadGenerator(layout)
	storeRound := func(round uint64) (bodies [][]byte) {
		generator.startRound()
		for range 100 {
			body := generator.generateBytes(32)
			generator.addWrite([onion.AddressSize]byte(generator.generateBytes(onion.AddressSize)), 0, body...)
			bodies = append(bodies, body)
		}
		assignment := &hushpb.RoundAssignment{Plan: &hushpb.RoundPlan{Round: round}, AddressPartitions: allPartitions}
		_, builders := config.SplitStageCommands(assignment, testutil.RequireValue(config.ParseInput(generator.parts)))
		for _, buildCommand := range builders {
			applyCommand(buildCommand())
		}
		applyCommand(newCommitCommand(round))
		return bodies
	}
	expired, live := slices.Concat(storeRound(1), storeRound(40)), storeRound(200)
	testutil.RequireValue(state.Sync())
	for round := range uint64(shardstate.ResultRoundCount + 1) {
		storeRound(lifetimeRounds + 100 + round)
	}
	for range 10 {
		applyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Erase_{Erase: new(hushpb.MailboxShardCommand_Erase)}})
	}
	testutil.RequireNoError(t, state.EraseDeleted(t.Context(), func(int) error { return nil }))
	if !testutil.PollUntil(10*time.Second, 20*time.Millisecond, func() bool { return testutil.CountOnDisk(directory, expired...) == 0 }) {
		t.Errorf("%d of %d expired records are on disk", testutil.CountOnDisk(directory, expired...), len(expired))
	}
	if count := testutil.CountOnDisk(directory, live...); count != len(live) {
		t.Errorf("%d of %d live records are on disk", count, len(live))
	}
}

// BenchmarkErasure reports the bytes that an erasure writes, and the slowest commit of a round before and during it.
func BenchmarkErasure(b *testing.B) {
	const roundInterval = 100 * time.Millisecond
	recordCount, path := slices.Max(*fixtureRecordCounts), b.TempDir()
	cloneFixture(b, populateFixtures(b), recordCount, path)
	shard := openShard(b, path, recordCount)
	defer shard.Close()
	eraseDeleted := func() {
		testutil.PanicOnError(shard.EraseDeleted(b.Context(), func(int) error { return nil }))
	}
	for b.Loop() {
		var before, during time.Duration
		for range 40 {
			before = max(before, shard.storeRound())
		}
		var isErased atomic.Bool
		startTime := time.Now()
		go func() { eraseDeleted(); isErased.Store(true) }()
		for !isErased.Load() {
			during = max(during, shard.storeRound())
			time.Sleep(roundInterval)
		}
		b.ReportMetric(time.Since(startTime).Seconds(), "s/erasure")
		b.ReportMetric(before.Seconds()*1000, "ms/commit-before")
		b.ReportMetric(during.Seconds()*1000, "ms/commit-during")
	}
	shard.storeRound()
	previous := measureFiles(path)
	eraseDeleted()
	var totalSize, newSize int64
	for name, size := range measureFiles(path) {
		if totalSize += size; previous[name] == 0 {
			newSize += size
		}
	}
	b.ReportMetric(100*float64(newSize)/float64(totalSize), "%rewritten")
}

func measureFiles(directory string) map[string]int64 {
	sizes := map[string]int64{}
	for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(directory, "*", "*"))) {
		if info, err := os.Stat(path); err == nil {
			sizes[path] = info.Size()
		}
	}
	return sizes
}
