package state

import (
	"testing"

	"google.golang.org/grpc/codes"
)

func TestClockThatIsAheadLengthensNoSuspension(t *testing.T) {
	m := newSuspensionMachine(t)
	command := withHours(buildMemberAction(senior, suspend, 1), 1)
	command.Version, command.UnixMs, command.HopUnixMs = Version, m.nowUnixMs+5*dayMs, m.nowUnixMs
	m.expectCode(codes.OK, command)
	m.expectSuspendedAfter(hourMs-1, 0, true)
	m.expectSuspendedAfter(1, 0, false)
}

func TestClockThatWasAheadBlocksNoInvite(t *testing.T) {
	m := newTestMachine(t)
	command := m.buildInviteCommand(senior, 1, 100, 30)
	command.GetCreateInvite().DailyLimit = 2
	m.expectCode(codes.OK, command)
	m.nowUnixMs += 5 * dayMs
	m.expectNewJoins(1, JoinAdmitted)
	m.nowUnixMs -= 5 * dayMs
	m.nowUnixMs += minuteMs
	m.expectNewJoins(1, JoinAdmitted, JoinAdmitted, JoinLimitedInvite)
}
