package state

// The invite that admitted each member amounts to a membership list of whoever distributed that
// invite. So no query lists it by invite, and it is deleted one report window after the invite expires.

import (
	"encoding/binary"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const dayMs = 24 * 60 * minuteMs

// buildAdmissionPrefix groups admissions by day, so that expiry is one range deletion.
func buildAdmissionPrefix(day uint64) []byte { return admissionTable.buildKey(encodeUint64(day)) }

func (t *transaction) recordAdmission(invite *hushpb.Invite, fingerprint string) {
	if t.command.Version >= 2 {
		t.putBytes(append(buildAdmissionPrefix(invite.ExpiresUnixMs/dayMs), fingerprint...), []byte(invite.Id))
	}
}

// findAdmittingInvite costs two reads for each day on which a used invite expires. It returns nil without a record.
func (v *View) findAdmittingInvite(fingerprint string) *hushpb.Invite {
	for day := uint64(0); ; day++ {
		key, _ := findFirst(v.scanRange(buildAdmissionPrefix(day), computePrefixEnd(admissionTable.buildKey())))
		if key == nil {
			return nil
		}
		day = binary.BigEndian.Uint64(key[1:])
		if id := v.getBytes(append(buildAdmissionPrefix(day), fingerprint...)); id != nil {
			return v.GetInvite(string(id))
		}
	}
}

func (t *transaction) deleteAdmissions(expiredBeforeUnixMs uint64) {
	t.deleteRange(admissionTable.buildKey(), buildAdmissionPrefix(expiredBeforeUnixMs/dayMs))
}
