package entry

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
)

// The replica reads every submission 10 rounds late, so the rounds are empty and quick.
func TestReadBacklogThrottlesMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, emptyRoundDelay = 2 * minCapacity, 100 * time.Millisecond
		s, g := newUnstartedShard(t), newGovernor(modelSchedule, modelInterval, modelTimeout)
		observeRounds(g, 1, roundSample{memberCount, emptyRoundDelay, true}, memberCount)
		time.Sleep(time.Minute)
		var slotAllowance uint32
		for range 3 * failoverRoundCount {
			round := s.env.CurrentRound()
			for range memberCount {
				conn := newPipeConnection(t)
				s.admitter.receiveSubmission(t.Context(), conn, &hushpb.Submission{Round: round - 10, FirstAttempt: true, Slots: make([]byte, s.log.slotSize)})
				conn.closeImmediately()
			}
			time.Sleep(modelInterval)
			s.admitter.load.finishRound(round, emptyRoundDelay, emptyRoundDelay)
			report := &hushpb.ShardReport{SealedSizes: map[uint64]uint32{round: 0}}
			s.admitter.load.fillReport(report, round)
			reports := shardReports{1: {report}}
			sample, _ := reports.sampleRound(&hushpb.Decision{Round: round, Committed: true})
			g.observeRound(sample)
			_, slotAllowance = g.planRound(modelMaxCapacity, reports.sumDemand())
		}
		if slotAllowance >= directory.AllowanceRounds {
			t.Errorf("the slot allowance is %d, expected less than %d", slotAllowance, directory.AllowanceRounds)
		}
	})
}

// After an outage of their path, TCP delivers all members' submissions at once.
func TestOneBurstOfLateReadsIsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		time.Sleep(time.Minute)
		round, meter := s.env.CurrentRound(), s.admitter.load
		for range 2 * minLateCount {
			s.admitter.receiveSubmission(t.Context(), newPipeConnection(t), &hushpb.Submission{Round: round - 6, FirstAttempt: true, Slots: make([]byte, s.log.slotSize)})
		}
		meter.finishRound(round, 1, 1)
		report := &hushpb.ShardReport{SealedSizes: map[uint64]uint32{round: 0}}
		meter.fillReport(report, round)
		meter.limitAllowance(round, 1)
		if allowance := meter.limitAllowance(round+1, directory.MaxSlotAllowance); report.SlotDemand != 0 || report.DelaysNs[round] != 1 || allowance != directory.MaxSlotAllowance {
			t.Errorf("the report is %v and the allowance %d, expected no demand, a delay of 1 ns and no limit", report, allowance)
		}
	})
}

// addLateReads makes a backlog that ends in lastRound.
func addLateReads(meter *loadMeter, lastRound uint64) {
	for index := range uint64(minLateRoundCount * minLateCount) {
		meter.addRead(lastRound-index%minLateRoundCount, time.Second)
	}
}

func TestRoundWithoutReadsKeepsTheDemandOfABacklog(t *testing.T) {
	var meter loadMeter
	meter.addDemand(10, demand{backlogRoundCount, backlogRoundCount})
	if actual := meter.computeDemand(11).slotCount; actual != 0 {
		t.Errorf("without late reads, the demand is %v, expected 0", actual)
	}
	addLateReads(&meter, 10)
	if actual := meter.computeDemand(11).slotCount; actual != 1 {
		t.Errorf("after late reads, the demand is %v, expected the mean of 1", actual)
	}
}

func TestAllowanceRisesSlowlyOnlyAfterABacklog(t *testing.T) {
	const unlimited = directory.MaxSlotAllowance
	var meter loadMeter
	addLateReads(&meter, 10)
	for _, step := range []struct {
		round             uint64
		planned, expected uint32
	}{{1, 16, 16}, {2, unlimited, unlimited}, {10, unlimited, unlimited}, {11, 32, 32}, {12, 16, 16}, {13, unlimited, 17}, {100, unlimited, 18}} {
		if actual := meter.limitAllowance(step.round, step.planned); actual != step.expected {
			t.Errorf("%+v: the allowance is %d", step, actual)
		}
	}
	for round := range uint64(70) {
		meter.limitAllowance(101+round, unlimited)
	}
	if meter.allowanceLimit != 0 {
		t.Errorf("allowanceLimit is %v after 70 more rounds, expected 0", meter.allowanceLimit)
	}
}

func TestRoundIsReportedBeforeItsSlowRepliesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = 2
		s := newUnstartedShard(t)
		s.log.uptime = newUptime(s.env)
		s.env.Clock.AddSample([]string{"hop1-1"}, "hop1-1", time.Now(), time.Now())
		time.Sleep(time.Second - s.log.measureAge(round))
		s.decisions.recent = []decision{{Decision: &hushpb.Decision{Round: round, Committed: true}}}
		ctx, cancel := context.WithTimeout(t.Context(), retentionDelay-2*reportInterval)
		defer cancel()
		s.runner.releaseRound(ctx, round)
		report := &hushpb.ShardReport{SealedSizes: map[uint64]uint32{round: 1}}
		if s.runner.load.fillReport(report, round); report.DelaysNs[round] < int64(time.Second) {
			t.Errorf("the reported delay is %d ns, expected at least 1 s", report.DelaysNs[round])
		}
	})
}

type writeCounter struct {
	frameWriter
	writeCount atomic.Int32
}

func (c *writeCounter) WriteFrame(messages ...proto.Message) error {
	c.writeCount.Add(1)
	return c.frameWriter.WriteFrame(messages...)
}

func TestBacklogOfOneConnectionIsAnsweredInOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		time.Sleep(time.Minute)
		client, server := net.Pipe()
		defer client.Close()
		counter := new(writeCounter)
		go func() {
			conn := &connection{socket: newMemberSocket(server), link: counter}
			link := testutil.RequireValue(memberlink.NewServer(t.Context(), conn.socket, s.env.Certificate))
			counter.frameWriter = link
			s.server.startReader(t.Context(), link, conn, func(error) { conn.closeImmediately() })
		}()
		link := testutil.RequireValue(memberlink.NewClient(t.Context(), client, s.env.Network.IdentityKey(directory.Entry)))
		frames := slices.Repeat([]proto.Message{
			&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Ping{Ping: new(hushpb.Ping)}},
			&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: &hushpb.Submission{Round: 1, FirstAttempt: true, Slots: make([]byte, s.log.slotSize)}}},
		}, 4)
		testutil.RequireNoError(t, link.WriteFrame(frames...))
		for range frames {
			testutil.RequireNoError(t, link.ReadFrame(new(hushpb.ServerFrame)))
		}
		if time.Sleep(time.Second); counter.writeCount.Load() != 1 {
			t.Errorf("%d answers took %d writes, expected 1", len(frames), counter.writeCount.Load())
		}
	})
}

func TestHandshakesWaitForACoreNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		gate := &s.port.handshakes
		for range maxRunnableHandshakes {
			gate.acquireSlot(nil)
		}
		listener, results := startPipeListener(t, s), make(chan error, 1)
		runHandshake := func() {
			_, err := memberlink.NewClient(t.Context(), listener.dialFrom("192.0.2.1:1"), s.env.Network.IdentityKey(directory.Entry))
			results <- err
		}
		go runHandshake()
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, gate.releaseSlot)
		if !gate.acquireSlot(nil) || <-results == nil {
			t.Error("the older handshake ran, expected the newer waiter to get the only slot")
		}
		gate.releaseSlot()
		runHandshake()
		testutil.RequireNoError(t, <-results)
	})
}

func TestMetricShowsTheAllowanceOfASlowStart(t *testing.T) {
	s, registry := newUnstartedShard(t), prometheus.NewRegistry()
	*s.registry.metrics = newShardMetrics(registry)
	addLateReads(s.runner.load, 10)
	s.runner.load.limitAllowance(10, 16)
	s.registry.publishSlotAllowance(s.runner.load.limitAllowance(11, directory.MaxSlotAllowance))
	var actual float64
	for _, family := range testutil.RequireValue(registry.Gather()) {
		if family.GetName() == "hush_entry_published_slot_allowance" {
			actual = family.Metric[0].Gauge.GetValue()
		}
	}
	if actual != 17 {
		t.Errorf("hush_entry_published_slot_allowance is %v, expected 17", actual)
	}
}
