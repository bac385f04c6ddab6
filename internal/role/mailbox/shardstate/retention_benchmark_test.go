package shardstate

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/consensus"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role/mailbox/dbfiles"
	"hushmarket.example/hush/internal/role/mailbox/statehead"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/internal/testutil/usage"
	"hushmarket.example/hush/onion"
)

var (
	fixturePath        = flag.String("fixture", "", "a directory that keeps the benchmark's database between runs")
	fixtureRecordCount = flag.Uint64("records", 450_000_000, "the database's record count, which is at least 4,000,000")
	readLatency        = flag.Duration("read-latency", 0, "emulate a disk with this latency on cached files, in place of evicting them")
	openFileCount      = flag.Int("open-files", 16384, "the most files that the database keeps open")
	coldReadCount      = flag.Int("cold-reads", 250, "the reads of each round whose mailboxes are of any age")
)

const (
	// recentReadCount reads of each round are of the previous three rounds' writes.
	recentReadCount = 2000
	// absentReadCount reads of each round find no mailbox, as a reporter's first probe does.
	absentReadCount = 250
	// These equal the rates and the interval of package replica.
	catchUpBytesPerSecond, backgroundBytesPerSecond = 128 << 20, 64 << 20
	roundsPerCheckpoint                             = 16
)

// retentionRun drives one replica's state machine as its leader does, in real time and without Raft.
type retentionRun struct {
	retentionFixture
	b     *testing.B
	state *pebblestate.State
	disk  *dbfiles.DelayedFS
	// applier admits one command at a time, in order of arrival.
	applier chan struct{}
	head    atomic.Pointer[Head]
	decided notify.Signal
	random  *rand.Rand
	// written holds the addresses of the run's writes.
	written      []address
	lastRound    uint64
	openDuration time.Duration
}

func (r *retentionRun) applyCommand(command *Command) {
	command.Version = Version
	encoded := hushpb.Marshal(command)
	r.applier <- struct{}{}
	defer func() { <-r.applier }()
	testutil.RequireValue(r.state.Apply(consensus.BootstrapIndex, encoded))
	readState(r.state, func(reader *kv.Reader) { r.head.Store(statehead.Load[Head](reader)) })
}

func readState(state *pebblestate.State, read func(*kv.Reader)) {
	testutil.PanicOnError(state.View(func(source pebble.Reader) error { return kv.Read(source, read) }))
}

func buildInput(config Config, operations []onion.Operation) *Input {
	var part dataflow.Part
	for _, operation := range operations {
		element := make([]byte, dataflow.InputIndexSize+config.Layout.OperationSize())
		testutil.PanicOnError(config.Layout.EncodeOperation(element[dataflow.InputIndexSize:], &operation))
		if operation.Kind == onion.OperationWrite {
			element = append(element, make([]byte, config.Layout.TrailerSize)...)
		}
		part.Elements = append(part.Elements, element)
	}
	return testutil.RequireValue(config.ParseInput([]dataflow.Part{part}))
}

// generateWrites gives 45% of the writes a new mailbox, 50% one of the last ten minutes, and 5% one of the last day.
func (r *retentionRun) generateWrites() *Input {
	operations := make([]onion.Operation, peakRoundRecordCount)
	for index := range operations {
		target := r.deriveAddress(r.countMailboxes() + r.random.Uint64N(1<<30))
		if percentile := r.random.IntN(100); percentile < 5 {
			target = r.deriveAddress(r.countMailboxes() - 1 - r.random.Uint64N(r.countMailboxes()/30))
		} else if percentile < 55 && len(r.written) > 0 {
			target = r.written[r.random.IntN(len(r.written))]
		} else {
			r.written = append(r.written, target)
		}
		operations[index] = onion.Operation{
			Kind: onion.OperationWrite, Address: target, WriteID: deriveWriteID(r.random.Uint64()), Body: make([]byte, r.Layout.RecordBodySize),
		}
	}
	return buildInput(r.Config, operations)
}

// findReadBlock maps index to a block in the older half, whose files a process with 20,000 file descriptors can keep open.
func (r *retentionRun) findReadBlock(index uint64) uint64 {
	return peakBlockCount + index%((r.blockCount-peakBlockCount)/2)
}

func (r *retentionRun) generateReads(config Config) *Input {
	var operations []onion.Operation
	for range recentReadCount {
		target := r.written[len(r.written)-1-r.random.IntN(min(len(r.written), 3*peakRoundRecordCount/2))]
		operations = append(operations, onion.Operation{Kind: onion.OperationReadNewest, Address: target})
	}
	for range absentReadCount {
		operations = append(operations, onion.Operation{Kind: onion.OperationRead, Address: r.deriveAddress(1<<31 + r.random.Uint64N(1<<31))})
	}
	for range *coldReadCount {
		number := r.findReadBlock(r.random.Uint64())*blockMailboxCount + r.random.Uint64N(recordsPerPage)
		operations = append(operations, onion.Operation{Kind: onion.OperationReadNewest, Address: r.deriveAddress(number)})
	}
	return buildInput(config, operations)
}

// computeResults fails unless exactly emptyCount results hold no record.
func (r *retentionRun) computeResults(config Config, round uint64, input *Input, emptyCount int) {
	readState(r.state, func(reader *kv.Reader) {
		results := config.ComputeResults(reader, round, input, nil)[0].Elements
		empty := slices.DeleteFunc(results, func(result []byte) bool { return len(result) > config.Layout.TrailerSize })
		if len(empty) != emptyCount {
			r.b.Errorf("%d results of round %d hold no record, expected %d", len(empty), round, emptyCount)
		}
	})
}

// runWriteRound stages a round, builds its rows, commits it, and answers its writes.
func (r *retentionRun) runWriteRound(input *Input) {
	r.lastRound++
	plan, allPartitions := &hushpb.RoundPlan{Round: r.lastRound}, bytes.Repeat([]byte{0xff}, len(dataflow.AddressPartitions{}))
	var rows sync.WaitGroup
	rows.Go(func() {
		indexes := make([]int, len(input.Operations))
		for index := range indexes {
			indexes[index] = index
		}
		opened := &hushpb.OpenedRound{Open: &hushpb.MailboxControlCommand_Open{Plan: plan}}
		readState(r.state, func(reader *kv.Reader) { r.BuildRows(reader, statehead.Load[Head](reader), opened, input, indexes) })
	})
	_, builders := r.SplitStageCommands(&hushpb.RoundAssignment{Plan: plan, AddressPartitions: allPartitions}, input)
	var stagers sync.WaitGroup
	for _, buildCommand := range builders {
		stagers.Go(func() { r.applyCommand(buildCommand()) })
	}
	stagers.Wait()
	rows.Wait()
	decision := &hushpb.Decision{Round: r.lastRound, PreviousRound: r.lastRound - 1, Committed: true, MailboxShards: []uint32{r.Shard}}
	r.applyCommand(&Command{Command: &hushpb.MailboxShardCommand_Decide_{
		Decide: &hushpb.MailboxShardCommand_Decide{Decisions: []*hushpb.Decision{decision}},
	}})
	r.decided.Broadcast()
	r.computeResults(r.Config, r.lastRound, input, 0)
}

// runRounds starts a write round and a read round in each interval while isRunning, and returns their times from that start.
func (r *retentionRun) runRounds(isRunning func() bool) (writeTimes, readTimes []time.Duration) {
	readConfig := r.Config
	readConfig.Layout = testutil.RequireValue((&directory.Network{OnionLayout: r.Layout}).ParseReadClass(nil)).Layout
	var background sync.WaitGroup
	var readMutex sync.Mutex
	for next := time.Now(); isRunning(); {
		reads, asOf := r.generateReads(readConfig), r.lastRound
		writes, scheduled := r.generateWrites(), next.Add(directory.DefaultRoundInterval)
		next = scheduled
		time.Sleep(time.Until(scheduled))
		background.Go(func() {
			r.computeResults(readConfig, asOf, reads, absentReadCount)
			readMutex.Lock()
			defer readMutex.Unlock()
			readTimes = append(readTimes, time.Since(scheduled))
		})
		r.runWriteRound(writes)
		writeTimes = append(writeTimes, time.Since(scheduled))
		if r.lastRound%roundsPerCheckpoint == 0 {
			background.Go(func() { testutil.RequireValue(r.state.Sync()) })
		}
	}
	background.Wait()
	return writeTimes, readTimes
}

// eraseExpired has the timing of mailbox.Shard's method.
func (r *retentionRun) eraseExpired(ctx context.Context) {
	for r.decided.WaitUntil(ctx, func() bool { return r.IsEraseDue(r.head.Load()) }) == nil {
		round := r.head.Load().LastDecision.Round
		time.Sleep(directory.DefaultRoundInterval / 4)
		r.applyCommand(&Command{Command: &hushpb.MailboxShardCommand_Erase_{Erase: new(hushpb.MailboxShardCommand_Erase)}})
		_ = r.decided.WaitUntil(ctx, func() bool { return r.head.Load().LastDecision.Round > round }) // The loop checks ctx.
	}
}

type throttledWriter struct {
	io.Writer
	limiter *rate.Limiter
}

func (w throttledWriter) Write(data []byte) (int, error) {
	testutil.PanicOnError(w.limiter.WaitN(context.Background(), len(data)))
	return w.Writer.Write(data)
}

// rebuildReplica copies the whole state to an empty replica, and checks that replica's answers.
func (r *retentionRun) rebuildReplica() {
	receiver, snapshot := r.openState(r.b.TempDir(), vfs.Default), testutil.RequireValue(r.state.Snapshot())
	defer func() { testutil.PanicOnError(errors.Join(snapshot.Close(), receiver.Close())) }()
	receipt := testutil.RequireValue(receiver.Stage(snapshot.Index(), func(listing []byte, _ uint64) (io.Reader, error) {
		reader, writer := io.Pipe()
		go func() {
			buffered := bufio.NewWriterSize(throttledWriter{writer, rate.NewLimiter(catchUpBytesPerSecond, 4<<20)}, 1<<20)
			err := snapshot.(replica.DifferentialSnapshot).WriteDifference(buffered, listing, nil)
			writer.CloseWithError(cmp.Or(err, buffered.Flush()))
		}()
		return reader, nil
	}))
	testutil.PanicOnError(receiver.Restore(snapshot.Index(), bytes.NewReader(receipt)))
	r.b.ReportMetric(float64(receiver.GetDiskSize())/1e9, "GB-rebuilt")
	for block := uint64(peakBlockCount); block < r.blockCount; block += 10 {
		r.checkMailbox(receiver, block*blockMailboxCount)
	}
}

// checkMailbox fails unless state has both records of one of the fixture's mailboxes.
func (r *retentionRun) checkMailbox(state *pebblestate.State, number uint64) {
	readState(state, func(reader *kv.Reader) {
		m := loadMailbox(reader, r.deriveAddress(number))
		if len(m.tail) != 2 || slices.ContainsFunc(m.tail, func(l link) bool { return r.loadRecord(reader, l.position).getAddress() != m.address }) {
			r.b.Errorf("mailbox %d has the links %v, expected 2 to its own records", number, m.tail)
		}
	})
}

// addShard moves a fifth of the partitions to an empty shard. It stops after the peak's records, because later pages are empty.
func (r *retentionRun) addShard() {
	target, startTime, recordCount := r.openState(r.b.TempDir(), vfs.Default), time.Now(), 0
	defer func() { testutil.PanicOnError(target.Close()) }()
	var partitions dataflow.AddressPartitions
	for partition := range dataflow.AddressPartitionCount / 5 {
		partitions.Add(partition)
	}
	request := &hushpb.ExportRecordsRequest{AddressPartitions: partitions[:], LastRound: peakRoundCount}
	for request.Cursor.GetCompleteRound() == 0 {
		batch := &hushpb.MailboxShardCommand_Import{Request: request}
		readState(r.state, func(reader *kv.Reader) {
			batch.Response = r.ExportRecords(reader, statehead.Load[Head](reader), request)
		})
		testutil.RequireValue(target.Apply(1, hushpb.Marshal(&Command{Version: Version, Command: &hushpb.MailboxShardCommand_Import_{Import: batch}})))
		request.Cursor, recordCount = batch.Response.Cursor, recordCount+len(batch.Response.Records)
	}
	r.b.ReportMetric(float64(recordCount)/time.Since(startTime).Seconds(), "moved/s")
	for number := uint64(peakRecordCount/2 - blockMailboxCount); number < peakRecordCount/2; number++ {
		if partitions.Contains(dataflow.AddressPartitionOf(r.deriveAddress(number))) {
			r.checkMailbox(target, number)
		}
	}
}

// eraseDeleted runs the first minute of the daily erasure.
func (r *retentionRun) eraseDeleted() {
	ctx, cancel := context.WithTimeout(r.b.Context(), time.Minute)
	defer cancel()
	if err := r.state.EraseDeleted(ctx, func(byteCount int) error {
		return notify.Sleep(ctx, time.Duration(byteCount)*time.Second/backgroundBytesPerSecond)
	}); ctx.Err() == nil {
		testutil.PanicOnError(err)
	}
}

// BenchmarkRetention times the peak's rounds on one replica that holds a whole lifetime of records, while as many expire as
// arrive, and with every file older than 10 s evicted from the page cache. An op is a round, and rounds continue until the
// background task has ended. docs/mailbox.md has the command.
func BenchmarkRetention(b *testing.B) {
	fixture, source := newRetentionFixture(*fixtureRecordCount), cmp.Or(*fixturePath, filepath.Join(b.TempDir(), "fixture"))
	if _, err := os.Stat(source); err != nil {
		fixture.writeDatabase(b, source)
	}
	for _, task := range []struct {
		name string
		run  func(*retentionRun)
	}{
		{"steady", func(*retentionRun) {}}, {"erasure", (*retentionRun).eraseDeleted},
		{"rebuild", (*retentionRun).rebuildReplica}, {"new-shard", (*retentionRun).addShard},
	} {
		b.Run(task.name, func(b *testing.B) { startRetentionRun(b, fixture, source).measureRounds(task.run) })
	}
}

// startRetentionRun opens a copy of the database in source, and runs rounds until its records expire.
func startRetentionRun(b *testing.B, fixture retentionFixture, source string) *retentionRun {
	path, disk := b.TempDir(), &dbfiles.DelayedFS{FS: vfs.Default, Latency: *readLatency}
	dbfiles.CloneDatabase(b, source, path)
	// The block cache grows with the files. A real shard's has 4 GiB, which would hold every page that has a value. This one gets 1 GiB.
	paddingPath := filepath.Join(findDatabase(path), "padding")
	testutil.RequireNoError(b, errors.Join(os.WriteFile(paddingPath, nil, 0o600), os.Truncate(paddingPath, 48<<30)))
	startTime := time.Now()
	r := &retentionRun{
		retentionFixture: fixture, b: b, disk: disk, state: fixture.openState(path, disk), applier: make(chan struct{}, 1),
		random: rand.New(rand.NewPCG(1, 1)), lastRound: fixture.LifetimeRounds,
	}
	r.openDuration = time.Since(startTime)
	var eraser sync.WaitGroup
	b.Cleanup(func() {
		eraser.Wait()
		testutil.RequireNoError(b, r.state.Close())
	})
	// A replica that has run for a while has opened its files, and cached their filters and indexes.
	parallel.RunTasks(int(r.blockCount/4), func(index int) { r.checkMailbox(r.state, r.findReadBlock(2*uint64(index))*blockMailboxCount) })
	for range ResultRoundCount {
		r.runWriteRound(r.generateWrites())
	}
	if *readLatency == 0 {
		dbfiles.StartEviction(b, path)
	}
	eraser.Go(func() { r.eraseExpired(b.Context()) })
	r.runRounds(func() bool { return r.lastRound < fixture.LifetimeRounds+ResultRoundCount+2*eraseIntervalRounds })
	return r
}

func (r *retentionRun) measureRounds(runTask func(*retentionRun)) {
	b, isLooping := r.b, true
	var hasEnded atomic.Bool
	var taskDuration time.Duration
	startTime, startCPUTime, startReadCount := time.Now(), usage.ReadCPUTime(), r.disk.ReadCount.Load()
	go func() {
		defer hasEnded.Store(true)
		runTask(r)
		taskDuration = time.Since(startTime)
	}()
	writeTimes, readTimes := r.runRounds(func() bool {
		isLooping = isLooping && b.Loop()
		return isLooping || !hasEnded.Load()
	})
	roundCount := float64(len(writeTimes))
	usage.ReportPercentiles(b, "write", writeTimes)
	usage.ReportPercentiles(b, "read", readTimes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(roundCount, "rounds")
	b.ReportMetric(r.openDuration.Seconds(), "open-s")
	b.ReportMetric(taskDuration.Seconds(), "task-s")
	b.ReportMetric((usage.ReadCPUTime()-startCPUTime).Seconds()*1000/roundCount, "cpu-ms/round")
	b.ReportMetric(float64(r.disk.ReadCount.Load()-startReadCount)/roundCount, "disk-reads/round")
	head := r.head.Load()
	if lag := r.findEraseEnd(head) - head.EraseEndRound; lag > eraseIntervalRounds {
		b.Errorf("expiry is %d rounds behind, expected at most %d", lag, eraseIntervalRounds)
	}
}
