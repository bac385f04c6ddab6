package state

// An invite that is created ahead of the other operators' time gets a fallback expiry, counted from that time. It applies
// once moderation's clock has returned to before the creation, or the intake has reached it. In a command without the
// hops' time, it is the intake's. That is only a lower bound, so then only the first condition applies.

import (
	"encoding/binary"
	"iter"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// inviteClockToleranceMs exceeds the difference between the replicas' clocks, and the delay of a command.
const inviteClockToleranceMs = minuteMs

// IsCreatedAhead reports whether invite's creation time exceeds referenceUnixMs by more than correct clocks differ.
func IsCreatedAhead(invite *hushpb.Invite, referenceUnixMs uint64) bool {
	return IsAhead(invite.CreatedUnixMs, referenceUnixMs)
}

// IsAhead reports whether unixMs exceeds referenceUnixMs by more than correct clocks differ.
func IsAhead(unixMs, referenceUnixMs uint64) bool {
	return unixMs > referenceUnixMs+inviteClockToleranceMs
}

func (t *transaction) recordFallbackExpiry(invite *hushpb.Invite) {
	referenceUnixMs := max(t.command.IntakeUnixMs, t.command.HopUnixMs)
	if referenceUnixMs == 0 || !IsCreatedAhead(invite, referenceUnixMs) {
		return
	}
	expiry := encodeUint64(referenceUnixMs + invite.ExpiresUnixMs - invite.CreatedUnixMs)
	t.putBytes(fallbackTable.buildKey(encodeUint64(invite.CreatedUnixMs), []byte(invite.Id)), expiry)
	if t.command.HopUnixMs != 0 {
		t.putBytes(hopExpiryTable.buildKey(expiry, []byte(invite.Id)), expiry)
	}
}

func (v *View) scanDueFallbacks(nowUnixMs uint64) iter.Seq2[[]byte, []byte] {
	return v.scanRange(fallbackTable.buildKey(encodeUint64(nowUnixMs+inviteClockToleranceMs)), computePrefixEnd(fallbackTable.buildKey()))
}

func (v *View) scanReachedFallbacks(intakeUnixMs uint64) iter.Seq2[[]byte, []byte] {
	return v.scanRange(hopExpiryTable.buildKey(), hopExpiryTable.buildKey(encodeUint64(intakeUnixMs+1)))
}

// HasReachedFallback reports whether a RunTimers command with intakeUnixMs would end an invite.
func (v *View) HasReachedFallback(intakeUnixMs uint64) bool {
	key, _ := findFirst(v.scanReachedFallbacks(intakeUnixMs))
	return key != nil
}

// applyFallbackExpiries keeps CreatedUnixMs, by which mayPrecede recognizes these invites.
func (t *transaction) applyFallbackExpiries() {
	idOffset := len(fallbackTable.buildKey(encodeUint64(0)))
	for _, rows := range []iter.Seq2[[]byte, []byte]{t.scanDueFallbacks(t.command.UnixMs), t.scanReachedFallbacks(t.command.IntakeUnixMs)} {
		for key, value := range rows {
			invite := t.GetInvite(string(key[idOffset:]))
			invite.ExpiresUnixMs = binary.BigEndian.Uint64(value)
			t.putInvite(invite)
			t.deleteKey(key)
		}
	}
}
