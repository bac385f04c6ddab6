package state

// No response to a moderator may depend on the cases or audit entries about them: not its rows, and
// not its counts, sequence numbers or page tokens.

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// isSelf reports whether fingerprint is the moderator's own. Such a case is hidden from them as well
// as locked, because the sender of a direct message knows who can have reported it.
func isSelf(moderator *hushpb.Moderator, fingerprint string) bool {
	return fingerprint != "" && fingerprint == moderator.GetMember()
}

// presentCase prepares a case for a response, and returns it. c is nil after a storage failure.
func presentCase(c *hushpb.Case) *hushpb.Case {
	if c != nil {
		c.AuditSequences, c.ReviewedUnixMs, c.LastWrittenUnixMs = nil, 0, 0
		c.ReportCount, c.FollowUpCount = max(c.ReportCount-c.FollowUpCount, 1), 0 // A follow-up can overtake its reporter's first report.
	}
	return c
}

// hiddenSequences holds the ascending sequence numbers of the audit entries about a viewer, for whom
// the other entries are numbered without gaps.
type hiddenSequences []uint64

func (v *View) listHiddenSequences(viewer *hushpb.Moderator) (hidden hiddenSequences) {
	prefix := buildMemberAuditPrefix(viewer.GetMember())
	for key := range v.scanPrefix(prefix) {
		hidden = append(hidden, binary.BigEndian.Uint64(key[len(prefix):]))
	}
	return hidden
}

func (h hiddenSequences) convertToVisible(stored uint64) uint64 {
	earlierCount, _ := slices.BinarySearch(h, stored)
	return stored - uint64(earlierCount)
}

func (h hiddenSequences) convertToStored(visible uint64) uint64 {
	stored := visible
	for _, sequence := range h {
		if sequence <= stored {
			stored++
		}
	}
	return stored
}

func buildMemberAuditPrefix(member string) []byte {
	return memberAuditTable.buildKey([]byte(member), []byte{0})
}
