package state

// Revocations travel in the suspension list, whose copy at the entry outlives a rollback of this state.

import (
	"crypto/sha256"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
)

const (
	labelRevocation      = "hush/v1/revocation\x00"
	revocationDigestSize = 16
)

// computeRevocationDigest takes the key of a row in inviteTable or moderatorTable.
func computeRevocationDigest(rowKey []byte) []byte {
	sum := sha256.Sum256(append([]byte(labelRevocation), rowKey...))
	return sum[:revocationDigestSize]
}

func (v *View) hasRevocation(digest []byte) bool {
	return v.getBytes(revocationTable.buildKey(digest)) != nil
}

func (t *transaction) recordRevocation(rowKey []byte, expiresUnixMs uint64) {
	digest := computeRevocationDigest(rowKey)
	t.putMessage(revocationTable.buildKey(digest), &hushpb.Revocation{Digest: digest, ExpiresUnixMs: expiresUnixMs})
	t.advancePageVersion(suspensionlist.FindRevocationPage(digest), 0)
}

// restoreRevocations repeats revocations that a rollback has lost. It reads every invite.
func (t *transaction) restoreRevocations(lost []*hushpb.Revocation) {
	if len(lost) == 0 {
		return
	}
	isLost := map[string]bool{}
	for _, revocation := range lost {
		t.putMessage(revocationTable.buildKey(revocation.Digest), revocation)
		if isLost[string(revocation.Digest)] = true; t.command.Version >= pagedVersion {
			t.advancePageVersion(suspensionlist.FindRevocationPage(revocation.Digest), 0)
		}
	}
	for key, value := range t.scanPrefix(moderatorTable.buildKey()) {
		if isLost[string(computeRevocationDigest(key))] {
			t.deleteModerator(key, decode[hushpb.Moderator](t.View, value).Name)
		}
	}
	for key, value := range t.scanPrefix(inviteTable.buildKey()) {
		if isLost[string(computeRevocationDigest(key))] {
			t.markInviteRevoked(decode[hushpb.Invite](t.View, value))
		}
	}
}
