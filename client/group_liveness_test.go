package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestAdditionAndLaterTextsDoNotWaitForAnUpload(t *testing.T) {
	t.Parallel()
	for _, hasLaterText := range []bool{true, false} {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
		admin, reader, newcomer := s.members[0], s.members[1], s.addMember("Newcomer")
		s.requestToJoin(id, admin, newcomer)
		photo := generatePhoto(1)
		file := admin.sendFile(id, photo, "file") // No upload is served until the chunk store is enabled.
		testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
		var later []string
		if hasLaterText {
			later = append(later, admin.sendText(id, "later").Text)
		}
		s.runRounds(30)
		s.expectTexts(reader, id, later...)
		s.expectTexts(newcomer, id, later...)
		expectEqual(t, "the newcomer's state", newcomer.findConversation(id).State, ConversationActive)

		s.restartMember(admin)
		s.enableChunkStore()
		for range 12 { // Some post falls between the file's two transmissions.
			later = append(later, reader.sendText(id, "other").Text)
			s.runRound()
		}
		s.runUntil(func() bool { return admin.getState(file) == MessageDelivered })
		s.runUntilIdle()
		s.expectFile(reader, file, photo)
		s.expectTexts(newcomer, id, later...)
		s.expectSameHistory(id, admin, reader)
	}
}

func TestHandoverReturnsASharedRequestThatNoOtherAdminHas(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Successor")
	admin, successor := s.members[0], s.members[1]
	link := s.createSharedLink(id, admin, 0)
	earlier := s.addRequesters(link, "Earlier")[0]
	testutil.PanicOnError(admin.SetGroupAdmin(id, successor.GetProfile().Member, true))
	s.runUntilIdle()
	later := s.addRequesters(link, "Later")[0]
	testutil.PanicOnError(admin.LeaveGroup(id))
	s.runOnly(s.members...)
	expectEqual(t, "the earlier requester's state", earlier.findConversation(id).State, ConversationReturned)
	expectEqual(t, "the later requester's state", later.findConversation(id).State, ConversationPending)
	expectEqual(t, "the successor's request", s.getOnlyRequest(successor).Name, "Later")
}

func TestCrowdOfRequestsIsReadAtTheFullRate(t *testing.T) {
	t.Parallel()
	const requesterCount = 200
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin := s.members[0]
	link := s.createSharedLink(id, admin, 0)
	for range requesterCount {
		testutil.RequireValue(s.addMember("Requester").JoinGroup(link.Code, "", ""))
	}
	admin.isOffline = true
	s.runUntil(func() bool { // All but four then stop, because reminders are slow to simulate.
		s.chooseFault = func(m *member) fault {
			if slices.Index(s.members, m) > 4 && m.operationCount[onion.OperationWrite] == 0 && m.outbox.Entries[0].IsAttempted() {
				return faultRepliesLost
			}
			return faultNone
		}
		return s.members[requesterCount].operationCount[onion.OperationWrite] > 0
	})
	s.members, s.chooseFault, admin.isOffline = s.members[:5], nil, false
	roundCount := s.runUntil(func() bool { return admin.countRequests() == requesterCount })
	if roundCount > requesterCount/4 { // Reading in order takes 35 rounds, and yielding to the reminders 136.
		t.Errorf("reading %d requests took %d rounds", requesterCount, roundCount)
	}
}

func TestFormerAdminReturnsASharedRequestThatItHadNotRead(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Successor")
	admin, successor := s.members[0], s.members[1]
	link := s.createSharedLink(id, admin, 0)
	admin.isOffline = true
	requesters := s.addRequesters(link, slices.Repeat([]string{"Requester"}, 40)...)
	testutil.PanicOnError(admin.SetGroupAdmin(id, successor.GetProfile().Member, true))
	admin.isOffline, admin.slotCount = false, 1
	s.runUntil(func() bool { return successor.findConversation(id).IsAdmin })
	admin.isOffline = true
	testutil.PanicOnError(successor.RemoveGroupMember(id, admin.GetProfile().Member))
	s.runUntilIdle()
	expectEqual(t, "the admin has unread requests", admin.countRequests() < len(requesters), true)
	s.runOnly(s.members...)
	for _, requester := range requesters {
		expectEqual(t, "a requester's state", requester.findConversation(id).State, ConversationReturned)
	}
}

func TestFileBetweenTwoAcceptancesReachesOnlyTheFirstMember(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader, dan, eve := s.members[0], s.members[1], s.addMember("Dan"), s.addMember("Eve")
	var files []Message
	for _, requester := range []*member{dan, eve} {
		s.requestToJoin(id, admin, requester)
	}
	for index, name := range []string{"Dan", "Eve"} {
		files = append(files, admin.sendFile(id, generatePhoto(byte(index)), "before "+name))
		requests := testutil.RequireValue(admin.ListRequests())
		testutil.RequireValue(admin.AcceptRequest(requests[slices.IndexFunc(requests, func(r Request) bool { return r.Name == name })].ID, ""))
	}
	s.runUntil(func() bool { return eve.findConversation(id).State == ConversationActive })
	s.enableChunkStore()
	s.runUntil(func() bool {
		return admin.getState(files[0]) == MessageDelivered && admin.getState(files[1]) == MessageDelivered
	})
	s.runUntilIdle()
	s.expectTexts(reader, id, "before Dan", "before Eve")
	s.expectTexts(dan, id, "before Eve")
	s.expectTexts(eve, id)
}

func TestAcceptanceThatFailsAfterAHandoverReturnsItsRequest(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Successor")
	admin, successor := s.members[0], s.members[1]
	requester := s.addRequesters(s.createSharedLink(id, admin, 0), "Requester")[0]
	testutil.PanicOnError(admin.SetGroupAdmin(id, successor.GetProfile().Member, true))
	s.runUntilIdle()
	testutil.PanicOnError(successor.SetGroupAdmin(id, admin.GetProfile().Member, false))
	s.runOnly(successor)
	testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
	s.runOnly(s.members...)
	expectEqual(t, "the requester's state", requester.findConversation(id).State, ConversationReturned)
}
