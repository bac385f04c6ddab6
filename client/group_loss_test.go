package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// The admin stops after it has seen a mailbox's record count decrease, and the next record follows an index gap.
func TestCatchUpAfterAnAcceptedLossIsShort(t *testing.T) {
	const maxRoundCount = 20
	for onlineRoundCount := range 8 {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Removed")
		admin, poster, backupRound := s.members[0], s.members[1], s.round
		testutil.PanicOnError(admin.RemoveGroupMember(id, s.members[2].GetProfile().Member))
		s.runOnly(admin)
		s.acceptLossWithIndexGap(backupRound)
		s.runRounds(onlineRoundCount)
		s.restartMember(admin)
		poster.sendText(id, "after the loss")
		s.runOnly(poster)
		admin.isOffline, admin.env.Connection.Status.SyncRound = false, s.round
		if roundCount := s.runUntilIdle(); roundCount > maxRoundCount {
			t.Errorf("with onlineRoundCount %d, the catch-up takes %d rounds, expected at most %d", onlineRoundCount, roundCount, maxRoundCount)
		}
		s.expectTexts(admin, id, "after the loss")
	}
}

// The admin who missed the change returns to a version check that names its successor.
func TestLostChangeCausesNoDivergedNotice(t *testing.T) {
	for _, hasLiveReads := range []bool{false, true} {
		runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
			for absentRoundCount := range 8 {
				s, id := newGroupWithAdmins(t, 2, "First", "Second")
				first, second, backupRound := s.members[0], s.members[1], s.round
				if hasLiveReads {
					s.enableLiveReads()
				}
				testutil.PanicOnError(first.SetAnnouncementOnly(id, true))
				s.runOnly(first)
				loseRecords(s, backupRound)
				s.runRounds(2 * absentRoundCount)
				s.runOnly(first, second)
				s.expectRoster(id, "First* Second*", first, second)
			}
		})
	}
}

// The front still has the repetition's rows, so the poster learns the record count before the first index.
func TestImmediatePostFollowsARepeatedRemoval(t *testing.T) {
	for _, isAdminOnline := range []bool{false, true} {
		runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
			for _, hasLiveReads := range []bool{false, true} {
				s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Removed", "Reader")
				admin, poster, removed, reader, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
				testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
				s.runOnly(admin, reader)
				if loseRecords(s, backupRound); hasLiveReads {
					s.enableLiveReads()
				}
				s.runOnly(map[bool]*member{false: reader, true: admin}[isAdminOnline])
				poster.sendText(id, "after the removal")
				s.runOnly(poster, removed)
				expectEqual(t, "the removed member shows the post", len(removed.listTexts(id)) > 0, false)
			}
		})
	}
}

func TestDepartureSurvivesALossAfterItsChatIsDeleted(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver")
		admin, leaver := s.members[0], s.members[1]
		testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
		s.runUntilIdle()
		backupRound := s.round
		testutil.PanicOnError(leaver.LeaveGroup(id))
		s.runOnly(leaver)
		testutil.PanicOnError(leaver.DeleteConversation(id))
		s.restartMember(leaver)
		expectError(t, getError(leaver.FindConversation(id)), ErrNotFound)
		leaver.env.DB.View(func() {
			expectEqual(t, "retained envelopes", len(leaver.env.DB.ListKeys(schema.TableSentEnvelopes.BuildKey())), 1)
		})
		loseRecords(s, backupRound)
		s.runOnly(admin, leaver)
		expectEqual(t, "roster", admin.describeRoster(id), "Admin*")
		s.skipDaysWithExpiry(34)
		s.runOnly(leaver)
		expectEqual(t, "count of hidden conversations", len(leaver.conversations.Table.ByID), 0)
	})
}

// A poster who has read no notice takes its post for delivered without reading the channel of changes.
func TestChangeFollowsARepetitionOfItsLostNotice(t *testing.T) {
	for _, variant := range []string{"outage", "new session", "second outage", "background"} {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Poster")
		admin, poster, backupRound := s.members[0], s.members[1], s.round
		conversation := admin.conversations.Table.ByID[schema.ParseID(id)]
		testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
		poster.isOffline, admin.env.Connection.IsBackground = true, variant == "background"
		admin.env.Events.InvalidateStatus()
		s.runUntil(func() bool { return !admin.outbox.HasEntry(conversation, schema.RouteChangeMarker) })
		if variant == "second outage" {
			s.skipTime(time.Minute)
			s.runUntil(func() bool { return admin.outbox.HasEntry(conversation, schema.RouteChangeMarker) })
			s.runUntil(func() bool { return !admin.outbox.HasEntry(conversation, schema.RouteChangeMarker) })
		}
		switch variant {
		case "new session":
			s.rollBackServers(backupRound)
			s.skipTime(time.Second)
			admin.env.Connection.Status.SyncRound = s.round
		case "background":
			s.rollBackServers(backupRound)
			s.skipTime(schema.MinInterruption + time.Second)
		default:
			s.restoreServers(backupRound)
		}
		s.runUntil(func() bool { return !admin.outbox.HasEntry(conversation, schema.RouteChange) })
		admin.isOffline, poster.isOffline = true, false
		s.alterSlot = func(_ *member, slot *session.Slot) {
			changes := poster.readers.Table.FindChangeReader(poster.conversations.Table.ByID[conversation.ID])
			if slot.Operation.Address == changes.BuildMailbox(channel.FindPeriod(s.network, s.round, true)).DeriveAddress() {
				*slot = session.Slot{}
			}
		}
		post := poster.sendText(id, "after the restriction")
		s.runRounds(20)
		s.alterSlot = nil
		expected := MessageHeld // The change follows an interruption.
		if variant == "second outage" {
			expected = MessageFailed // The poster has read the second notice before its first write.
		}
		s.runUntilIdle()
		expectEqual(t, "state", poster.getState(post), expected)
	}
}

func TestAdminsDepartureSurvivesARivalOfItsLostDemotion(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 2, "Admin", "Leaver")
		admin, leaver, backupRound := s.members[0], s.members[1], s.round
		testutil.PanicOnError(leaver.LeaveGroup(id))
		s.runOnly(leaver)
		loseRecords(s, backupRound)
		testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
		s.runOnly(admin)
		s.runOnly(admin, leaver)
		s.expectRoster(id, "Admin*", admin)
	})
}

// postBeforeRetransmission has the servers lose the admin's change, and Author post before the admin returns.
func postBeforeRetransmission(
	t *testing.T, loseRecords func(*simulation, uint64), change func(id string, admin, author *member) error,
) (*simulation, Message) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Reader")
	admin, author, backupRound := s.members[0], s.members[1], s.round
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
	s.runOnly(admin)
	testutil.PanicOnError(change(id, admin, author))
	s.runOnly(admin)
	loseRecords(s, backupRound)
	post := author.sendText(id, "before the repetition")
	s.runOnly(author)
	return s, post
}

func removeAuthor(id string, admin, author *member) error {
	return admin.RemoveGroupMember(id, author.GetProfile().Member)
}

func TestReadersAgreeOnAPostBeforeARepeatedRemoval(t *testing.T) {
	restrictGroup := func(id string, admin, _ *member) error { return admin.SetAnnouncementOnly(id, true) }
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		for _, change := range []func(string, *member, *member) error{removeAuthor, restrictGroup} {
			s, post := postBeforeRetransmission(t, loseRecords, change)
			admin, author, reader := s.members[0], s.members[1], s.members[2]
			for _, m := range []*member{admin, reader} {
				s.runOnly(m)
				s.expectTexts(m, post.ConversationID)
			}
			s.runOnly(author)
			expectEqual(t, "state", author.getState(post), MessageHeld)
		}
	})
}

func TestBackdatedRepetitionHidesNoEarlierPost(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Reader")
	admin, author, reader := s.members[0], s.members[1], s.members[2]
	post := author.sendText(id, "before the interruption")
	s.runOnly(admin, author)
	s.skipTime(time.Minute)
	testutil.PanicOnError(admin.updateConversation(id, func(conversation *schema.Conversation) error {
		state := conversation.Group.State
		change := testutil.RequireValue(state.BuildChange(nil, [][32]byte{author.env.Profile.MemberKey}, false))
		envelope := admin.composer.SealPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}})
		admin.outbox.RetransmitEnvelope(outbox.NewRetransmission(&admin.env, conversation, group.DeriveForkKey(state.Key),
			group.Retransmission{Round: 1, Envelope: envelope}))
		return nil
	}))
	s.runOnly(admin)
	s.runOnly(reader)
	s.expectRoster(id, "Admin* Reader", reader)
	s.expectTexts(reader, id, post.Text)
}

// A probe fetches the post before the index that shows the interruption. A short sleep leaves SyncRound unchanged.
func TestSleepingBackgroundReaderRefusesAPostBeforeARepeatedRemoval(t *testing.T) {
	for _, isSleepShort := range []bool{false, true} {
		s, post := postBeforeRetransmission(t, (*simulation).restoreServers, removeAuthor)
		admin, reader := s.members[0], s.members[2]
		s.runOnly(admin)
		reader.setSessionState(session.StateOnline)
		reader.isOffline, reader.isIndexRefused, reader.env.Connection.IsBackground, reader.env.Connection.Status.SyncRound =
			false, true, true, s.round
		reader.env.Events.InvalidateStatus()
		if isSleepShort {
			reader.env.Connection.Status.SyncRound = reader.env.Clock.BroadcastRound
		}
		s.runFor(5 * time.Minute)
		reader.isIndexRefused = false
		s.runFor(15 * time.Minute)
		s.expectTexts(reader, post.ConversationID)
		expectEqual(t, "roster", reader.describeRoster(post.ConversationID), "Admin* Reader")
	}
}
