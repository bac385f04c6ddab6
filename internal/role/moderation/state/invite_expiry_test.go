package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// createInviteAheadOfIntake sets the clock one day ahead of the intake, and creates an invite with a lifetime of 3 days.
func (m *testMachine) createInviteAheadOfIntake() (intakeUnixMs uint64) {
	intakeUnixMs = m.nowUnixMs
	m.nowUnixMs += dayMs
	invite := &hushpb.Invite{Id: "invite", UseLimit: 9, CreatedUnixMs: m.nowUnixMs, ExpiresUnixMs: m.nowUnixMs + 3*dayMs}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{IntakeUnixMs: intakeUnixMs, Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}})
	return intakeUnixMs
}

func (m *testMachine) isInviteActiveAt(unixMs uint64) bool {
	m.nowUnixMs = unixMs
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RunTimers_{RunTimers: new(hushpb.ModerationCommand_RunTimers)}})
	return queryView(m, func(view *View) bool { return view.GetInvite("invite").IsActive(unixMs) })
}

func TestFallbackExpiryAppliesOnlyAfterAClockCorrection(t *testing.T) {
	for _, isCorrected := range []bool{false, true} {
		m := newTestMachine(t)
		intakeUnixMs := m.createInviteAheadOfIntake()
		if isCorrected && !m.isInviteActiveAt(intakeUnixMs) || !m.isInviteActiveAt(intakeUnixMs+3*dayMs-minuteMs) {
			t.Errorf("with isCorrected = %t, the invite expired early", isCorrected)
		}
		if isActive := m.isInviteActiveAt(intakeUnixMs + 3*dayMs); isActive == isCorrected {
			t.Errorf("with isCorrected = %t, isActive = %t at the fallback expiry", isCorrected, isActive)
		}
	}
}

func TestSlowClockDoesNotShortenAnInviteFromAMailboxOutage(t *testing.T) {
	m := newTestMachine(t)
	intakeUnixMs, createdUnixMs := m.nowUnixMs, m.nowUnixMs+dayMs
	invite := &hushpb.Invite{Id: "invite", UseLimit: 9, CreatedUnixMs: createdUnixMs, ExpiresUnixMs: createdUnixMs + dayMs}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{IntakeUnixMs: intakeUnixMs, HopUnixMs: createdUnixMs, Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}})
	if !m.isInviteActiveAt(createdUnixMs-10*minuteMs) || !m.isInviteActiveAt(createdUnixMs+dayMs-minuteMs) {
		t.Error("the invite expired early")
	}
}

func TestJoinAppliesAFallbackExpiryBeforeTheTimer(t *testing.T) {
	m := newTestMachine(t)
	intakeUnixMs := m.createInviteAheadOfIntake()
	m.nowUnixMs = intakeUnixMs
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Certify_{Certify: new(hushpb.ModerationCommand_Certify)}})
	if queryView(m, func(view *View) bool { return view.GetInvite("invite").IsActive(intakeUnixMs + 3*dayMs) }) {
		t.Error("the invite is active after its lifetime")
	}
}
