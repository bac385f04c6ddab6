package entry

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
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
		var err error
		if slotAllowance >= directory.AllowanceRounds {
			err = fmt.Errorf("the slot allowance is %d, expected less than %d", slotAllowance, directory.AllowanceRounds)
		}
		testutil.ExpectFailure(t, "past its peak load the network can collapse", err)
	})
}
