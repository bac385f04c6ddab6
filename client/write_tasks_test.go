package client

import (
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/onion"
)

// A text of 1,500 bytes is the slowest hundredth of workloads/burst.toml, so any lost slot shows in the p99.
func TestLiveMemberSpendsEverySlotOnAWaitingText(t *testing.T) {
	for name, refusedCount := range map[string]int{"no fault": 0, "a refusal": 1} {
		s, admin, author, groupID := newLargeGroup(t)
		contactID := s.connectContacts(admin, author)
		admin.slotCount = 2
		for _, id := range []string{contactID, groupID} {
			clear(author.operationCount)
			text, firstRound := author.sendText(id, strings.Repeat("x", 1500)).Text, s.round+1
			s.chooseFault = func(m *member) fault {
				if m == author && s.round < firstRound+uint64(refusedCount) {
					return faultRefused
				}
				return faultNone
			}
			roundCount := s.runUntil(func() bool {
				admin.sendText(contactID, "incoming")
				admin.sendText(groupID, "incoming")
				return slices.Contains(admin.listTexts(id), text)
			})
			expectEqual(t, name+": round count", roundCount, 4+refusedCount)
			expectEqual(t, name+": mix read count", author.operationCount[onion.OperationRead], 0)
			s.runUntilIdle()
		}
	}
}
