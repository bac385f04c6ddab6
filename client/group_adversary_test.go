package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// interruptRounds gives every member a loss without a lost record, which retains the current version's fork channel.
func (s *simulation) interruptRounds() (lostRound uint64) {
	lostRound = s.round + 1
	s.restoreServers(s.round)
	s.runOnly(s.members...)
	return lostRound
}

// enqueueRetransmission queues record on the fork channel of parent, bypassing every check of the API.
func (m *member) enqueueRetransmission(groupID string, parent *group.State, record group.Retransmission) {
	testutil.PanicOnError(m.env.DB.Run(func() error {
		m.outbox.RetransmitEnvelope(outbox.NewRetransmission(&m.env, m.conversations.Table.ByID[schema.ParseID(groupID)],
			group.DeriveForkKey(parent.Key), record))
		return nil
	}))
}

// signChange returns the envelope of m's change of parent that removes the members in removed.
func (m *member) signChange(groupID string, parent *group.State, removed ...*member) []byte {
	var removedKeys [][32]byte
	for _, other := range removed {
		removedKeys = append(removedKeys, other.env.Profile.MemberKey)
	}
	change := testutil.RequireValue(parent.BuildChange(nil, removedKeys, false))
	return m.signPost(groupID, m, hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}}))
}

// getQueuedChange returns the envelope of m's queued change or departure.
func (m *member) getQueuedChange(groupID string) []byte {
	return schema.NewSentEnvelope(m.outbox.ListEntries(m.conversations.Table.ByID[schema.ParseID(groupID)],
		schema.RouteChange)[0]).JoinFragments()
}

// storeLosingChange makes loser's queued change follow one of winner in the mailbox, where each member of the version can read it.
func (s *simulation) storeLosingChange(groupID string, winner, loser *member) (envelope []byte) {
	entry := loser.outbox.ListEntries(loser.conversations.Table.ByID[schema.ParseID(groupID)], schema.RouteChange)[0]
	envelope = loser.getQueuedChange(groupID)
	testutil.PanicOnError(winner.SetAnnouncementOnly(groupID, false))
	s.runUntil(entry.IsStored)
	s.runOnly(winner)
	return envelope
}

// An honest admin's change loses a race, is proposed again, and is later undone. A member then retransmits the first envelope.
func TestReplayOfALosingChangeHasNoEffect(t *testing.T) {
	for name, test := range map[string]struct {
		change, undo func(s *simulation, id string, admin, target *member)
	}{
		"promotion": {
			func(_ *simulation, id string, admin, target *member) {
				testutil.PanicOnError(admin.SetGroupAdmin(id, target.GetProfile().Member, true))
			},
			func(_ *simulation, id string, admin, target *member) {
				testutil.PanicOnError(admin.SetGroupAdmin(id, target.GetProfile().Member, false))
			},
		},
		"removal": {
			func(_ *simulation, id string, admin, target *member) {
				testutil.PanicOnError(removeAuthor(id, admin, target))
			},
			func(s *simulation, id string, admin, target *member) { s.joinGroup(id, admin, target) },
		},
		"restriction": {
			func(_ *simulation, id string, admin, _ *member) {
				testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
			},
			func(_ *simulation, id string, admin, _ *member) {
				testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "First", "Second", "Replayer", "Target")
			first, second, replayer, target := s.members[0], s.members[1], s.members[2], s.members[3]
			s.interruptRounds()
			parent := replayer.getGroup(id).State
			test.change(s, id, second, target)
			envelope := s.storeLosingChange(id, first, second)
			s.runOnly(s.members...)
			test.undo(s, id, second, target)
			s.runOnly(s.members...)
			version := first.getGroup(id).State.Version
			replayer.enqueueRetransmission(id, parent, group.Retransmission{Round: s.round, Envelope: envelope})
			s.runOnly(s.members...)
			expectEqual(t, "count of discarded versions",
				len(grouphistory.ResolveGroup(&first.env, first.conversations.Table.ByID[schema.ParseID(id)]).Discarded), 1)
			s.expectOneGroup(id, "First* Replayer Second* Target", s.members...)
			expectEqual(t, "version", first.getGroup(id).State.Version, version)
		})
	}
}

// The admin cancels an addition whose change has lost a race.
func TestReplayOfACancelledAdditionAddsNobody(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second", "Replayer")
	first, second, replayer, refused := s.members[0], s.members[1], s.members[2], s.addMember("Refused")
	s.interruptRounds()
	parent := replayer.getGroup(id).State
	s.requestToJoin(id, second, refused)
	testutil.RequireValue(second.AcceptRequest(s.getOnlyRequest(second).ID, ""))
	envelope := s.storeLosingChange(id, first, second)
	testutil.PanicOnError(removeAuthor(id, second, refused))
	s.runOnly(s.members...)
	s.expectRoster(id, "First* Replayer Second*", first)
	replayer.enqueueRetransmission(id, parent, group.Retransmission{Round: s.round, Envelope: envelope})
	s.runOnly(s.members...)
	s.expectOneGroup(id, "First* Replayer Second*", first, second, replayer)
}

// A removed admin adds the most discarded versions. A later loss then discards an honest removal, whose author stays offline.
func TestFloodOfDiscardedChangesCannotHideARemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 3, "First", "Second", "Dishonest", "Target")
	first, second, dishonest, target := s.members[0], s.members[1], s.members[2], s.members[3]
	s.interruptRounds()
	parent := dishonest.getGroup(id).State
	testutil.PanicOnError(removeAuthor(id, first, dishonest))
	s.runOnly(first, second, target)
	for range grouphistory.MaxDiscardedCount {
		dishonest.enqueueRetransmission(id, parent, group.Retransmission{Round: s.round, Envelope: dishonest.signChange(id, parent)})
	}
	for _, m := range s.members {
		m.slotCount = 64
	}
	s.runOnly(s.members...)
	backupRound := s.round
	testutil.PanicOnError(first.SetAnnouncementOnly(id, false))
	s.runOnly(first, target)
	s.restoreServers(backupRound)
	testutil.PanicOnError(removeAuthor(id, second, target))
	s.runOnly(second)
	s.runOnly(first, target)
	first.sendText(id, "after the removal")
	s.runOnly(first, target)
	s.expectTexts(target, id)
	s.expectRoster(id, "First* Second*", first)
}

// While it is an admin, the dishonest member obtains a trailer for a hidden change, in a round that the servers then lose.
func TestRemovedAdminCannotUseATrailerOfALostRound(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Honest", "Dishonest", "Poster")
	honest, dishonest, poster := s.members[0], s.members[1], s.members[2]
	parent, lostRound := dishonest.getGroup(id).State, s.interruptRounds()
	hidden := group.Retransmission{Round: lostRound, TrailerRound: lostRound, Envelope: dishonest.signChange(id, parent, honest)}
	seed, content := parent.CommitChange(hidden.Envelope)
	hidden.Trailer = s.chain.BuildTrailer(dishonest.getPrivateKey(), lostRound, seed, content)
	testutil.PanicOnError(removeAuthor(id, honest, dishonest))
	s.runOnly(s.members...)
	s.skipTime(20 * 24 * time.Hour)
	s.runOnly(s.members...)
	s.expectRoster(id, "Honest* Poster", poster)
	dishonest.enqueueRetransmission(id, parent, hidden)
	s.runOnly(s.members...)
	post := poster.sendText(id, "20 days after the removal")
	s.runOnly(s.members...)
	expectEqual(t, "the removed admin has the post", slices.Contains(dishonest.listTexts(id), post.Text), false)
	s.expectOneGroup(id, "Honest* Poster", honest, poster)
}

// The admin writes its change on the fork channel, without a trailer, and claims the round of an earlier interruption.
func TestAdminCannotBackdateARemovalWithoutATrailer(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Dishonest", "Author", "Absent")
	dishonest, author, absent := s.members[0], s.members[1], s.members[2]
	parent, lostRound := dishonest.getGroup(id).State, s.interruptRounds()
	post := author.sendText(id, "before the removal")
	s.runOnly(dishonest, author)
	expectEqual(t, "state", author.getState(post), MessageDelivered)
	s.runFor(2 * schema.MaxGroupLag)
	dishonest.enqueueRetransmission(id, parent, group.Retransmission{Round: lostRound, Envelope: dishonest.signChange(id, parent, author)})
	s.runOnly(dishonest)
	s.runOnly(absent)
	s.expectRoster(id, "Absent Dishonest*", absent)
	expectEqual(t, "gaps", absent.formatGaps(id), "")
	s.expectTexts(absent, id, post.Text)
}

// The member returns with the same author key, so its departure still has a valid signature.
func TestDepartureReplayedOnAForkChannelAfterAReturn(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Replayer", "Returner")
	admin, replayer, returner := s.members[0], s.members[1], s.members[2]
	s.interruptRounds()
	parent := replayer.getGroup(id).State
	testutil.PanicOnError(returner.LeaveGroup(id))
	departure := returner.getQueuedChange(id)
	s.runOnly(s.members...)
	s.joinGroup(id, admin, returner)
	s.interruptRounds()
	for _, version := range []*group.State{parent, replayer.getGroup(id).State} {
		_, _, isSigned := version.VerifyPost(replayer.conversations.Table.ByID[schema.ParseID(id)].ID[:], departure)
		expectEqual(t, "the replay is read", isSigned && admin.getGroup(id).IsRetainedChannel(group.DeriveForkKey(version.Key)), true)
		replayer.enqueueRetransmission(id, version, group.Retransmission{Round: s.round, Envelope: departure})
	}
	s.runOnly(s.members...)
	s.expectOneGroup(id, "Admin* Replayer Returner", s.members...)
}

// The removal expires during the poster's absence. The honest admin renews it, but the removed admin's rival is stored earlier.
func TestRemovedAdminCannotPrecedeARenewedRemoval(t *testing.T) {
	for _, hasRival := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 2, "Honest", "Dishonest", "Poster")
		honest, dishonest, poster := s.members[0], s.members[1], s.members[2]
		parent := dishonest.getGroup(id).State
		testutil.PanicOnError(removeAuthor(id, honest, dishonest))
		s.runOnly(honest)
		if s.skipDaysWithExpiry(14); hasRival {
			dishonest.enqueueRetransmission(id, parent, group.Retransmission{Round: s.round, Envelope: dishonest.signChange(id, parent)})
			s.runOnly(dishonest)
			s.runOnly(honest)
		}
		s.skipDaysWithExpiry(3)
		s.skipDaysWithExpiry(17)
		poster.env.Clock.IndexRound = s.round // The indexes would show the skipped days as interruptions.
		s.runOnly(poster)
		post := poster.sendText(id, "after the removal")
		s.runRounds(40)
		if isListed := poster.getGroup(id).HasMember(dishonest.env.Profile.MemberKey); hasRival {
			expectEqual(t, "the post is on the removed admin's branch", isListed && poster.getState(post) == MessageDelivered, false)
		} else {
			expectEqual(t, "the removed admin is listed", isListed, false)
		}
	}
}

// The member returns with the same author key. A backup of its first membership then names a version from before its removal.
func TestReturnedMemberGetsNoKeyOfItsAbsence(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Returner")
	admin, returner := s.members[0], s.members[1]
	s.interruptRounds()
	backup := returner.takeBackup()
	testutil.PanicOnError(removeAuthor(id, admin, returner))
	s.runOnly(s.members...)
	absenceKey := admin.getGroup(id).State.Key
	admin.sendText(id, "during the absence")
	s.runOnly(s.members...)
	s.joinGroup(id, admin, returner)
	expectNoKey := func(m *member) {
		post := admin.sendText(id, "after the return")
		s.runOnly(admin, m)
		expectEqual(t, "state of the later post", m.getState(post), MessageDelivered)
		expectEqual(t, "the earlier post is shown", slices.Contains(m.listTexts(id), "during the absence"), false)
		expectEqual(t, "version of the absence",
			grouphistory.ResolveGroup(&m.env, m.conversations.Table.ByID[schema.ParseID(id)]).FindVersion(absenceKey), nil)
	}
	expectNoKey(returner)
	restored := s.restoreItems(backup)
	s.runOnly(admin, restored)
	if restored.findConversation(id).State != ConversationActive {
		s.joinGroup(id, admin, restored)
	}
	expectNoKey(restored)
}

// The removed member has read its lost removal, and retransmits it first: without the trailer, and with a later round.
func TestAlteredRetransmissionCannotLetARivalWin(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Honest", "Dishonest", "Reader")
	honest, dishonest, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
	parent := dishonest.getGroup(id).State
	testutil.PanicOnError(removeAuthor(id, honest, dishonest))
	removal := honest.getQueuedChange(id)
	s.runOnly(honest)
	s.restoreServers(backupRound)
	testutil.PanicOnError(removeAuthor(id, dishonest, honest))
	s.runOnly(dishonest, reader)
	dishonest.enqueueRetransmission(id, parent, group.Retransmission{Round: s.round, Envelope: removal})
	s.runOnly(dishonest, reader)
	s.runOnly(honest, reader)
	s.expectOneGroup(id, "Honest* Reader", honest, reader)
	s.runOnly(dishonest)
	s.expectTexts(dishonest, id)
}

// Both backups precede the membership, whose start has expired from the profile logs. Each checkpoint precedes the removal.
func TestRestoreFromACheckpointFollowsARemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, poster, removed := s.members[0], s.addMember("Poster"), s.addMember("Removed")
	posterBackup, removedBackup := poster.takeBackup(), removed.takeBackup()
	s.joinGroup(id, admin, poster, removed)
	for range 3 {
		s.skipDaysWithExpiry(11)
	}
	testutil.PanicOnError(removeAuthor(id, admin, removed))
	admin.sendText(id, "after the removal")
	s.runOnly(admin)
	admin.isOffline = true
	poster, removed = s.restoreItems(posterBackup), s.restoreItems(removedBackup)
	s.runUntil(func() bool { return findModelConversation(poster, id).State == ConversationActive })
	poster.sendText(id, "after the restore")
	s.runOnly(admin, poster, removed)
	s.expectTexts(admin, id, "after the removal", "after the restore")
	s.expectTexts(removed, id)
	expectEqual(t, "state", removed.findConversation(id).State, ConversationRemoved)
}
