package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// expectOneGroup checks that members have the expected roster, no warning, and each other's new posts.
func (s *simulation) expectOneGroup(groupID, expected string, members ...*member) {
	s.t.Helper()
	s.expectRoster(groupID, expected, members...)
	var posts []Message
	for _, m := range members {
		if !m.env.Profile.IsRestricted(m.getGroup(groupID)) {
			posts = append(posts, m.sendText(groupID, "from "+m.env.Profile.Name))
		}
	}
	s.runOnly(members...)
	for _, m := range members {
		for _, post := range posts {
			expectEqual(s.t, "state of "+post.Text+" for "+m.env.Profile.Name, m.getState(post), MessageDelivered)
		}
	}
}

// Each admin demotes or removes the other, and the servers lose the first change.
func TestForkWithoutACommonAdminResolves(t *testing.T) {
	for expected, change := range map[string]func(id string, admin, other *member) error{
		"First* Follower Second": func(id string, admin, other *member) error {
			return admin.SetGroupAdmin(id, other.GetProfile().Member, false)
		},
		"First* Follower": removeAuthor,
	} {
		for _, followsRival := range []bool{false, true} {
			runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
				s, id := newGroupWithAdmins(t, 2, "First", "Second", "Follower")
				first, second, follower, backupRound := s.members[0], s.members[1], s.members[2], s.round
				testutil.PanicOnError(change(id, first, second))
				s.runOnly(first)
				loseRecords(s, backupRound)
				testutil.PanicOnError(change(id, second, first))
				if s.runOnly(second); followsRival {
					s.runOnly(second, follower)
				}
				for _, m := range s.members {
					s.runOnly(m)
					s.restartMember(m)
				}
				s.expectOneGroup(id, expected, first, follower)
				if expected == "First* Follower" {
					expectEqual(t, "state", second.findConversation(id).State, ConversationRemoved)
				} else {
					s.expectOneGroup(id, expected, s.members...)
				}
			})
		}
	}
}

func TestForkResolvesAfterTheAuthorOfTheLostChangeHasLeft(t *testing.T) {
	for _, hasWitness := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 2, "Admin", "Leaver", "Silent")
		admin, leaver, silent, backupRound := s.members[0], s.members[1], s.members[2], s.round
		testutil.PanicOnError(leaver.SetAnnouncementOnly(id, false))
		if s.runOnly(leaver); hasWitness {
			s.runOnly(leaver, silent)
		}
		s.restoreServers(backupRound)
		testutil.PanicOnError(admin.SetGroupAdmin(id, silent.GetProfile().Member, true))
		s.runOnly(admin)
		testutil.PanicOnError(leaver.LeaveGroup(id))
		s.runOnly(leaver)
		s.runOnly(admin)
		s.expectRoster(id, "Admin* Silent*", admin)
		s.runOnly(admin, silent)
		s.expectOneGroup(id, "Admin* Silent*", admin, silent)
	}
}

func TestAnyAdminProposesADiscardedChangeAgain(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Promoted", "Removed")
	first, second, promoted, removed, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
	testutil.PanicOnError(first.SetAnnouncementOnly(id, false))
	s.runOnly(first)
	s.restoreServers(backupRound)
	joiner := s.addMember("Joiner")
	testutil.PanicOnError(second.SetGroupAdmin(id, promoted.GetProfile().Member, true))
	testutil.PanicOnError(second.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(second, joiner)
	s.joinGroup(id, second, joiner)
	testutil.PanicOnError(second.SetAnnouncementOnly(id, true))
	s.runUntilIdle()
	first.sendText(id, "after the discarded removal")
	s.runOnly(first, promoted, removed, joiner)
	s.expectOneGroup(id, "First* Joiner Promoted* Second*", first, promoted, joiner)
	expectEqual(t, "IsAnnouncementOnly", joiner.findConversation(id).IsAnnouncementOnly, true)
	s.expectTexts(removed, id)
}

func TestPostWaitsForTheReproposalOfARemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Follower", "Target")
	first, second, follower, target, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
	testutil.PanicOnError(first.SetAnnouncementOnly(id, false))
	s.runOnly(first, follower, target)
	s.restoreServers(backupRound)
	testutil.PanicOnError(second.RemoveGroupMember(id, target.GetProfile().Member))
	s.runOnly(second)
	s.runOnly(follower, target)
	post := follower.sendText(id, "not for the target")
	s.runRounds(40)
	expectEqual(t, "state before the reproposal", follower.getState(post), MessageQueued)
	s.runOnly(first, follower, target)
	s.expectTexts(first, id, post.Text)
	s.expectTexts(target, id)
}

func TestMemberOfADiscardedAdditionIsWarned(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second, backupRound := s.members[0], s.members[1], s.round
	testutil.PanicOnError(first.SetGroupAdmin(id, second.GetProfile().Member, false))
	s.runOnly(first)
	s.restoreServers(backupRound)
	joiner := s.addMember("Joiner")
	s.runOnly(second, joiner)
	s.joinGroup(id, second, joiner)
	s.runOnly(s.members...)
	expectEqual(t, "the joiner's warning", joiner.hasNoticeKind(NoticeGroupDiverged) && joiner.findConversation(id).MayBeStale, true)
	s.joinGroup(id, first, joiner)
	s.runOnly(s.members...)
	s.expectOneGroup(id, "First* Joiner Second", s.members...)
}

func TestMemberWhoJoinsEitherBranchStays(t *testing.T) {
	for inviterIndex := range 2 {
		s, id := newGroupWithAdmins(t, 2, "First", "Second")
		first, second, backupRound := s.members[0], s.members[1], s.round
		testutil.PanicOnError(first.SetAnnouncementOnly(id, false))
		s.runOnly(first)
		s.restoreServers(backupRound)
		testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
		s.runOnly(second)
		inviter, joiner := s.members[inviterIndex], s.addMember("Joiner")
		s.runOnly(inviter, joiner)
		s.joinGroup(id, inviter, joiner)
		s.runOnly(s.members...)
		s.expectOneGroup(id, "First* Joiner Second*", s.members...)
	}
}

func TestPostOnASupersededVersionOutlivesItsAuthorsDeparture(t *testing.T) {
	for _, isLostTwice := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
		admin, author, backupRound := s.members[0], s.members[1], s.round
		s.forkByRollback(id, admin)
		post := author.sendText(id, "on the superseded version")
		if s.runOnly(author); isLostTwice {
			s.restoreServers(backupRound)
			s.runOnly(author)
		}
		testutil.PanicOnError(author.LeaveGroup(id))
		s.runOnly(author)
		expectEqual(t, "state", author.getState(post), MessageDelivered)
		s.runOnly(admin)
		s.expectTexts(admin, id, post.Text)
		s.expectRoster(id, "Admin*", admin)
	}
}

// The dishonest admin's hidden change has a valid trailer of a round before its removal, and the servers lose only later rounds.
func TestRemovedAdminCannotBackdateAChange(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Honest", "Dishonest", "Reader")
	honest, dishonest, reader := s.members[0], s.members[1], s.members[2]
	state, conversation := dishonest.getGroup(id).State, dishonest.conversations.Table.ByID[schema.ParseID(id)]
	change := testutil.RequireValue(state.BuildChange(nil, [][32]byte{honest.env.Profile.MemberKey}, false))
	envelope := dishonest.signPost(id, dishonest, hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}}))
	seed, content := state.CommitChange(envelope)
	hidden := group.Retransmission{Round: s.round + 1, TrailerRound: s.round, Envelope: envelope}
	hidden.Trailer = s.chain.BuildTrailer(dishonest.getPrivateKey(), s.round, seed, content)
	s.restoreServers(s.round)
	testutil.PanicOnError(honest.RemoveGroupMember(id, dishonest.GetProfile().Member))
	s.runOnly(honest)
	for _, trailerRound := range []uint64{hidden.TrailerRound, hidden.Round} {
		hidden.TrailerRound = trailerRound
		testutil.PanicOnError(dishonest.env.DB.Run(func() error {
			dishonest.outbox.RetransmitEnvelope(outbox.NewRetransmission(&dishonest.env, conversation, group.DeriveForkKey(state.Key), hidden))
			return nil
		}))
	}
	s.runOnly(dishonest)
	s.runOnly(honest, reader)
	expectEqual(t, "count of discarded versions",
		len(grouphistory.ResolveGroup(&reader.env, reader.conversations.Table.ByID[conversation.ID]).Discarded), 1)
	s.expectOneGroup(id, "Honest* Reader", honest, reader)
	s.expectTexts(dishonest, id)
}

func TestRemovedMemberCannotPostOnARetainedChannel(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Removed")
	admin, removed := s.members[0], s.members[1]
	s.restoreServers(s.round)
	s.runOnly(admin, removed)
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	s.runFor(2 * schema.MaxGroupLag)
	expectEqual(t, "the channel is retained", admin.getGroup(id).IsRetainedChannel(removed.getGroup(id).State.Key), true)
	removed.env.Clock.IndexRound, removed.env.Clock.BroadcastRound = s.round, s.round // Its client ignores the removal.
	post := removed.sendText(id, "after the removal")
	s.runOnly(admin, removed)
	expectEqual(t, "state", removed.getState(post), MessageDelivered)
	s.expectTexts(admin, id)
}

func TestMembersAreToldOfADelayedRemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Reader", "Removed", "Absent")
	admin, poster, reader, removed, absent, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.members[4], s.round
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	s.restoreServers(backupRound)
	poster.sendText(id, "read by the removed member")
	s.runOnly(poster)
	removed.sendText(id, "by the removed member")
	s.runOnly(reader, removed)
	s.runOnly(admin)
	s.runOnly(poster, reader, absent)
	for m, expected := range map[*member]bool{poster: true, reader: true, absent: false} {
		expectEqual(t, "notice of "+m.env.Profile.Name, m.hasNoticeKind(NoticeRemovalDelayed), expected)
	}
	s.expectTexts(absent, id, "read by the removed member")
}

func TestSupersededKeysAreErasedAfter30Days(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member")
	admin, m := s.members[0], s.members[1]
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runUntilIdle()
	s.runFor(2 * schema.MaxGroupLag)
	countVersions := func() int {
		return len(grouphistory.ResolveGroup(&m.env, m.conversations.Table.ByID[schema.ParseID(id)]).Chain)
	}
	s.skipTime(29 * 24 * time.Hour)
	s.runOnly(admin, m)
	expectEqual(t, "version count after 29 days", countVersions(), 2)
	s.skipTime(2 * 24 * time.Hour)
	s.runOnly(admin, m)
	expectEqual(t, "version count after 31 days", countVersions(), 1)
	expectEqual(t, "count of stored versions and changes", len(m.env.DB.ListKeys(schema.TableGroupHistory.BuildKey())), 1)
	s.expectOneGroup(id, "Admin* Member", admin, m)
}

// An earlier release has stored no history, and the servers lost a change before the upgrade.
func TestUpgradedMemberAppliesALostChange(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member", "Removed")
	admin, m, backupRound := s.members[0], s.members[1], s.round
	testutil.PanicOnError(admin.RemoveGroupMember(id, s.members[2].GetProfile().Member))
	s.runOnly(admin)
	s.restoreServers(backupRound)
	s.runOnly(m)
	testutil.PanicOnError(m.updateConversation(id, func(conversation *schema.Conversation) error {
		grouphistory.EraseHistory(&m.env, conversation)
		m.env.DB.Delete(schema.TableLosses.BuildKey())
		m.env.DB.SaveRecord(conversation)
		return nil
	}))
	s.restartMember(m)
	s.runOnly(admin)
	s.runOnly(m)
	s.expectOneGroup(id, "Admin* Member", admin, m)
}

func TestRefusedPostOfADepartedAuthorLeavesAGap(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Admin", "Author", "Reader")
	admin, author, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
	testutil.PanicOnError(removeAuthor(id, admin, author))
	s.runOnly(admin)
	s.restoreServers(backupRound)
	post := author.sendText(id, "after the lost removal")
	testutil.PanicOnError(author.LeaveGroup(id))
	s.runOnly(author)
	expectEqual(t, "state", author.getState(post), MessageDelivered)
	for _, m := range []*member{admin, reader} {
		s.runOnly(m)
		s.expectTexts(m, id)
		expectEqual(t, "gaps of "+m.env.Profile.Name, m.formatGaps(id), "restored")
	}
}

// The dishonest admin has trailers of a lost round after its removal, and publishes them before any witness returns.
func TestFloodOfCertifiedChangesCannotHideAnEarlierOne(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Honest", "Dishonest", "Reader")
	honest, dishonest, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
	state, conversation := dishonest.getGroup(id).State, dishonest.conversations.Table.ByID[schema.ParseID(id)]
	testutil.PanicOnError(removeAuthor(id, honest, dishonest))
	s.runOnly(honest)
	testutil.PanicOnError(dishonest.env.DB.Run(func() error {
		for range grouphistory.MaxCopyCount {
			change := testutil.RequireValue(state.BuildChange(nil, nil, false))
			envelope := dishonest.signPost(id, dishonest, hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}}))
			seed, content := state.CommitChange(envelope)
			hidden := group.Retransmission{Round: s.round, TrailerRound: s.round, Envelope: envelope}
			hidden.Trailer = s.chain.BuildTrailer(dishonest.getPrivateKey(), s.round, seed, content)
			dishonest.outbox.RetransmitEnvelope(outbox.NewRetransmission(&dishonest.env, conversation, group.DeriveForkKey(state.Key), hidden))
		}
		return nil
	}))
	s.restoreServers(backupRound)
	dishonest.slotCount, reader.slotCount, honest.slotCount = 64, 64, 64
	s.runOnly(dishonest)
	s.runOnly(honest)
	s.runOnly(reader) // It gets no answer to a version check.
	s.expectRoster(id, "Honest* Reader", reader)
}
