package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// TestModelRegressions runs the schedules that have failed.
func TestModelRegressions(t *testing.T) {
	skipIfShort(t, "runs about 100 schedules")
	t.Parallel()
	for mix, seeds := range map[string][]uint64{
		"members":              {3100030, 3100125, 3100750, 7001070, 7001274},
		"commands":             {3100215},
		"contacts":             {3100198, 3100282},
		"groupFloods":          {3100388, 3100705},
		"groupRestores":        {3100028, 6300168},
		"memberRestores":       {3100082, 3100713, 6100228, 6100404, 6400082, 7000606},
		"groupLosses":          {1025, 6100303, 7001093},
		"groupRollbacks":       {189, 321, 411, 565, 10028, 10096, 10104, 10107, 10133, 3100072, 3100683, 5200103},
		"restoresAndRollbacks": {10060, 10062, 11068, 3100216, 3100236, 3100252},
		"rollbacks":            {7001118},
		"clockRestores":        {9046, 11018, 11036, 20164, 9300046, 9300169},
		"restores":             {800057},
		"contactRestores":      {700052, 950129, 3100085, 6300184},
		"contactRollbacks":     {3100042, 3100103},
	} {
		for _, seed := range seeds {
			runModelSeed(t, mix, seed)
		}
	}
}

func TestUnreadableTextWithRenewedHeadIsShown(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	items := bob.takeBackup()
	s.exchangeTexts(id, "lost ", 4, alice, bob)
	bob.isOffline = true
	restored := s.openFileCopy(items)
	text := restored.sendText(id, strings.Repeat("x", 3300))
	s.runUntil(func() bool {
		return restored.outbox.ListEntries(restored.conversations.Table.ByID[schema.ParseID(id)])[0].Fragments[0].IsStored
	})
	s.skipTime(25 * time.Hour)
	s.runUntilIdle()
	expectEqual(t, "state", restored.getState(text), MessageDelivered)
	expectEqual(t, "the text is shown", getError(alice.GetMessage(text.ID)) == nil, true)
	expectEqual(t, "gaps", alice.formatGaps(id), "")
}

func TestRestoreKeepsTextsOfAFormerContact(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	items := alice.takeBackup()
	testutil.PanicOnError(alice.DeleteConversation(id))
	for _, text := range []string{"first", "second"} {
		bob.sendText(id, text)
		s.runUntilIdle()
	}
	alice.isOffline = true
	restored := s.restoreItems(items)
	s.runUntilIdle()
	s.expectTexts(restored, id, "first", "second")
}

func TestRequestEndsWithItsAuthorKey(t *testing.T) {
	for _, timing := range []string{"listed", "unread", "accepted"} {
		for _, isRemoved := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/removed=%t", timing, isRemoved), func(t *testing.T) {
				s, id := newGroupWithAdmins(t, 2, "First", "Second")
				first, second, joiner := s.members[0], s.members[1], s.addMember("Joiner")
				link := testutil.RequireValue(first.CreateLink(LinkOptions{GroupID: id}))
				testutil.RequireValue(joiner.JoinGroup(link.Code, "", ""))
				s.runUntilIdle()
				requestAgain := func() {
					testutil.RequireValue(joiner.JoinGroup(testutil.RequireValue(second.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
					s.runUntilIdle()
				}
				second.isOffline = timing == "unread"
				requestAgain()
				if second.isOffline = true; timing == "accepted" {
					s.acceptRequests(second)
				}
				s.acceptRequests(first)
				if isRemoved {
					testutil.PanicOnError(first.RemoveGroupMember(id, joiner.GetProfile().Member))
				} else {
					testutil.PanicOnError(joiner.LeaveGroup(id))
				}
				s.runUntilIdle()
				second.isOffline = false
				s.acceptRequests(second)
				expectEqual(t, "roster", second.describeRoster(id), "First* Second*")
				s.joinGroup(id, second, joiner)
				expectEqual(t, "state after a new request", joiner.findConversation(id).State, ConversationActive)
			})
		}
	}
}

func TestCopiedFragmentDoesNotSuppressAPost(t *testing.T) {
	const fragmentCount = 3
	for copiedIndex := range fragmentCount {
		for _, isRemoved := range []bool{false, true} {
			t.Run(fmt.Sprintf("fragment=%d/removed=%t", copiedIndex, isRemoved), func(t *testing.T) {
				s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Lagging")
				admin, author, lagging := s.members[0], s.members[1], s.members[2]
				// The backlog lets the change, and then the copy, overtake the post.
				lagging.isOffline = true
				s.startGarbageFlood(8*readpolicy.MaxBacklogCount, s.buildPostGarbage(admin.findPostReader(id)))
				s.runRound()
				s.listForeignWrites = nil
				post := author.sendText(id, strings.Repeat("x", 1000))
				fragments := author.outbox.ListEntries(author.conversations.Table.ByID[schema.ParseID(id)], schema.RoutePost)[0].Fragments
				expectEqual(t, "fragment count", len(fragments), fragmentCount)
				s.runUntil(func() bool { return author.getState(post) == MessageDelivered })
				if isRemoved {
					testutil.PanicOnError(admin.RemoveGroupMember(id, author.GetProfile().Member))
				} else {
					testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
				}
				s.runUntilIdle()
				s.copyFragment(admin.findPostReader(id), fragments[copiedIndex].Fragment)
				lagging.isOffline = false
				s.runUntilIdle()
				s.expectTexts(lagging, id, post.Text)
			})
		}
	}
}

// copyFragment writes fragment to the channel of posts in the next round, as a modified client could.
func (s *simulation) copyFragment(posts *readers.Reader, fragment channel.Fragment) {
	s.listForeignWrites = func() []onion.Operation {
		write := s.buildPostGarbage(posts)()
		write.Kind = onion.OperationWrite
		write.WriteID, write.Body = s.buildMailbox(posts).Seal(fragment, 0, s.network.OnionLayout.RecordBodySize)
		return []onion.Operation{write}
	}
	s.runRound()
	s.listForeignWrites = nil
}

// forkByRollback erases a change that only applier has read. The other members are left offline.
func (s *simulation) forkByRollback(groupID string, applier *member) {
	backupRound := s.round
	for _, m := range s.members {
		m.isOffline = m != applier
	}
	testutil.PanicOnError(applier.SetAnnouncementOnly(groupID, false))
	s.runUntilIdle()
	s.rollBackServers(backupRound)
	s.skipTime(5 * time.Minute)
	applier.isOffline = true
}

func TestPostIsJudgedByItsNewestChannelAfterThatIsFullyRead(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Lagging")
	admin, author, lagging := s.members[0], s.members[1], s.members[2]
	// The backlog lets both changes, and the whole second channel, overtake the head.
	lagging.isOffline = true
	s.startGarbageFlood(2*readpolicy.MaxCatchUpBacklogCount, s.buildPostGarbage(admin.findPostReader(id)))
	s.runRound()
	s.listForeignWrites = nil
	s.runUntilIdle()
	author.slotCount = 1
	author.sendText(id, strings.Repeat("x", 500))
	fragments := author.outbox.ListEntries(author.conversations.Table.ByID[schema.ParseID(id)], schema.RoutePost)[0].Fragments
	expectEqual(t, "fragment count", len(fragments), 2)
	s.runUntil(func() bool { return fragments[0].IsStored })
	author.isOffline = true
	testutil.PanicOnError(admin.SetGroupAdmin(id, lagging.GetProfile().Member, true))
	s.runUntilIdle()
	secondChannel := admin.findPostReader(id)
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runUntilIdle()
	s.copyFragment(secondChannel, fragments[1].Fragment)
	s.skipTime(2 * schema.MaxGroupLag)
	lagging.isOffline = false
	s.runUntilIdle()
	for _, m := range []*member{admin, lagging} {
		expectEqual(t, "text count of "+m.env.Profile.Name, len(m.listTexts(id)), 0)
	}
}

// checkModelSchedule runs schedule with unseeded keys, and returns its violation.
func checkModelSchedule(schedule []modelAction, hasLiveReads bool) error {
	w := newModelWorld(true)
	if hasLiveReads {
		w.enableLiveReads()
	}
	return checkModelWorld(w, schedule)
}

func checkModelWorld(w *modelWorld, schedule []modelAction) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			violation, ok := recovered.(*modelViolation)
			if !ok {
				panic(recovered)
			}
			err = fmt.Errorf("%s: %s", violation.kind, violation.description)
		}
	}()
	for _, action := range schedule {
		w.applyAction(action)
	}
	w.finishRun()
	return nil
}

// TestModelSchedules runs minimized schedules, which a change of a mix's weights does not alter.
func TestModelSchedules(t *testing.T) {
	t.Parallel()
	const a, b, c, d = 0, 1, 2, 3
	for name, schedule := range map[string][]modelAction{
		"a member asks to join before it learns of a lost removal": {
			{"post", b, a, 4}, {"remove", a, b, 0}, {kind: "run", parameter: 3}, {kind: "rollBackServers"},
			{kind: "run", parameter: 4}, {"join", b, a, 2},
		},
		"copied files ask to join before they read the log": {
			{"leave", a, b, 0}, {kind: "run", parameter: 4}, {"copyProfile", a, b, 0}, {"join", a, b, 1}, {kind: "settleAll"},
			{"restoreFiles", a, b, 0}, {"join", a, b, 0},
		},
		"an author leaves on a lost branch": {
			{"crash", a, b, 0}, {kind: "settle"}, {"post", b, a, 0}, {"leave", b, a, 0}, {kind: "run"},
			{"toggleOffline", d, a, 0}, {"leave", c, a, 0},
			{kind: "rollBackServers"}, {kind: "run", parameter: 4}, {kind: "run", parameter: 2}, {kind: "rollBackServers"},
		},
		"copied files post after their departure, with live reads": {
			{"post", b, a, 3}, {"post", d, a, 0}, {"toggleOffline", b, a, 0}, {"leave", b, a, 0}, {"toggleOffline", a, b, 0},
			{"toggleOffline", b, a, 0},
			{kind: "outage", parameter: 1}, {kind: "settle"}, {"restoreFiles", b, a, 0}, {"post", b, a, 0},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testutil.RequireNoError(t, checkModelSchedule(schedule, strings.HasSuffix(name, "with live reads")))
		})
	}
}

// The member cannot verify this admin's refusal, so one request readmits it. See TestRefusalOfANonAdminEndsNoMembership.
func TestLinkOfALaterAdminReadmitsAfterAMissedRemoval(t *testing.T) {
	checkJoinAfterMissedRemoval(t, false, ConversationActive)
}

func TestKnownAdminTellsOfAMissedRemoval(t *testing.T) {
	checkJoinAfterMissedRemoval(t, true, ConversationRemoved)
}

// checkJoinAfterMissedRemoval requires stateBeforeRequest after the returning member's version check, and then its readmission.
func checkJoinAfterMissedRemoval(t *testing.T, isAdminKnown bool, stateBeforeRequest ConversationState) {
	s, id := newGroupWithAdmins(t, 1, "First", "Later", "Removed")
	first, later, removed := s.members[0], s.members[1], s.members[2]
	removed.isOffline = !isAdminKnown
	testutil.PanicOnError(first.SetGroupAdmin(id, later.GetProfile().Member, true))
	s.runUntilIdle()
	removed.isOffline = true
	testutil.PanicOnError(first.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	for index := range 32 {
		testutil.PanicOnError(first.SetAnnouncementOnly(id, index%2 == 0))
		s.runUntilIdle()
	}
	s.deleteRetainedChanges(id)
	first.isOffline, later.isOffline = true, true
	s.skipTime(40 * 24 * time.Hour)
	later.isOffline, removed.isOffline = false, false
	s.runUntilIdle()
	expectEqual(t, "state before the request", removed.findConversation(id).State, stateBeforeRequest)
	link := testutil.RequireValue(later.CreateLink(LinkOptions{GroupID: id, IsSingleUse: true}))
	testutil.RequireValue(removed.JoinGroup(link.Code, "", ""))
	s.runUntilIdle()
	s.acceptRequests(later)
	expectEqual(t, "state", removed.findConversation(id).State, ConversationActive)
	expectEqual(t, "the member is told that it missed a change", removed.hasNoticeKind(NoticeResynchronized), true)
	expectEqual(t, "roster", removed.describeRoster(id), later.describeRoster(id))
	post := later.sendText(id, "after the readmission")
	s.runUntilIdle()
	s.expectTexts(removed, id, post.Text)
	reply := removed.sendText(id, "with the accepted key")
	s.runUntilIdle()
	s.expectTexts(later, id, post.Text, reply.Text)
}

func TestUnreadableTimerChangeAppliesSoonAfterAnUnblocking(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	for _, m := range s.members {
		testutil.PanicOnError(m.SetTimer(id, time.Hour))
	}
	s.runUntilIdle()
	items := alice.takeBackup()
	s.exchangeTexts(id, "ratchet step ", 4, alice, bob)
	alice.isOffline = true
	restored := s.restoreItems(items)
	testutil.PanicOnError(bob.SetTimer(id, 0))
	testutil.PanicOnError(bob.SetBlocked(alice.GetProfile().Member, true))
	s.runRounds(int(s.network.CountRounds(10 * time.Minute)))
	testutil.PanicOnError(bob.SetBlocked(alice.GetProfile().Member, false))
	s.runUntilIdle()
	text := restored.sendText(id, "sent after the unblocking")
	expectEqual(t, "timer after the unblocking", text.TimerSeconds, 0)
	s.runRounds(int(s.network.CountRounds(resends.FirstResendTimeout)))
	s.runUntilIdle()
	for _, m := range []*member{restored, bob} {
		expectEqual(t, "timer of the text", testutil.RequireValue(m.GetMessage(text.ID)).TimerSeconds, 0)
	}
}

func TestGroupLinkCannotNameTheProfileLog(t *testing.T) {
	_, alice, bob, _ := newContactPair(t)
	link := *alice.links.ByID[schema.ParseID(
		testutil.RequireValue(alice.CreateLink(LinkOptions{GroupID: testutil.RequireValue(alice.CreateGroup("Group")).ID})).ID)]
	link.GroupID = readers.LogOwnerID
	expectError(t, getError(bob.JoinGroup(alice.links.FormatCode(&link), "", "")), ErrMalformedLink)
}

func TestRefusalOfANonAdminEndsNoMembership(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Owner", "Member")
	owner, m := s.members[1], s.members[2]
	joining := &schema.Joining{AdminKey: owner.env.Profile.MemberKey, ApprovalKey: channel.Key{1}}
	testutil.PanicOnError(m.env.DB.Run(func() error {
		m.groupjoins.Joins.ApplyCheckRefusal(m.conversations.Table.ByID[schema.ParseID(id)], joining,
			hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED, s.round)
		return nil
	}))
	expectEqual(t, "state", m.findConversation(id).State, ConversationActive)
}

// restoreAfterLoggedDeparture adds a member whose profile is lost while it leaves the group, and returns its restored copy.
func (s *simulation) restoreAfterLoggedDeparture(id string) *member {
	admin, leaver := s.members[0], s.addMember("Leaver")
	items := leaver.takeBackup()
	s.joinGroup(id, admin, leaver)
	s.runUntilIdle()
	testutil.PanicOnError(leaver.LeaveGroup(id))
	for _, entry := range leaver.outbox.Entries { // Only the log's entry is stored before the profile is lost.
		entry.Fragments[0].RetryRound = s.round + 100
	}
	s.runRounds(10)
	leaver.isOffline = true
	return s.openFileCopy(items)
}

func TestRestoreSendsALoggedDeparture(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, restored := s.members[0], s.restoreAfterLoggedDeparture(id)
	s.runUntilIdle()
	expectEqual(t, "state", restored.findConversation(id).State, ConversationLeft)
	expectEqual(t, "roster", admin.describeRoster(id), "Admin*")
}
