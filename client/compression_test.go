package client

import (
	"testing"

	"hushmarket.example/hush/onion"
)

// longNotice has over 500 bytes, which is more than a record holds.
const longNotice = "The landlord has told the tenants on the third floor that the rent will rise by twelve percent in March, " +
	"and that the repairs to the heating will not start before the summer. We will meet in the laundry room on Thursday at " +
	"seven to decide how to answer. Please bring your lease, the letter that you received, and any photos of the damage in " +
	"your apartment. If you cannot come, tell a neighbor how you want to vote, and we will send the notes to the group after " +
	"the meeting. There will be child care, and a translator for the tenants who need one."

func TestLongTextIsCompressedIntoOneRecord(t *testing.T) {
	s, alice, bob, directID := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	for _, id := range []string{directID, groupID} {
		s.runUntilIdle()
		clear(bob.operationCount)
		bob.sendText(id, longNotice)
		s.runUntilIdle()
		s.expectTexts(alice, id, longNotice)
		s.expectReportable(alice, id)
		expectEqual(t, "write count", bob.operationCount[onion.OperationWrite], 1)
	}
}
