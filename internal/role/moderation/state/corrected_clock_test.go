package state

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestClockThatIsAheadLengthensNoSuspension(t *testing.T) {
	m := newSuspensionMachine(t)
	command := withHours(buildMemberAction(senior, suspend, 1), 1)
	command.Version, command.UnixMs, command.HopUnixMs = Version, m.nowUnixMs+5*dayMs, m.nowUnixMs
	m.expectCode(codes.OK, command)
	m.expectSuspendedAfter(hourMs-1, 0, true)
	m.expectSuspendedAfter(1, 0, false)
}

func TestWrongClockNeitherBlocksNorRefillsAnInvite(t *testing.T) {
	m := newTestMachine(t)
	command := m.buildInviteCommand(senior, 1, 100, 30)
	command.GetCreateInvite().DailyLimit = 2
	m.expectCode(codes.OK, command)
	now := m.nowUnixMs
	for index, step := range []struct {
		name                      string
		clockUnixMs, intakeUnixMs uint64
		expected                  JoinOutcome
	}{
		{"clock is ahead", now + 5*dayMs, now, JoinAdmitted},
		{"first join after the correction", now, now, JoinAdmitted},
		{"second join after the correction", now, now, JoinAdmitted},
		{"bucket is empty", now, now, JoinLimitedInvite},
		{"clock is behind", now - 5*minuteMs, now, JoinLimitedInvite},
		{"clock is behind, and the intake is further behind", now - 5*minuteMs, now - hourMs, JoinLimitedInvite},
		{"clock is behind, without an intake", now - 5*minuteMs, 0, JoinLimitedInvite},
	} {
		certify := &hushpb.ModerationCommand_Certify{
			Joins: []*hushpb.ModerationCommand_Join{{InviteId: buildCaseID(1), MemberKey: hashNumber(index)}},
		}
		m.nowUnixMs = step.clockUnixMs
		m.expectCode(codes.OK, &hushpb.ModerationCommand{
			IntakeUnixMs: step.intakeUnixMs, Command: &hushpb.ModerationCommand_Certify_{Certify: certify},
		})
		if !slices.Equal(m.output, []JoinOutcome{step.expected}) {
			t.Errorf("%s: the outcome is %v, expected %v", step.name, m.output, step.expected)
		}
	}
}
