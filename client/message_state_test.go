package client

import (
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

// storeUnacknowledged stores a text whose acknowledgement sender never gets, and leaves sender offline.
func (s *simulation) storeUnacknowledged(sender *member, conversationID string) Message {
	message := sender.sendText(conversationID, "unacknowledged")
	s.chooseFault = func(*member) fault { return faultRepliesLost }
	s.runRound()
	s.chooseFault, sender.isOffline = nil, true
	s.runUntilIdle()
	return message
}

func TestShownTextWithRenewedHeadIsNotCancelled(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, strings.Repeat("x", 8000))
	s.runRounds(8)
	s.skipTime(25 * time.Hour)
	alice.slotCount, bob.slotCount = 1, 16
	s.runUntil(func() bool { return alice.outbox.Entries[0].HasStaleTransmissions })
	s.markHeadAttempted(alice, alice.outbox.Entries[0]) // An earlier release renews the head first.
	s.runUntil(func() bool { return len(bob.listTexts(id)) == 1 })
	expectEqual(t, "state", testutil.RequireValue(alice.CancelMessage(message.ID)).State, MessageHeld)
	testutil.RequireValue(alice.RetryMessage(message.ID))
	s.runUntilIdle()
	expectEqual(t, "state after a retry", alice.getState(message), MessageDelivered)
	s.expectTexts(bob, id, message.Text)
}

func TestRetriedHeldTextIsNotCancelled(t *testing.T) {
	s, alice, _, id := newContactPair(t)
	alice.takeBackup()
	message := alice.sendText(id, "text")
	items := alice.takeBackup()
	s.runUntilIdle()
	alice.isOffline = true
	restored := s.restoreItems(items)
	testutil.RequireValue(restored.RetryMessage(message.ID))
	expectEqual(t, "state", testutil.RequireValue(restored.CancelMessage(message.ID)).State, MessageHeld)
	s.runUntilIdle()
	expectEqual(t, "state after the history answer", restored.getState(message), MessageDelivered)
}

func TestExpiredAttemptIsShownOnce(t *testing.T) {
	for _, variant := range []string{"deleted post", "deleted direct text", "never stored", "cancelled"} {
		t.Run(variant, func(t *testing.T) {
			s, alice, bob, id := newContactPair(t)
			if variant == "deleted post" {
				id = s.createGroup(bob, alice)
			}
			var message Message
			var expectedTexts []string
			if variant == "never stored" {
				message = alice.sendText(id, "text")
				s.chooseFault = func(*member) fault { return faultRefused }
				s.runRound()
				s.chooseFault, alice.isOffline, expectedTexts = nil, true, []string{message.Text}
			} else {
				message = s.storeUnacknowledged(alice, id)
				testutil.PanicOnError(bob.DeleteMessage(message.ID))
			}
			s.skipDaysWithExpiry(17)
			s.skipDaysWithExpiry(17)
			expectedState := MessageDelivered
			if variant == "cancelled" {
				testutil.RequireValue(alice.CancelMessage(message.ID))
				expectedState = MessageHeld
			}
			alice.isOffline = false
			s.runUntilIdle()
			s.runRounds(100) // An undecryptable copy would cause a resend request.
			s.expectTexts(bob, id, expectedTexts...)
			expectEqual(t, "state", alice.getState(message), expectedState)
		})
	}
}

func TestShownTextStaysDeliveredWhenTheContactAddsAgain(t *testing.T) {
	s, owner, requester, id := newContactPair(t)
	message := requester.sendText(id, "text")
	s.runUntilIdle()
	s.skipTime(31 * 24 * time.Hour)
	s.runRound()
	testutil.PanicOnError(owner.updateContact(id, func(conversation *schema.Conversation) error {
		owner.eraser.DeleteConversation(conversation)
		return nil
	}))
	s.connectContacts(requester, owner)
	expectEqual(t, "state", requester.getState(message), MessageDelivered)
}

func TestTextFailsIfItExpiresBeforeAnOfflineAcceptance(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	message := requester.sendText(testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID, "text")
	s.runUntilIdle()
	s.skipTime(31 * 24 * time.Hour)
	testutil.RequireValue(owner.AcceptRequest(testutil.RequireValue(owner.ListRequests())[0].ID, ""))
	s.runUntilIdle()
	s.expectTexts(owner, message.ConversationID)
	expectEqual(t, "state", requester.getState(message), MessageFailed)
}

func TestSlowClockDoesNotShortenABlock(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	alice.env.Clock.GetLocalTime = func() time.Time { return s.network.CloseTime(s.round).Add(-time.Minute) }
	alice.isOffline = true
	s.skipTime(time.Hour)
	for _, text := range []string{"before", "during", "after"} {
		alice.setMemberBlocked(bob, text == "during")
		s.runRounds(4)
		bob.sendText(id, text)
		s.runRounds(4)
	}
	alice.isOffline = false
	s.runUntilIdle()
	s.expectTexts(alice, id, "before", "after")
}

func TestRenameDuringASuspensionReachesContacts(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(sessionHandler{alice.Client}.HandleStatus(session.Status{State: session.StateSuspended}))
	testutil.PanicOnError(alice.SetDisplayName("Steward"))
	s.reconnectMember(alice)
	s.runUntilIdle()
	expectEqual(t, "DisplayName", bob.findConversation(id).DisplayName, "Steward")
}

func TestDeletingARequestsNewestTextKeepsTheEarlierOnes(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(alice.DeleteConversation(id))
	first, second := bob.sendText(id, "first"), bob.sendText(id, "second")
	s.runUntilIdle()
	testutil.PanicOnError(alice.DeleteMessage(second.ID))
	expectEqual(t, "request", s.getOnlyRequest(alice).ID, first.ID)
	testutil.PanicOnError(alice.DeleteMessage(first.ID))
	expectEqual(t, "request count", alice.requests.Count, 0)
}

func TestOffersCountAgainstTheRequestQuota(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Recipient", "Sender")
	recipient, sender := s.members[0], s.members[1]
	for range requests.MaxRequestsPerMember + 2 {
		testutil.RequireValue(sender.RequestGroupContact(id, recipient.GetProfile().Member, "note"))
	}
	s.runUntilIdle()
	expectEqual(t, "stored request count", len(testutil.RequireValue(recipient.ListNames(s.getOnlyRequest(recipient).ConversationID))),
		requests.MaxRequestsPerMember)
}

func TestDeletedPostLeavesNoFragment(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Author", "Reader")
	post := s.members[0].sendText(id, strings.Repeat("secret ", 400))
	s.runUntilIdle()
	for _, m := range s.members {
		testutil.PanicOnError(m.DeleteMessage(post.ID))
		m.env.DB.View(func() { expectEqual(t, "fragment count", len(m.env.DB.ListKeys(schema.TableFragments.BuildKey())), 0) })
	}
}

func TestShownTextIsNotCancelledAfterARollback(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backupRound := s.round
	message := s.storeUnacknowledged(alice, id)
	s.expectTexts(bob, id, message.Text)
	s.rollBackServers(backupRound)
	s.skipTime(5 * time.Minute)
	testutil.RequireValue(alice.CancelMessage(message.ID))
	s.runRound()
	s.reconnectMember(alice)
	s.runUntilIdle()
	expectEqual(t, "state", alice.getState(message), MessageHeld)
}

func TestTextOfAnAbortedRoundIsCancelled(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message, handler := alice.sendText(id, "text"), sessionHandler{alice.Client}
	s.round++
	testutil.RequireValue(handler.FillSlots(s.buildSlotOffer(alice, s.round)))
	s.deliverIndexes(alice)
	testutil.PanicOnError(handler.HandleOutcome(session.Outcome{Round: s.round, Kind: session.OutcomeAborted}))
	testutil.RequireValue(alice.CancelMessage(message.ID))
	s.runUntilIdle()
	expectEqual(t, "state", alice.getState(message), MessageCancelled)
	s.expectTexts(bob, id)
}

func TestTextQueuedDuringABlockIsNotShown(t *testing.T) {
	for _, isGroup := range []bool{false, true} {
		s, alice, bob, id := newContactPair(t)
		if isGroup {
			id = s.createGroup(alice, bob)
		}
		alice.setMemberBlocked(bob, true)
		bob.isOffline = true
		s.runRounds(10)
		bob.sendText(id, "during the block")
		s.runRounds(10)
		alice.setMemberBlocked(bob, false)
		bob.sendText(id, "after the block")
		s.runRounds(10)
		bob.isOffline = false
		s.runUntilIdle()
		s.expectTexts(alice, id, "after the block")
	}
}

func TestTextFromABlockIsNotShownAfterARollback(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backupRound := s.round
	alice.setMemberBlocked(bob, true)
	s.runRounds(4)
	s.exchangeTexts(id, "during ", 1, bob)
	s.runRounds(4)
	alice.setMemberBlocked(bob, false)
	s.runUntilIdle()
	s.rollBackServers(backupRound)
	s.skipTime(time.Minute)
	s.runRounds(20)
	expectEqual(t, "Bob's notices", bob.formatNotices(), "rollback")
	s.expectTexts(alice, id)
}

func TestSendersSlowClockHidesNoTextAfterABlock(t *testing.T) {
	for _, isLagKnown := range []bool{true, false} {
		s, alice, bob, id := newContactPair(t)
		alice.setMemberBlocked(bob, true)
		s.skipTime(2 * time.Hour)
		s.runRounds(4)
		bob.env.Clock.GetLocalTime = func() time.Time { return s.network.CloseTime(s.round).Add(-time.Hour) }
		if isLagKnown {
			s.runRounds(4)
			bob.isOffline = true
			s.skipTime(90 * time.Minute)
		}
		alice.setMemberBlocked(bob, false)
		bob.sendText(id, "after the block")
		bob.isOffline = false
		s.runUntilIdle()
		s.expectTexts(alice, id, "after the block")
	}
}

func TestFastClockDoesNotOutrankARestoredProfile(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	bob.env.Clock.GetLocalTime = func() time.Time { return s.network.CloseTime(s.round).Add(time.Hour) }
	s.runRounds(4)
	testutil.PanicOnError(bob.SetTimer(id, time.Minute))
	bob = s.replaceProfile(bob, backup)
	testutil.PanicOnError(bob.SetTimer(id, 0))
	s.runUntilIdle()
	expectEqual(t, "PeerTimerSeconds", alice.findConversation(id).PeerTimerSeconds, 0)
}

func TestSlowClockDoesNotReorderARestoredProfilesPosts(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	backup := bob.takeBackup()
	s.skipTime(2 * time.Hour)
	texts := s.exchangeTexts(id, "before the restore ", 1, bob)
	bob.isOffline = true
	bob = s.restoreItems(backup)
	bob.env.Clock.GetLocalTime = func() time.Time { return s.network.CloseTime(s.round).Add(-time.Hour) }
	s.runUntilIdle()
	s.expectTexts(alice, id, append(texts, s.exchangeTexts(id, "correction ", 1, bob)...)...)
}

func TestTextOfAnOutageIsCancelledIfItsSenderStayedOnline(t *testing.T) {
	for expected, isReconnected := range map[MessageState]bool{MessageCancelled: false, MessageHeld: true} {
		s, alice, _, id := newContactPair(t)
		s.reconnectMember(alice)
		message, handler := alice.sendText(id, "text"), sessionHandler{alice.Client}
		s.round++
		testutil.RequireValue(handler.FillSlots(s.buildSlotOffer(alice, s.round)))
		testutil.PanicOnError(handler.HandleOutcome(session.Outcome{Round: s.round, Kind: session.OutcomeUnknown}))
		testutil.RequireValue(alice.CancelMessage(message.ID))
		if s.skipTime(time.Minute); isReconnected {
			s.reconnectMember(alice)
		}
		s.runUntilIdle()
		expectEqual(t, "state", alice.getState(message), expected)
	}
}

func TestAbortThatRestoredServersReportDoesNotFailAShownText(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backupRound, message := s.round, alice.sendText(id, "shown")
	s.injectFault(alice, faultRepliesDelayed)
	s.runRound()
	attemptRound, handler := s.round, sessionHandler{alice.Client}
	s.chooseFault, alice.delayedOutcome, alice.isOffline = nil, nil, true
	s.runUntil(func() bool { return len(bob.listTexts(id)) == 1 })
	s.rollBackServers(backupRound)
	s.runRounds(4)
	testutil.PanicOnError(handler.HandleStatus(session.Status{State: session.StateSuspended}))
	testutil.PanicOnError(handler.HandleStatus(session.Status{State: session.StateOnline, SyncRound: s.round}))
	s.deliverIndexes(alice)
	testutil.PanicOnError(handler.HandleOutcome(session.Outcome{Round: attemptRound, Kind: session.OutcomeAborted}))
	alice.isOffline = false
	s.runUntil(func() bool { return alice.getState(message).IsFinal() })
	expectEqual(t, "state", alice.getState(message), MessageHeld)
}
