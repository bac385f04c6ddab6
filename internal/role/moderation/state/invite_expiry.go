package state

// The intake's time at an invite's creation is a lower bound on the true time, and gives the invite a fallback expiry.
// That applies once moderation's clock has returned to before the creation. A lagging intake alone shortens no invite.

import (
	"encoding/binary"
	"iter"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// inviteClockToleranceMs exceeds the difference between the replicas' clocks, and the delay of a command.
const inviteClockToleranceMs = minuteMs

func (t *transaction) recordFallbackExpiry(invite *hushpb.Invite) {
	if intakeUnixMs := t.command.IntakeUnixMs; intakeUnixMs != 0 && invite.CreatedUnixMs > intakeUnixMs+inviteClockToleranceMs {
		key := fallbackTable.buildKey(encodeUint64(invite.CreatedUnixMs), []byte(invite.Id))
		t.putBytes(key, encodeUint64(intakeUnixMs+invite.ExpiresUnixMs-invite.CreatedUnixMs))
	}
}

func (v *View) scanDueFallbacks(nowUnixMs uint64) iter.Seq2[[]byte, []byte] {
	return v.scanRange(fallbackTable.buildKey(encodeUint64(nowUnixMs+inviteClockToleranceMs)), computePrefixEnd(fallbackTable.buildKey()))
}

// applyFallbackExpiries keeps CreatedUnixMs, by which mayPrecede recognizes these invites.
func (t *transaction) applyFallbackExpiries() {
	idOffset := len(fallbackTable.buildKey(encodeUint64(0)))
	for key, value := range t.scanDueFallbacks(t.command.UnixMs) {
		invite := t.GetInvite(string(key[idOffset:]))
		invite.ExpiresUnixMs = binary.BigEndian.Uint64(value)
		t.putInvite(invite)
		t.deleteKey(key)
	}
}
