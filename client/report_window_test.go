package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func (s *simulation) skipDaysOnline(dayCount int) {
	for ; dayCount > 0; dayCount -= 11 {
		s.skipDaysWithExpiry(min(dayCount, 11))
	}
}

func TestDeletedTextIsReportableUntilItsLastVersionExpires(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		sent := s.sendDelivered(bob, id, "at seven")
		s.skipDaysOnline(33)
		edit := bob.editText(sent, "threat")
		s.runUntilIdle()
		expected := alice.getMessage(sent).ReportableUntil
		bob.deleteForEveryone(sent)
		s.runUntilIdle()
		expectEqual(t, "ReportableUntil", alice.getMessage(sent).ReportableUntil, expected)
		expectEqual(t, "the ID of the first version", testutil.RequireValue(alice.ListMessageVersions(sent.ID))[0].ID, edit.ID)
	})
}

// expectEditAfterDelay checks a text whose edit to "threat" was stored dayCount days before either was shown.
func expectEditAfterDelay(t *testing.T, shown Message, dayCount int) {
	t.Helper()
	if dayCount > 30 {
		expectEqual(t, "the text", shown.Text, "hello")
	} else if shown.Text != "threat" || !shown.IsLate {
		t.Errorf("the text is %q and IsLate is %t, expected the edit with its deadline", shown.Text, shown.IsLate)
	}
}

func TestEditThatPrecedesItsPostIsShownOnlyWhileItIsReportable(t *testing.T) {
	for _, dayCount := range []int{20, 31} {
		s, reader, author, _ := newContactPair(t)
		id := s.createGroup(reader, author)
		post := author.sendText(id, "hello")
		var withheld *schema.SentEnvelope
		testutil.PanicOnError(author.env.DB.Run(func() error {
			entry := author.outbox.ListEntries(author.conversations.Table.ByID[schema.ParseID(id)], schema.RoutePost)[0]
			withheld = schema.NewSentEnvelope(entry)
			author.outbox.RemoveEntries(entry)
			row := author.messages.FindMessage(schema.ParseID(post.ID))
			row.State, row.Round = MessageDelivered, s.round
			author.messages.PutMessage(row)
			return nil
		}))
		author.editText(post, "threat")
		author.sendReaction(post, "🔪")
		s.runUntilIdle()
		s.skipDaysOnline(dayCount)
		testutil.PanicOnError(author.env.DB.Run(func() error { author.outbox.RetransmitEnvelope(*withheld); return nil }))
		s.runUntilIdle()
		expectEditAfterDelay(t, reader.getMessage(post), dayCount)
		expectEqual(t, "the reaction is shown", len(reader.getMessage(post).Reactions) > 0, dayCount <= 30)
	}
}

func TestAcceptanceShowsAnEditOnlyWhileItIsReportable(t *testing.T) {
	for _, dayCount := range []int{20, 31, 33} {
		s, reader, author, id := newContactPair(t)
		testutil.PanicOnError(reader.DeleteConversation(id))
		sent := s.sendDelivered(author, id, "hello")
		author.editText(sent, "threat")
		s.runUntilIdle()
		s.skipDaysOnline(dayCount)
		s.acceptRequests(reader)
		expectEditAfterDelay(t, reader.getMessage(sent), dayCount)
	}
}

func TestOwnReactionKeepsAnothersRevokedReaction(t *testing.T) {
	s, alice, bob, _, poll := newPollGroup(t)
	backupRound := s.round
	threat := bob.sendReaction(poll, "🔪")
	s.runUntilIdle()
	bob.isOffline = true
	s.restoreServers(backupRound)
	testutil.PanicOnError(alice.RemoveGroupMember(poll.ConversationID, bob.GetProfile().Member))
	s.runOnly(alice)
	expectEqual(t, "the number of counted reactions", len(alice.getMessage(poll).Reactions), 0)
	alice.sendReaction(poll, "👍")
	alice.deleteForEveryone(poll)
	s.expectVerifiedReport(alice, threat.ID, bob.GetProfile().Member, "🔪")
}

func TestLateReactionToADisappearingPostStaysReportable(t *testing.T) {
	for _, isDeletedByMember := range []bool{false, true} {
		s, alice, bob, _, id := newTimedGroup(t)
		post := s.sendDelivered(alice, id, "post")
		s.skipTime(50 * time.Second)
		reaction := bob.sendReaction(post, "🔪")
		s.runUntilIdle()
		expectEqual(t, "the number of reactions", len(alice.getMessage(post).Reactions), 1)
		if isDeletedByMember {
			testutil.PanicOnError(alice.DeleteMessage(post.ID))
		}
		s.skipTime(40 * time.Second)
		s.restartMember(alice)
		s.runRounds(2)
		expectError(t, getError(alice.GetMessage(post.ID)), ErrNotFound)
		expectEqual(t, "the reaction is listed", slices.ContainsFunc(testutil.RequireValue(alice.ListNames(id)),
			func(listed Message) bool { return listed.ID == reaction.ID }), !isDeletedByMember)
		if !isDeletedByMember {
			s.expectVerifiedReport(alice, reaction.ID, bob.GetProfile().Member, "🔪")
		}
		s.skipTime(25 * time.Second)
		s.runRounds(2)
		expectError(t, getError(alice.PreviewReport(reaction.ID)), ErrNotFound)
		expectEqual(t, "the number of timers", len(alice.env.DB.ListKeys(schema.TableExpiries.BuildKey())), 0)
	}
}

func TestReactionStaysWhileAnEditExtendsItsTarget(t *testing.T) {
	s, alice, bob, _, id := newTimedGroup(t)
	post := s.sendDelivered(bob, id, "post")
	testutil.PanicOnError(alice.MarkRead(id, ""))
	reaction := bob.sendReaction(post, "🔪")
	s.runUntilIdle()
	s.skipTime(40 * time.Second)
	bob.editText(post, "edit")
	s.runUntilIdle()
	s.skipTime(40 * time.Second)
	s.runRounds(2)
	expectEqual(t, "the number of reactions", len(alice.getMessage(post).Reactions), 1)
	testutil.PanicOnError(alice.MarkRead(id, ""))
	s.skipTime(time.Minute)
	s.runRounds(2)
	expectError(t, getError(alice.PreviewReport(reaction.ID)), ErrNotFound)
}

func TestCollapsedTextIsExpandedOnlyWhileItIsReportable(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.isOffline = true
	alice.setMemberBlocked(bob, true)
	s.runRounds(10)
	bob.env.Clock.Estimator.HasOffset = false // Its texts are not dated.
	first, second := bob.sendText(id, "first"), bob.sendText(id, "second")
	s.runRounds(10)
	alice.setMemberBlocked(bob, false)
	bob.isOffline = false
	s.runUntilIdle()
	s.skipDaysOnline(20)
	expectEqual(t, "IsLate", testutil.RequireValue(alice.ExpandMessage(first.ID)).IsLate, true)
	s.skipDaysOnline(11)
	expectError(t, getError(alice.ExpandMessage(second.ID)), ErrNotAllowed)
}

// Without a renewal the post keeps its own window, which TestLateAdminLeavesTheWholeTimeToReportAnAbsentAuthor finds too short.
func TestPostBeforeALateWelcomeHasItsOwnWindow(t *testing.T) {
	s, post := postBeforeLateWelcome(t, 1)
	admin, author, joiner := s.members[0], s.members[1], s.members[2]
	s.runOnly(admin, joiner)
	shown := joiner.getMessage(post)
	expectEqual(t, "IsLate", shown.IsLate, true)
	expectEqual(t, "the time from the post to its last report", shown.ReportableUntil.Sub(shown.Time), 30*24*time.Hour)
	s.expectVerifiedReport(joiner, post.ID, author.GetProfile().Member, post.Text)
}
