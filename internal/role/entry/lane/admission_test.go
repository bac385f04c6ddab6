package lane

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hushmarket.example/hush/internal/node/clock"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// fixedBudgets permits slotLimit slots of every submission.
type fixedBudgets struct {
	Budgets
	slotLimit int
}

func (b fixedBudgets) PermitSlots(_ MemberKey, _ directory.Class, _ uint64, slotCount, _ int) (int, uint64) {
	return min(slotCount, b.slotLimit), 0
}

func newTestLane(slotLimit int) *Lane[int] {
	env := &role.Environment{NodeName: "hop1-1", Network: &directory.Network{RoundInterval: time.Second}, Clock: clock.New()}
	return &Lane[int]{
		Config:  Config[int]{Env: env, Class: onion.ClassUpload, Budgets: fixedBudgets{slotLimit: slotLimit}, IsFailureFree: true},
		metrics: newMetrics(prometheus.NewRegistry(), onion.ClassUpload), rounds: map[uint64]*round[int]{},
	}
}

func TestRefusalAtAdmissionGivesNoPermitPriority(t *testing.T) {
	var answers []Answer[int]
	l := newTestLane(1)
	l.SendAnswers = func(sent []Answer[int]) { answers = sent }
	l.Submit(t.Context(), MemberKey{}, 0, &hushpb.LaneSubmission{Round: 1, Onions: []byte{0}})
	if len(answers) != 1 || answers[0].outcome != hushpb.LaneReplies_OUTCOME_ROUND_CLOSED || answers[0].IsIncomplete() {
		t.Errorf("the answers are %+v, expected one refusal that is not incomplete", answers)
	}
}

func TestLaneSealsAnAdmittedSubmissionOnlyWhileItsRoundsWork(t *testing.T) {
	const slotCount = 2
	for name, test := range map[string]struct {
		slotLimit, failedCount, sealedCount int
		quota                               uint32
		outcome                             outcome
		isIncomplete                        bool
	}{
		"complete":    {slotCount, maxFailedRounds - 1, slotCount, slotCount, hushpb.LaneReplies_OUTCOME_ANSWERED, false},
		"capped":      {slotCount, 0, 1, 1, hushpb.LaneReplies_OUTCOME_ANSWERED, true},
		"failing":     {slotCount, maxFailedRounds, 0, slotCount, hushpb.LaneReplies_OUTCOME_FAILED, true},
		"over budget": {0, 0, 0, slotCount, hushpb.LaneReplies_OUTCOME_OVER_BUDGET, false},
	} {
		l, published := newTestLane(test.slotLimit), &directory.Directory{}
		l.health.failedCount = test.failedCount
		onions := make([]byte, slotCount*published.GetClass(l.Class).Layout.OnionSize(int(directory.Entry)))
		r := &round[int]{number: 1, closed: make(chan struct{}), submissions: []submission[int]{{directory: published, onions: onions}}}
		refusals, answers, _ := l.closeRound(r, &hushpb.RoundPlan{Round: 1, Lanes: []*hushpb.RoundPlan_Lane{{NodeName: l.Env.NodeName, Quota: test.quota}}})
		if answer := append(refusals, answers...)[0]; len(r.onions) != test.sealedCount || answer.outcome != test.outcome || answer.IsIncomplete() != test.isIncomplete {
			t.Errorf("%s: %d onions are sealed and the answer is %+v, expected %+v", name, len(r.onions), answer, test)
		}
	}
}

func TestEarlySubmissionsOfFewMembersLeaveCapacityForAnother(t *testing.T) {
	const memberCount, submissionSize = 50, 6 * 15_633
	l := newTestLane(1)
	for number := range uint64(memberlink.MaxPendingChunkSubmissions) {
		l.rounds[number] = &round[int]{members: map[MemberKey]bool{}}
		for index := range byte(memberCount) {
			if member := (MemberKey{index}); l.canHoldSubmission(member) {
				l.rounds[number].members[member] = true
				l.bufferedSize += submissionSize
			}
		}
	}
	var err error
	if !l.canHoldSubmission(MemberKey{memberCount}) {
		err = fmt.Errorf("%d members hold %d bytes, and another member's first early submission is refused", memberCount, l.bufferedSize)
	}
	testutil.ExpectFailure(t, "a few members can fill the buffer of early submissions", err)
}
