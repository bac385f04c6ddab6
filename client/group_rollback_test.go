package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// restoreServers rolls the servers back to backupRound, after an outage of a minute.
func (s *simulation) restoreServers(backupRound uint64) {
	s.rollBackServers(backupRound)
	s.skipTime(time.Minute)
}

// acceptLoss destroys the records after backupRound in the mailboxes whose first byte has a bit of shardMask. As on a
// shard, their indexes are not used again.
func (s *simulation) acceptLoss(backupRound uint64, shardMask byte) {
	for address, records := range s.mailboxes {
		for index := range records {
			if record := &records[index]; record.Round > backupRound && (address[0]|0x80)&shardMask != 0 {
				record.Body = make([]byte, len(record.Body))
				clear(record.WriteID[:])
			}
		}
	}
	lastRound := s.round
	s.skipTime(time.Minute)
	s.losses = append(s.losses, &hushpb.AcceptedLoss{FirstRound: backupRound + 1, LastRound: lastRound, AnnouncedRound: s.round + 1})
}

// acceptLossWithIndexGap deletes the records after backupRound, so record counts decrease, and later records skip 2^30 indexes.
func (s *simulation) acceptLossWithIndexGap(backupRound uint64) {
	for address, records := range s.mailboxes {
		s.mailboxes[address] = slices.DeleteFunc(slices.Clone(records), func(record onion.Record) bool { return record.Round > backupRound })
	}
	s.indexOffset += 1 << 30
	s.acceptLoss(backupRound, 0)
}

// runWithEachLoss runs test with each way in which the servers can lose the records after backupRound.
func runWithEachLoss(t *testing.T, test func(t *testing.T, loseRecords func(s *simulation, backupRound uint64))) {
	for name, loseRecords := range map[string]func(*simulation, uint64){
		"restore":       (*simulation).restoreServers,
		"brief restore": (*simulation).rollBackServers,
		"index gap":     (*simulation).acceptLossWithIndexGap,
		"accepted loss": func(s *simulation, backupRound uint64) { s.acceptLoss(backupRound, 0x80) },
	} {
		t.Run(name, func(t *testing.T) { test(t, loseRecords) })
	}
}

// runOnly runs until members are idle, with all others offline.
func (s *simulation) runOnly(members ...*member) {
	for _, m := range s.members {
		m.isOffline = true
	}
	for _, m := range members {
		m.isOffline, m.env.Connection.Status.SyncRound = false, s.round
	}
	for range 4 { // A version check is queued in the round after its cause.
		s.runRound()
		s.runUntilIdle()
	}
}

func (s *simulation) expectRoster(groupID, expected string, members ...*member) {
	s.t.Helper()
	for _, m := range members {
		expectEqual(s.t, "roster of "+m.env.Profile.Name, m.describeRoster(groupID), expected)
		expectEqual(s.t, "warning of "+m.env.Profile.Name, m.findConversation(groupID).MayBeStale || m.hasNoticeKind(NoticeGroupDiverged), false)
	}
}

func TestLostPostReachesOnlyTheMembersOfItsRound(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 1, "Author", "Reader")
		author, reader, newcomer, backupRound := s.members[0], s.members[1], s.addMember("Newcomer"), s.round
		reader.isOffline = true
		post := author.sendText(id, "before the join")
		s.runUntilIdle()
		s.joinGroup(id, author, newcomer)
		author.sendText(id, "after the join")
		s.runUntilIdle()
		loseRecords(s, backupRound)
		s.runOnly(author, newcomer)
		s.runOnly(reader)
		s.expectTexts(newcomer, id, "after the join")
		s.expectTexts(reader, id, "before the join", "after the join")
		expectEqual(t, "state", author.getState(post), MessageDelivered)
	})
}

func TestLostPostOfAFormerPosterIsHeld(t *testing.T) {
	for name, endPosting := range map[string]func(id string, admin, author *member) error{
		"removed": func(id string, admin, author *member) error {
			return admin.RemoveGroupMember(id, author.GetProfile().Member)
		},
		"restricted": func(id string, admin, _ *member) error { return admin.SetAnnouncementOnly(id, true) },
		"left":       func(id string, _, author *member) error { return author.LeaveGroup(id) },
	} {
		t.Run(name, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Reader")
			admin, author := s.members[0], s.members[1]
			kept := author.sendText(id, "kept")
			s.runUntilIdle()
			backupRound, lost := s.round, author.sendText(id, "lost")
			s.runOnly(admin, author)
			testutil.PanicOnError(endPosting(id, admin, author))
			s.runUntilIdle()
			s.restoreServers(backupRound)
			s.runOnly(s.members...)
			expectEqual(t, "states", fmt.Sprintf("%s %s", author.getState(kept), author.getState(lost)), "delivered held")
		})
	}
}

func TestLostWelcomeIsWrittenAgain(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, joiner, backupRound := s.members[0], s.addMember("Joiner"), s.round
		s.requestToJoin(id, admin, joiner)
		joiner.isOffline = true
		s.acceptRequests(admin)
		admin.sendText(id, "post")
		s.runUntilIdle()
		loseRecords(s, backupRound)
		s.runOnly(admin, joiner)
		s.expectTexts(joiner, id, "post")
	})
}

func TestDepartureSurvivesALoss(t *testing.T) {
	for _, isLeaverOnline := range []bool{false, true} {
		runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver", "Reader")
			admin, leaver, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
			testutil.PanicOnError(leaver.LeaveGroup(id))
			s.runOnly(leaver, reader)
			loseRecords(s, backupRound)
			s.runOnly(map[bool]*member{false: reader, true: leaver}[isLeaverOnline])
			s.runOnly(admin)
			s.expectRoster(id, "Admin* Reader", admin)
		})
	}
}

func TestRemovalSurvivesALoss(t *testing.T) {
	for _, isAdminOnline := range []bool{false, true} {
		runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Removed", "Reader")
			admin, poster, removed, reader, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
			testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
			s.runOnly(admin, reader)
			testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
			s.runUntilIdle()
			loseRecords(s, backupRound)
			s.runOnly(map[bool]*member{false: reader, true: admin}[isAdminOnline])
			s.skipTime(48 * time.Hour)
			poster.sendText(id, "after the removal")
			s.runOnly(poster, removed)
			s.expectTexts(removed, id)
			expectEqual(t, "state", removed.findConversation(id).State, ConversationRemoved)
			s.runOnly(admin, reader)
			s.expectTexts(admin, id, "after the removal")
			s.expectRoster(id, "Admin* Poster Reader", admin, poster, reader)
		})
	}
}

func TestPostsOnBothSidesOfALostChangeAreShown(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Poster")
	admin, poster, newcomer := s.members[0], s.members[1], s.addMember("Newcomer")
	backupRound := s.round
	poster.isOffline = true
	s.joinGroup(id, admin, newcomer)
	s.restoreServers(backupRound)
	poster.sendText(id, "on the previous version")
	s.runOnly(poster)
	newcomer.sendText(id, "on the next version")
	s.runOnly(newcomer)
	s.skipTime(48 * time.Hour)
	s.runOnly(admin)
	s.runOnly(s.members...)
	for _, m := range s.members {
		expectEqual(t, "text count of "+m.env.Profile.Name, len(m.listTexts(id)), 2)
	}
}

func TestForkedGroupMergesWithEveryChange(t *testing.T) {
	for _, hasEarlierCheck := range []bool{false, true} {
		runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
			s, id := newGroupWithAdmins(t, 2, "First", "Second", "Removed", "Follower")
			first, second, removed, follower, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
			early, late := s.addMember("Early"), s.addMember("Late")
			s.runOnly(first, early)
			s.joinGroup(id, first, early)
			if loseRecords(s, backupRound); hasEarlierCheck {
				s.runOnly(second)
			}
			testutil.PanicOnError(second.RemoveGroupMember(id, removed.GetProfile().Member))
			s.runOnly(second, follower, late)
			s.joinGroup(id, second, late)
			second.sendText(id, "on the later branch")
			s.runUntilIdle()
			s.runOnly(first, follower)
			post := follower.sendText(id, "before the merge")
			s.runOnly(first, follower, removed)
			s.runOnly(first, second, follower, early, late)
			s.runOnly(s.members...)
			s.expectRoster(id, "Early First* Follower Late Second*", first, second, follower, early, late)
			for _, m := range []*member{first, early} {
				expectEqual(t, "the admin's post is shown", slices.Contains(m.listTexts(id), "on the later branch"), true)
				expectEqual(t, "the follower's post is shown", slices.Contains(m.listTexts(id), post.Text), follower.getState(post) != MessageHeld)
			}
			s.expectTexts(removed, id)
		})
	}
}

func TestRepetitionFromBeforeAnInterruptionIsIgnored(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Absent")
	first, second, absent := s.members[0], s.members[1], s.members[2]
	absent.isOffline = true
	testutil.PanicOnError(second.updateConversation(id, func(conversation *schema.Conversation) error {
		state := conversation.Group.State
		change := testutil.RequireValue(state.BuildChange(nil, [][32]byte{first.env.Profile.MemberKey}, false))
		envelope := second.composer.SealPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}})
		second.outbox.RetransmitEnvelope(outbox.NewRetransmission(&second.env, conversation, group.DeriveForkKey(state.Key),
			group.Retransmission{Round: s.round, Envelope: envelope}))
		return nil
	}))
	s.runUntilIdle()
	testutil.PanicOnError(first.RemoveGroupMember(id, second.GetProfile().Member))
	s.runUntilIdle()
	s.skipTime(time.Minute)
	s.runOnly(first, absent)
	s.expectRoster(id, "Absent First*", first, absent)
}

func TestPostThatANewMemberCannotGetIsHeld(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author, newcomer := s.members[0], s.members[1], s.addMember("Newcomer")
	author.isOffline = true
	s.joinGroup(id, admin, newcomer)
	post := author.sendText(id, "under the previous key")
	author.isOffline, author.slotCount = false, 1
	s.runUntil(func() bool { return len(admin.listTexts(id)) > 0 })
	author.isOffline = true
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runUntilIdle()
	s.runOnly(s.members...)
	s.expectTexts(newcomer, id)
	expectEqual(t, "state", author.getState(post), MessageHeld)
}

// Moderation recognizes the copies of a message by its sender, seed and content.
func TestCopiesOfResentPostHaveOneSeed(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Author", "Early", "Late")
	author, early, late, backupRound := s.members[0], s.members[1], s.members[2], s.round
	late.isOffline = true
	post := author.sendText(id, "posted once")
	s.runUntilIdle()
	s.restoreServers(backupRound)
	late.isOffline = false
	s.runRounds(100)
	parseReport := func(m *member) franking.Report {
		return testutil.RequireValue(franking.ParseReport(testutil.RequireValue(m.ExportReport(post.ID))))
	}
	first, second := parseReport(early), parseReport(late)
	expectEqual(t, "the rounds differ", first.Round != second.Round, true)
	expectEqual(t, "seed and content", fmt.Sprintf("%x %x", second.Seed, second.Content), fmt.Sprintf("%x %x", first.Seed, first.Content))
}
