package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestRevokingAFloodedLinkLosesNoRequest(t *testing.T) {
	s := newSimulation(t)
	owner, flooder := s.addMember("Owner"), s.addMember("Flooder")
	link := owner.createContactLink()
	owner.setMemberBlocked(flooder, true)
	flooder.slotCount = 8
	runFlood := func(roundCount int) {
		for index := range 4 * roundCount {
			testutil.RequireValue(flooder.AddContact(link.Code, "", fmt.Sprint(index)))
		}
		s.runRounds(roundCount)
	}
	runFlood(10)
	testutil.RequireValue(s.addMember("Early").AddContact(link.Code, "", ""))
	runFlood(2)
	expectEqual(t, "request count behind the flood", len(testutil.RequireValue(owner.ListRequests())), 0)
	testutil.PanicOnError(owner.RevokeLink(link.ID))
	expectEqual(t, "link count", len(testutil.RequireValue(owner.ListLinks())), 0)
	testutil.RequireValue(s.addMember("Late").AddContact(link.Code, "", ""))
	s.restartMember(owner)
	runFlood(50)
	expectEqual(t, "requester", s.getOnlyRequest(owner).Name, "Early")
	expectEqual(t, "count of links whose keys remain", len(owner.links.ByID), 0)
}

func TestRevocationBeforeAReplayKeepsEarlierRequests(t *testing.T) {
	for _, isRevokedTwice := range []bool{false, true} {
		s := newSimulation(t)
		owner := s.addMember("Owner")
		link, backup := testutil.RequireValue(owner.CreateLink(LinkOptions{})), owner.takeBackup()
		testutil.RequireValue(s.addMember("Requester").AddContact(link.Code, "", "threat"))
		if s.runUntilIdle(); isRevokedTwice {
			testutil.PanicOnError(owner.RevokeLink(link.ID))
			s.runRounds(10)
			testutil.RequireValue(s.addMember("Late").AddContact(link.Code, "", ""))
		}
		s.runRounds(10)
		owner.isOffline = true
		owner = s.restoreItems(backup)
		testutil.PanicOnError(owner.RevokeLink(link.ID))
		s.runUntilIdle()
		expectEqual(t, "request count", owner.countRequests(), 1)
	}
}
