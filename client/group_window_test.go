package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// hideRemoval returns m's change that removes target, with a trailer of an interruption that starts now.
func (s *simulation) hideRemoval(groupID string, m, target *member) group.Retransmission {
	parent, lostRound := m.getGroup(groupID).State, s.interruptRounds()
	hidden := group.Retransmission{Round: lostRound, TrailerRound: lostRound, Envelope: m.signChange(groupID, parent, target)}
	seed, content := parent.CommitChange(hidden.Envelope)
	hidden.Trailer = s.chain.BuildTrailer(m.getPrivateKey(), lostRound, seed, content)
	return hidden
}

// The poster reads the same records as Follower does in TestForkWithoutACommonAdminResolves, where the lost change must prevail.
func TestRemovedAdminCannotUseATrailerWithinTheWindow(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Honest", "Dishonest", "Poster")
	honest, dishonest, poster := s.members[0], s.members[1], s.members[2]
	parent, hidden := dishonest.getGroup(id).State, s.hideRemoval(id, dishonest, honest)
	testutil.PanicOnError(removeAuthor(id, honest, dishonest))
	s.runOnly(s.members...)
	dishonest.enqueueRetransmission(id, parent, hidden)
	s.runOnly(s.members...)
	expectEqual(t, "notice", poster.hasNoticeKind(NoticeResynchronized), true)
	expectGroupIssue(t, "within a day of a loss, a removed admin can publish a hidden change", poster.describeRoster(id), "Honest* Poster")
}

func TestAdminCannotBackdateARemovalAfterTheWindow(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Dishonest", "Author", "Absent")
	dishonest, author, absent := s.members[0], s.members[1], s.members[2]
	parent, hidden := dishonest.getGroup(id).State, s.hideRemoval(id, dishonest, author)
	post := author.sendText(id, "before the removal")
	s.runOnly(dishonest, author)
	s.skipTime(grouphistory.RetransmissionWindow)
	dishonest.enqueueRetransmission(id, parent, hidden)
	s.runOnly(dishonest)
	s.runOnly(absent)
	s.expectRoster(id, "Absent Dishonest*", absent)
	s.expectTexts(absent, id, post.Text)
}

// The only witness of a lost removal returns after the window, and the removed admin has changed the group meanwhile.
func TestLostRemovalHoldsAfterTheWindow(t *testing.T) {
	for _, variant := range []string{"no rival", "rival", "mutual removal"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "Witness", "Removed", "Reader")
			witness, removed, reader, backupRound := s.members[0], s.members[1], s.members[2], s.round
			testutil.PanicOnError(removeAuthor(id, witness, removed))
			s.runOnly(witness)
			s.restoreServers(backupRound)
			switch variant {
			case "rival":
				testutil.PanicOnError(removed.SetAnnouncementOnly(id, false))
			case "mutual removal":
				testutil.PanicOnError(removeAuthor(id, removed, witness))
			}
			s.runOnly(removed, reader)
			s.skipTime(3 * grouphistory.RetransmissionWindow)
			s.runOnly(s.members...)
			if variant == "mutual removal" { // To the reader, this is TestRemovedAdminCannotUseATrailerOfALostRound.
				s.expectOneGroup(id, "Reader Removed*", removed, reader)
				expectEqual(t, "state of the witness", witness.findConversation(id).State, ConversationRemoved)
				return
			}
			s.expectOneGroup(id, "Reader Witness*", witness, reader)
			s.expectTexts(removed, id)
		})
	}
}

// The removal expires during the poster's absence. The removed admin stores a rival before the renewal, follows it, and stays online.
func TestReturningMemberWaitsAtARivalOfARenewedChange(t *testing.T) {
	for _, variant := range []string{"link", "override", "flood"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "Honest", "Dishonest", "Poster")
			honest, dishonest, poster := s.members[0], s.members[1], s.members[2]
			parent := dishonest.getGroup(id).State
			testutil.PanicOnError(removeAuthor(id, honest, dishonest))
			s.runOnly(honest)
			s.skipDaysWithExpiry(14)
			rival := group.Retransmission{Round: s.round, Envelope: dishonest.signChange(id, parent, honest)}
			dishonest.env.Clock.IndexRound, dishonest.env.Clock.BroadcastRound = s.round, s.round // Its client ignores the removal.
			dishonest.enqueueRetransmission(id, parent, rival)
			testutil.PanicOnError(dishonest.updateConversation(id, func(conversation *schema.Conversation) error {
				dishonest.groupchanges.Changes.AddChange(conversation, parent, rival, group.Change{StoredRound: s.round, Round: s.round}, false)
				return nil
			}))
			s.runOnly(dishonest)
			if variant == "flood" {
				s.floodForkChannel(parent, 2*readpolicy.MaxCatchUpBacklogCount)
			}
			s.runOnly(honest)
			s.skipDaysWithExpiry(3)
			s.skipDaysWithExpiry(17)
			dishonest.sendText(id, "a confirmation")
			s.runOnly(dishonest)
			poster.env.Clock.IndexRound, poster.slotCount = s.round, 32 // The indexes would show the skipped days as interruptions.
			post := poster.sendText(id, "after the removal")
			dishonest.isOffline, poster.isOffline, poster.env.Connection.Status.SyncRound = false, false, s.round
			s.runUntil(func() bool { return poster.hasNoticeKind(NoticeGroupUnconfirmed) })
			s.restartMember(poster)
			s.runRounds(40)
			expectEqual(t, "state", poster.getState(post), MessageQueued)
			expectEqual(t, "warning", poster.hasNoticeKind(NoticeGroupDiverged) && poster.findConversation(id).MayBeStale, true)
			if variant == "override" {
				testutil.PanicOnError(poster.ConfirmGroupVersion(id))
				s.runUntil(func() bool { return poster.getState(post) == MessageDelivered })
				return
			}
			honest.isOffline = false
			s.joinGroup(id, honest, poster)
			s.expectOneGroup(id, "Honest* Poster", honest, poster)
			expectEqual(t, "state of the post for the other roster", poster.getState(post), MessageFailed)
			expectEqual(t, "the removed admin has the post", slices.Contains(dishonest.listTexts(id), post.Text), false)
		})
	}
}

// floodForkChannel stores recordCount records without a hint on the fork channel of version.
func (s *simulation) floodForkChannel(version *group.State, recordCount int) {
	mailbox := channel.Mailbox{Key: group.DeriveForkKey(version.Key), Period: channel.FindPeriod(s.network, s.round, true)}
	write := onion.Operation{Address: mailbox.DeriveAddress(), Body: make([]byte, s.network.OnionLayout.RecordBodySize)}
	for range recordCount {
		s.appendRecord(write, make([]byte, s.network.OnionLayout.TrailerSize))
	}
}

// The only admin stays offline after its change.
func TestAnyMemberRenewsARemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Removed", "Reader")
	admin, author, removed, reader := s.members[0], s.members[1], s.members[2], s.members[3]
	testutil.PanicOnError(removeAuthor(id, admin, removed))
	s.runOnly(admin)
	s.runOnly(author)
	expected := []string{"day 16", "day 32"}
	for _, text := range expected {
		s.skipDaysWithExpiry(16)
		author.sendText(id, text)
		s.runOnly(author)
	}
	s.skipTime(24 * time.Hour)
	removed.env.Clock.IndexRound, removed.env.Clock.BroadcastRound = s.round, s.round // Its client ignores the absence.
	removed.sendText(id, "after the removal")
	s.runOnly(removed)
	reader.env.Clock.IndexRound = s.round // The indexes would show the skipped days as interruptions.
	s.runOnly(reader)
	s.expectTexts(reader, id, expected...)
	expectEqual(t, "roster", reader.describeRoster(id), "Admin* Author Reader")
}

// The member has left, and keeps the group's versions only while a lost change can forbid one of its posts.
func TestDepartedAuthorLearnsOfALostRemoval(t *testing.T) {
	for _, hasPost := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
		admin, author, backupRound := s.members[0], s.members[1], s.round
		testutil.PanicOnError(removeAuthor(id, admin, author))
		s.runOnly(admin)
		s.restoreServers(backupRound)
		var post Message
		if hasPost {
			post = author.sendText(id, "after the lost removal")
		}
		testutil.PanicOnError(author.LeaveGroup(id))
		s.runOnly(author)
		hasVersions := func() bool { return len(author.env.DB.ListKeys(schema.TableGroupHistory.BuildKey())) > 0 }
		if expectEqual(t, "the versions are kept", hasVersions(), hasPost); !hasPost {
			continue
		}
		s.restartMember(author)
		s.runOnly(admin)
		s.runOnly(author)
		expectEqual(t, "state of the post", author.getState(post), MessageHeld)
		expectEqual(t, "state of the chat", author.findConversation(id).State, ConversationLeft)
		s.skipTime(31 * 24 * time.Hour)
		s.runOnly(author)
		expectEqual(t, "the versions are kept after 31 days", hasVersions(), false)
	}
}
