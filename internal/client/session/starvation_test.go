package session

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
)

func newOfflineSession(entry *fakeEntry, shared *Shared) *Session {
	config := entry.configureMember(shared, 0)
	config.Handler = newRecordingHandler(nil)
	return testutil.RequireValue(New(config))
}

// In a process that is short of CPU time, the send of a round runs long after that round.
func TestLateSendReportsEveryMissedDeadline(t *testing.T) {
	entry := startFakeEntry(t)
	session := newOfflineSession(entry, NewShared())
	session.clock.addSample(time.Now().UnixNano(), readMonotonic(), readMonotonic())
	saved := &submission{round: entry.network.RoundAt(time.Now()) - 2*DeadlineRounds, hasReceipt: true, filledCount: 1}
	session.submissions.addSubmission(saved)
	session.drafter.draft = &draft{plan: plan{round: saved.round + 1}}
	if session.drafter.finishDraft(session.drafter.draft, nil, nil); !saved.isOverdue {
		t.Errorf("isOverdue is false after %d rounds, expected true", 2*DeadlineRounds)
	}
}

// A shard admits submissions in the order of their arrival, up to its quota.
func TestFullRoundsAdmitEveryMember(t *testing.T) {
	const memberCount, roundCount = 12, 240
	entry, shared := startFakeEntry(t), NewShared()
	for _, quota := range []int{memberCount - 1, memberCount * 3 / 4, memberCount / 4} {
		var sessions []*Session
		for range memberCount {
			sessions = append(sessions, newOfflineSession(entry, shared))
		}
		leads, admittedCounts := map[*Session]time.Duration{}, map[*Session]int{}
		for round := uint64(1); round <= roundCount; round++ {
			slices.SortFunc(sessions, func(a, b *Session) int { return cmp.Compare(leads[b], leads[a]) })
			for index, session := range sessions {
				// A session plans its next round before the answer arrives.
				leads[session] = session.timing.computeSendLead(0)
				sent := &submission{round: round, isDelayedByFailover: true, message: hushpb.Submission{Round: round}}
				sent.digest = memberlink.HashSubmission(session.member.publicKey, &sent.message)
				session.submissions.pending = []*submission{sent}
				if index >= quota {
					testutil.RequireNoError(t, session.submissions.handleRefusal(&hushpb.Refusal{Round: round, Reason: hushpb.Refusal_REASON_OVERLOADED}, 0))
					continue
				}
				testutil.RequireValue(session.submissions.handleReceipt(entry.signReceipt(session.member.publicKey, &sent.message), 0))
				if round > roundCount/2 {
					admittedCounts[session]++
				}
			}
		}
		if len(admittedCounts) != memberCount {
			t.Errorf("with a quota of %d, the last %d rounds admitted %d members, expected %d", quota, roundCount/2, len(admittedCounts), memberCount)
		}
	}
}
