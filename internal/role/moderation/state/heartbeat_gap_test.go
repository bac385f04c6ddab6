package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestHeartbeatGapRevokesInvitesOnlyIfTheEntryRestartedToo(t *testing.T) {
	for name, test := range map[string]struct {
		stopMs           uint64
		isEntryRestarted bool
		expected         JoinOutcome
	}{
		"stop of every server within the limit": {maxHeartbeatGapMs, true, JoinAdmitted},
		"long stop of every server":             {dayMs, true, JoinRevokedInvite},
		"long stop of moderation":               {dayMs, false, JoinAdmitted},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMachine(t)
			createInvite := func(id string) {
				invite := &hushpb.Invite{Id: id, UseLimit: 1, CreatedUnixMs: m.nowUnixMs, ExpiresUnixMs: m.nowUnixMs + 7*dayMs}
				m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}})
			}
			entryStartUnixMs := m.nowUnixMs
			createInvite("before the stop")
			m.nowUnixMs += heartbeatIntervalMs - 1 + test.stopMs
			if test.isEntryRestarted {
				entryStartUnixMs = m.nowUnixMs
			}
			start := &hushpb.ModerationCommand_RunTimers{IsAfterStart: true}
			m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RunTimers_{RunTimers: start}})
			m.nowUnixMs += heartbeatIntervalMs
			m.runDueTimers()
			createInvite("after the start")
			m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ResolveHeartbeatGap{ResolveHeartbeatGap: entryStartUnixMs}})
			m.expectJoins("before the stop", []int{1}, test.expected)
			m.expectJoins("after the start", []int{2}, JoinAdmitted)
		})
	}
}
