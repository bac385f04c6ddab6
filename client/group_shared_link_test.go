package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/linkstatus"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func (s *simulation) createSharedLink(groupID string, admin *member, admissionLimit int) Link {
	link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: groupID, IsShared: true, AdmissionLimit: admissionLimit}))
	s.runUntilIdle()
	return link
}

func (s *simulation) addRequesters(link Link, names ...string) (requesters []*member) {
	for _, name := range names {
		requesters = append(requesters, s.addMember(name))
		testutil.RequireValue(requesters[len(requesters)-1].JoinGroup(link.Code, "", ""))
	}
	s.runRounds(2)
	s.runUntilIdle()
	s.runRounds(2) // An admission begins in the round after its request is read.
	s.runUntilIdle()
	return requesters
}

// listEnvelopes returns the single-record envelopes that the channel with key has today.
func (s *simulation) listEnvelopes(key channel.Key) (envelopes [][]byte) {
	mailbox := channel.Mailbox{Key: key, Period: channel.FindPeriod(s.network, s.round, true)}
	for _, stored := range s.mailboxes[mailbox.DeriveAddress()] {
		fragment, _ := mailbox.Open(stored.WriteID, stored.Body)
		envelopes = append(envelopes, fragment.Data)
	}
	return envelopes
}

func (m *member) getEpoch(link Link) schema.Link {
	return *testutil.RequireValue(m.links.FindLink(link.ID))
}

func TestAnyAdminApprovesWhileTheCreatorIsOffline(t *testing.T) {
	s := newSimulation(t)
	creator, tenant := s.addMember("Creator"), s.addMember("Tenant")
	id := s.createGroup(creator, tenant)
	deputy := s.addAdmin(id, creator, "Deputy")
	link := s.createSharedLink(id, creator, 0)
	creator.isOffline = true
	s.restartMember(deputy)
	expectEqual(t, "the deputy's code", testutil.RequireValue(deputy.ListLinks())[0].Code, link.Code)
	expectEqual(t, "a non-admin's link count", len(testutil.RequireValue(tenant.ListLinks())), 0)
	requesters := s.addRequesters(link, "Accepted", "Withdrawn")
	s.expectReportable(deputy, id)
	testutil.PanicOnError(requesters[1].WithdrawGroupRequest(id))
	s.runUntilIdle()
	expectEqual(t, "request", s.getOnlyRequest(deputy).Name, "Accepted")
	s.acceptRequests(deputy)
	expectEqual(t, "state", requesters[0].findConversation(id).State, ConversationActive)

	s.runOnly(s.members...)
	expectEqual(t, "the creator's request count", creator.countRequests(), 0)
	s.expectRoster(id, "Accepted Creator* Deputy* Tenant", creator, deputy, tenant, requesters[0])
	expectEqual(t, "group name", requesters[0].findConversation(id).DisplayName, "Tenants")

	testutil.PanicOnError(deputy.RevokeLink(link.ID))
	s.runUntilIdle()
	expectEqual(t, "the creator lists the link", slices.ContainsFunc(testutil.RequireValue(creator.ListLinks()), func(listed Link) bool {
		return listed.ID == link.ID
	}), false)
	expectEqual(t, "state after the revocation", s.addRequesters(link, "Late")[0].findConversation(id).State, ConversationReturned)
}

func TestFormerAdminReadsNoLaterRequest(t *testing.T) {
	for name, endRole := range map[string]func(remaining, former *member, id string) error{
		"removal": func(remaining, former *member, id string) error {
			return remaining.RemoveGroupMember(id, former.GetProfile().Member)
		},
		"demotion": func(remaining, former *member, id string) error {
			return remaining.SetGroupAdmin(id, former.GetProfile().Member, false)
		},
		"departure": func(_, former *member, id string) error { return former.LeaveGroup(id) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			remaining := s.addMember("Remaining")
			id := s.createGroup(remaining)
			former := s.addAdmin(id, remaining, "Former")
			link := s.createSharedLink(id, former, 0)
			known, earlier := former.getEpoch(link), s.addRequesters(link, "Earlier")[0]
			welcomeKey, suspended := earlier.getGroup(id).Joining.WelcomeKey, s.addMember("Suspended")
			testutil.RequireValue(suspended.JoinGroup(link.Code, "", ""))
			s.runUntil(func() bool { return suspended.outbox.Entries[0].SharedRequest.Lookup.IsRecent(s.network, s.round) })
			suspended.isOffline = true
			testutil.PanicOnError(endRole(remaining, former, id))
			s.runUntilIdle()
			s.skipTime(2 * schema.MaxGroupLag)
			suspended.isOffline = false
			s.addRequesters(link, "Later")
			expectEqual(t, "records under the former admin's key", len(s.listEnvelopes(known.DeriveChannelKey())), 1)
			expectEqual(t, "request count", remaining.countRequests(), 3)
			expectEqual(t, "code", remaining.links.FormatCode(new(remaining.getEpoch(link))), link.Code)

			testutil.RequireValue(remaining.AcceptRequest(testutil.RequireValue(remaining.ListRequests())[0].ID, ""))
			s.acceptRequests(remaining)
			expectEqual(t, "state", earlier.findConversation(id).State, ConversationActive)
			welcome := testutil.RequireValue(payloads.ParsePayload(s.listEnvelopes(welcomeKey)[0]))
			expectEqual(t, "records at the key that the former admin sees in a welcome",
				len(s.listEnvelopes(channel.Key(welcome.GetGroupWelcome().SnapshotKey)))+len(welcome.Content), 0)

			s.runDays(33) // The first status expires.
			s.addRequesters(link, "Much later")
			expectEqual(t, "records under the former admin's key", len(s.listEnvelopes(known.DeriveChannelKey())), 0)
			expectEqual(t, "request", s.getOnlyRequest(remaining).Name, "Much later")
		})
	}
}

func TestFormerAdminCannotRedirectALink(t *testing.T) {
	s := newSimulation(t)
	remaining := s.addMember("Remaining")
	id := s.createGroup(remaining)
	former := s.addAdmin(id, remaining, "Former")
	link := s.createSharedLink(id, remaining, 0)
	forged := former.getEpoch(link).Shared.SharedLink
	forged.Seeds = append(forged.Seeds, group.GenerateLinkSeed(), group.GenerateLinkSeed())
	testutil.PanicOnError(remaining.SetGroupAdmin(id, former.GetProfile().Member, false))
	s.runUntilIdle()
	testutil.PanicOnError(former.env.DB.Run(func() error {
		destination := schema.Route{Kind: schema.RouteLinkStatus, Key: linkstatus.DeriveRoot(forged).DeriveChannelKey()}
		destination.GuardSecret = linkstatus.DeriveGuardSecret(forged)
		former.outbox.EnqueueEnvelope(former.conversations.Table.ByID[schema.ParseID(id)], destination, linkstatus.Encode(forged), nil)
		return nil
	}))
	s.runUntilIdle()
	requester := s.addRequesters(link, "Requester")[0]
	expectEqual(t, "state", requester.findConversation(id).State, ConversationReturned)
	expectEqual(t, "notice", requester.hasNoticeKind(NoticeRequestReturned), true)
}

func TestTwoAdminsAdmitNoMoreThanTheLimit(t *testing.T) {
	s := newSimulation(t)
	first, removed := s.addMember("First"), s.addMember("Removed")
	id := s.createGroup(first, removed)
	second := s.addAdmin(id, first, "Second")
	testutil.PanicOnError(first.RemoveGroupMember(id, removed.GetProfile().Member))
	link := s.createSharedLink(id, first, 3)
	admitted := s.addRequesters(link, "A", "B")
	testutil.PanicOnError(admitted[0].LeaveGroup(id))
	s.runUntilIdle()
	third := s.addAdmin(id, first, "Third") // It must not admit the member who has left again.
	testutil.RequireValue(removed.JoinGroup(link.Code, "", ""))
	s.addRequesters(link)
	s.addRequesters(link, "C", "D", "E")
	for _, admin := range []*member{first, second, third} {
		expectEqual(t, "member count", admin.findConversation(id).MemberCount, 5)
		expectEqual(t, "request count", admin.countRequests(), 3)
		expectEqual(t, "admitted count", int(admin.getEpoch(link).Shared.AdmittedCount), 3)
	}
	expectEqual(t, "the removed member's state", removed.findConversation(id).State, ConversationPending)
}

func TestSharedLinkOptionsAndLimit(t *testing.T) {
	s := newSimulation(t)
	admin := s.addMember("Admin")
	id := s.createGroup(admin)
	for _, options := range []LinkOptions{
		{IsShared: true}, {GroupID: id, IsShared: true, IsSingleUse: true}, {GroupID: id, AdmissionLimit: -1},
		{GroupID: id, AdmissionLimit: MaxGroupSize + 1},
	} {
		expectError(t, getError(admin.CreateLink(options)), ErrInvalidArgument)
	}
	var link Link
	for range MaxSharedLinkCount {
		link = s.createSharedLink(id, admin, 0)
	}
	expectError(t, getError(admin.CreateLink(LinkOptions{GroupID: id, IsShared: true})), ErrLimitExceeded)
	testutil.PanicOnError(admin.RevokeLink(link.ID))
	s.addRequesters(s.createSharedLink(id, admin, 1), "Tenant")
	expectEqual(t, "roster", admin.describeRoster(id), "Admin* Tenant")
	longest := group.SharedLink{Seeds: make([]group.LinkSeed, group.MaxLinkEpochCount)}
	fragments := channel.Split(linkstatus.Encode(longest), s.network.OnionLayout.RecordBodySize, true)
	expectEqual(t, "records of the longest status", len(fragments), 1)
}

func TestRestoredRequesterReadsItsPackedWelcome(t *testing.T) {
	s := newSimulation(t)
	admin := s.addMember("Admin")
	id := s.createGroup(admin)
	lost := s.addMember("Lost")
	backup := lost.takeBackup()
	link := s.createSharedLink(id, admin, 0)
	testutil.RequireValue(lost.JoinGroup(link.Code, "", ""))
	s.addRequesters(link, "Other")
	lost.isOffline = true
	s.acceptRequests(admin)
	restored := s.replaceProfile(lost, backup)
	s.runUntilIdle()
	expectEqual(t, "state", restored.findConversation(id).State, ConversationActive)
}

func TestFortyApprovalsTakeUnderFifteenSeconds(t *testing.T) {
	s := newSimulation(t)
	admin := s.addMember("Admin")
	id := s.createGroup(admin)
	var names []string
	for index := range 40 {
		names = append(names, fmt.Sprint("Tenant ", index))
	}
	requesters := s.addRequesters(s.createSharedLink(id, admin, 0), names...)
	s.useDefaultSchedule()
	for _, request := range testutil.RequireValue(admin.ListRequests()) {
		testutil.RequireValue(admin.AcceptRequest(request.ID, ""))
	}
	s.expectWithin("all joins", 15*time.Second, func() bool {
		return admin.status.isFlushed() && !slices.ContainsFunc(requesters, func(m *member) bool { return m.getGroup(id).State == nil })
	})
	s.runFor(15 * time.Second)
	for _, m := range s.members {
		expectEqual(t, "roster", m.describeRoster(id), admin.describeRoster(id))
		expectEqual(t, "a name is missing", slices.ContainsFunc(testutil.RequireValue(m.ListGroupMembers(id)), func(entry GroupMember) bool {
			return entry.DisplayName == ""
		}), false)
	}
}

func TestOnlyARequestThatNeedsAnAnswerIsListedAsSuch(t *testing.T) {
	s := newSimulation(t)
	admin := s.addMember("Admin")
	id := s.createGroup(admin)
	link := s.createSharedLink(id, admin, 2)
	for _, name := range []string{"A", "B", "C"} {
		testutil.RequireValue(s.addMember(name).JoinGroup(link.Code, "", ""))
	}
	names := map[bool]map[string]bool{true: {}, false: {}} // By IsAutomatic.
	s.runUntil(func() bool {
		for _, request := range testutil.RequireValue(admin.ListRequests()) {
			names[request.IsAutomatic][request.Name] = true
		}
		return admin.findConversation(id).MemberCount == 3
	})
	expectEqual(t, "automatic requests", len(names[true]), 2)
	expectEqual(t, "other requests", len(names[false]), 1)
}

func TestDeclineEndsTheRequestForEveryAdmin(t *testing.T) {
	s := newSimulation(t)
	first := s.addMember("First")
	id := s.createGroup(first)
	online, absent := s.addAdmin(id, first, "Online"), s.addAdmin(id, first, "Absent")
	link := s.createSharedLink(id, first, 0)
	absent.isOffline = true
	requester := s.addRequesters(link, "Requester")[0]
	testutil.PanicOnError(first.DeclineRequest(s.getOnlyRequest(first).ID))
	s.runUntilIdle()
	s.reconnectMember(absent)
	s.runUntilIdle()
	for _, admin := range []*member{first, online, absent} {
		expectEqual(t, "the number of requests", admin.countRequests(), 0)
		expectEqual(t, "the number of reportable requests", len(testutil.RequireValue(admin.ListDismissedRequests())), 1)
	}
	expectEqual(t, "the requester's state", requester.findConversation(id).State, ConversationPending)

	testutil.RequireValue(requester.JoinGroup(link.Code, "", "")) // A repeated request is a new one, and an approval outweighs a decline.
	s.runRounds(2)
	s.runUntilIdle()
	absent.isOffline = true
	testutil.RequireValue(absent.AcceptRequest(s.getOnlyRequest(absent).ID, ""))
	testutil.PanicOnError(first.DeclineRequest(s.getOnlyRequest(first).ID))
	s.runUntilIdle()
	s.reconnectMember(absent)
	s.runUntilIdle()
	expectEqual(t, "the requester's state", requester.findConversation(id).State, ConversationActive)
}
