package state

// A certificate outlives a rollback or a loss of this state. So once the state knows that it has lost
// members, it accepts any well-formed fingerprint, and the entry matches such a standing by it.

import (
	"regexp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// FingerprintPattern matches the output of franking.FormatFingerprint.
var FingerprintPattern = regexp.MustCompile(`^[a-z2-7]{32}$`)

// CheckMember refuses a fingerprint that no certified member has. With allowUnknown, it checks only the format.
func (v *View) CheckMember(fingerprint string, allowUnknown bool) error {
	isKnown := v.getMemberKey(fingerprint) != nil || v.getStanding(fingerprint) != nil
	if isKnown || (allowUnknown || v.Totals.HasLostMembers) && FingerprintPattern.MatchString(fingerprint) {
		return nil
	}
	return status.Errorf(codes.NotFound, "no member has the fingerprint %q: check it for a typing error", fingerprint)
}

func (t *transaction) recordLostMembers() {
	if t.command.Version >= 3 {
		t.Totals.HasLostMembers = true
	}
}

// restoreMember inserts a certified member whom a rollback may have lost.
func (t *transaction) restoreMember(memberKey []byte) {
	if t.getMemberKey(formatFingerprint(memberKey)) == nil {
		t.insertMember(memberKey)
	}
}
