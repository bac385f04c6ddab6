package client

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

func (m *member) getMessage(message Message) Message {
	return testutil.RequireValue(m.GetMessage(message.ID))
}

func (m *member) editText(message Message, text string) Message {
	return testutil.RequireValue(m.EditMessage(message.ID, text))
}

func (m *member) deleteForEveryone(message Message) Message {
	return testutil.RequireValue(m.DeleteForEveryone(message.ID))
}

func (m *member) formatVersions(message Message) string {
	var texts []string
	for _, version := range testutil.RequireValue(m.ListMessageVersions(message.ID)) {
		texts = append(texts, version.Text)
	}
	return strings.Join(texts, ",")
}

func (m *member) countMatches(query string) int {
	return len(testutil.RequireValue(m.SearchMessages("", query, 0)))
}

// sendDelivered returns a text that every online member has read.
func (s *simulation) sendDelivered(author *member, conversationID, text string) Message {
	sent := author.sendText(conversationID, text)
	s.runUntilIdle()
	return sent
}

// runInChatAndGroup calls run for a direct chat, and for a group whose admin is alice.
func runInChatAndGroup(t *testing.T, run func(t *testing.T, s *simulation, alice, bob *member, id string)) {
	for _, name := range []string{"direct", "group"} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, id := newContactPair(t)
			if name == "group" {
				id = s.createGroup(alice, bob)
			}
			run(t, s, alice, bob, id)
		})
	}
}

func TestEditReplacesTheTextAndKeepsEachVersionReportable(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		sent := s.sendDelivered(bob, id, "at six")
		bob.editText(sent, "at seven")
		s.runUntilIdle()
		bob.editText(sent, "never sent")
		edit := bob.editText(sent, "at eight")
		expectEqual(t, "UnsentAction", *bob.getMessage(sent).UnsentAction, UnsentAction{edit.ID, "edit", MessageQueued})
		s.runUntilIdle()
		for _, m := range []*member{alice, bob} {
			s.restartMember(m)
			s.expectTexts(m, id, "at eight")
			expectEqual(t, "versions", m.formatVersions(sent), "at six,at seven,at eight")
			expectEqual(t, "matches", [2]int{m.countMatches("six"), m.countMatches("eight")}, [2]int{0, 1})
			expectEqual(t, "EditID", m.getMessage(sent).EditID, edit.ID)
			expectEqual(t, "UnsentAction", m.getMessage(sent).UnsentAction, nil)
		}
		expectEqual(t, "unread count", alice.findConversation(id).UnreadCount, 1)
		expectEqual(t, "last event", alice.events[slices.IndexFunc(alice.events, func(event Event) bool {
			return event.Message != nil && event.Message.Text == "at eight"
		})].Kind, EventMessageChanged)
		expectError(t, getError(alice.EditMessage(sent.ID, "forged")), ErrNotAllowed)
		expectError(t, getError(bob.EditMessage(sent.ID, "")), ErrInvalidArgument)
		expectError(t, getError(bob.EditMessage(bob.sendText(id, "queued").ID, "early")), ErrNotAllowed)
	})
}

func TestReportOfAnEditHoldsNoOtherMessage(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		sent := s.sendDelivered(bob, id, "first version")
		edit := bob.editText(sent, "second version")
		s.runUntilIdle()
		report, targetID, conversationID := testutil.RequireValue(alice.ExportReport(edit.ID)), schema.ParseID(sent.ID), schema.ParseID(id)
		for _, secret := range [][]byte{[]byte("first"), targetID[:], conversationID[:], alice.getMessage(sent).Tag} {
			expectEqual(t, fmt.Sprintf("the report holds %q", secret), bytes.Contains(report, secret), false)
		}
	})
}

func TestDeletedTextIsHiddenAndReportableUntilItsWindowEnds(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		sent := s.sendDelivered(bob, id, "secret threat")
		s.skipDaysWithExpiry(10)
		bob.editText(sent, "secret apology")
		s.runUntilIdle()
		deletion := bob.deleteForEveryone(sent)
		s.runUntilIdle()
		for _, m := range []*member{alice, bob} {
			s.expectTexts(m, id, "")
			expectEqual(t, "IsDeleted", m.getMessage(sent).IsDeleted, true)
			expectEqual(t, "matches", m.countMatches("secret"), 0)
		}
		expectEqual(t, "unread count", alice.findConversation(id).UnreadCount, 0)
		expectEqual(t, "the author's versions", bob.formatVersions(sent), "")
		expectError(t, getError(bob.EditMessage(sent.ID, "again")), ErrNotAllowed)
		expectError(t, getError(alice.ExportReport(deletion.ID)), ErrNotAllowed)
		s.skipDaysWithExpiry(20)
		expectEqual(t, "versions after 30 days", alice.formatVersions(sent), "secret threat,secret apology")
		s.skipDaysWithExpiry(10)
		expectEqual(t, "versions after 40 days", alice.formatVersions(sent), "secret apology")
		s.skipDaysWithExpiry(5)
		for _, m := range []*member{alice, bob} {
			s.expectTexts(m, id)
			expectEqual(t, "tables with a text", string(m.listTablesWith("secret")), "")
		}
	})
}

func TestOnlyAnAdminRemovesAnothersPost(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	carol := s.addMember("Carol")
	id := s.createGroup(alice, bob, carol)
	post, text := s.sendDelivered(bob, id, "Dan lives in 4B"), s.sendDelivered(bob, contactID, "direct")
	expectError(t, getError(carol.DeleteForEveryone(post.ID)), ErrNotAllowed)
	expectError(t, getError(alice.DeleteForEveryone(text.ID)), ErrNotAllowed)
	forgeAction := func(forger *member, target Message, content franking.Content) {
		testutil.PanicOnError(forger.updateConversation(target.ConversationID, func(conversation *schema.Conversation) error {
			action := schema.Message{Content: content, Target: update.Reference{Author: bob.env.Profile.MemberKey, ID: schema.ParseID(target.ID)}}
			forger.composer.SendPayload(conversation, action.BuildPayload())
			return nil
		}))
	}
	for _, content := range []franking.Content{{Kind: franking.KindDeletion}, {Kind: franking.KindEdit, Text: "forged"}} {
		forgeAction(carol, post, content)
		forgeAction(alice, text, content)
	}
	forgeAction(alice, post, franking.Content{Kind: franking.KindEdit, Text: "forged"})
	forgeAction(bob, Message{ID: post.ID, ConversationID: contactID}, franking.Content{Kind: franking.KindDeletion})
	s.runUntilIdle()
	s.expectTexts(bob, contactID, "direct")
	for _, m := range s.members {
		s.expectTexts(m, id, "Dan lives in 4B")
	}
	carol.setMemberBlocked(alice, true)
	alice.deleteForEveryone(post)
	s.runUntilIdle()
	for _, m := range s.members {
		s.expectTexts(m, id, "")
		expectEqual(t, "RemovedBy", m.getMessage(post).RemovedBy.Member, alice.GetProfile().Member)
	}
}

func TestRemovalByADemotedAdminFailsForEveryone(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	admin := s.addAdmin(id, alice, "Carol")
	post := s.sendDelivered(bob, id, "post")
	admin.isOffline = true
	removal := admin.deleteForEveryone(post)
	testutil.PanicOnError(alice.SetGroupAdmin(id, admin.GetProfile().Member, false))
	s.runUntilIdle()
	s.reconnectMember(admin)
	s.runUntilIdle()
	for _, m := range s.members {
		s.expectTexts(m, id, "post")
	}
	expectEqual(t, "UnsentAction", *admin.getMessage(post).UnsentAction, UnsentAction{removal.ID, "deletion", MessageFailed})
	expectEqual(t, "FailedCount", admin.findConversation(id).FailedCount, 1)
	testutil.PanicOnError(admin.DeleteMessage(removal.ID))
	expectEqual(t, "UnsentAction after its deletion", admin.getMessage(post).UnsentAction, nil)
	expectEqual(t, "FailedCount after its deletion", admin.findConversation(id).FailedCount, 0)
}

func TestFailedEditHasNoEffectUntilItsRetry(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		sent := s.sendDelivered(bob, id, "first")
		s.injectFault(bob, faultTrailersCorrupted)
		edit := bob.editText(sent, "second")
		s.runUntil(func() bool { return bob.getState(edit) == MessageFailed })
		s.chooseFault = nil
		s.runUntilIdle()
		s.expectTexts(bob, id, "first")
		testutil.RequireValue(bob.RetryMessage(edit.ID))
		s.runUntilIdle()
		s.expectTexts(alice, id, "second")
		expectEqual(t, "versions", bob.formatVersions(sent), "first,second")
		expectEqual(t, "FailedCount", bob.findConversation(id).FailedCount, 0)
	})
}

func TestBacklogNeverShowsADeletedOrReplacedText(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		alice.isOffline = true
		s.sendBacklog(bob, id, 30)
		deleted, edited := s.sendDelivered(bob, id, "wrong address"), s.sendDelivered(bob, id, "wrong time")
		s.sendBacklog(bob, id, 12)
		bob.deleteForEveryone(deleted)
		bob.editText(edited, "at eight")
		s.runUntilIdle()
		s.returnOnLowData(alice, time.Minute, 1)
		s.runUntilIdle()
		for _, event := range alice.events {
			expectEqual(t, "an event has a wrong text", event.Message != nil && strings.Contains(event.Message.Text, "wrong"), false)
		}
		s.expectTexts(alice, id, bob.listTexts(id)...)
		expectEqual(t, "unread count", alice.findConversation(id).UnreadCount, 43)
	})
}

func TestLocalDeletionErasesEditsAndRefusesLaterOnes(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		sent := s.sendDelivered(bob, id, "secret 1")
		bob.editText(sent, "secret 2")
		s.runUntilIdle()
		testutil.PanicOnError(alice.DeleteMessage(sent.ID))
		bob.editText(sent, "secret 3")
		testutil.PanicOnError(bob.DeleteMessage(sent.ID))
		s.runUntilIdle()
		for _, m := range s.members {
			expectEqual(t, "tables with a text", string(m.listTablesWith("secret")), "")
		}
	})
}

func TestEditRestartsTheTimerAndDisappearsWithItsText(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	sent := s.sendDelivered(bob, id, "secret")
	testutil.PanicOnError(alice.MarkRead(id, ""))
	s.skipTime(45 * time.Second)
	bob.editText(sent, "secret threat")
	s.runUntilIdle()
	remainingTime := alice.getMessage(sent).ExpiresAt.Sub(s.network.CloseTime(s.round))
	expectEqual(t, "whether the timer has restarted", remainingTime > 45*time.Second, true)
	s.skipTime(45 * time.Second)
	s.runRounds(1)
	s.expectTexts(alice, id, "secret threat")
	testutil.PanicOnError(alice.MarkRead(id, ""))
	s.skipTime(time.Minute)
	s.runRounds(2)
	for _, m := range s.members {
		expectEqual(t, "tables with a text", string(m.listTablesWith("secret")), "")
	}
}

func TestBlockDiscardsAnEditAndDefersAnEarlierOne(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	sent := s.sendDelivered(bob, id, "first")
	alice.isOffline = true
	bob.editText(sent, "before the block")
	s.runRounds(10)
	alice.setMemberBlocked(bob, true)
	s.reconnectMember(alice)
	s.runRounds(10)
	bob.editText(sent, "during the block")
	s.runRounds(10)
	s.expectTexts(alice, id, "first")
	alice.setMemberBlocked(bob, false)
	s.runUntilIdle()
	s.expectTexts(alice, id, "before the block")
}

func TestActionsSurviveARestoreOfEitherProfileOrOfTheServers(t *testing.T) {
	for _, loss := range []string{"author", "recipient", "servers"} {
		t.Run(loss, func(t *testing.T) {
			runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
				early := s.sendDelivered(bob, id, "early")
				lost := map[string]*member{"author": bob, "recipient": alice, "servers": alice}[loss]
				backup, backupRound := lost.takeBackup(), s.round
				alice.isOffline = loss == "servers"
				late := s.sendDelivered(bob, id, "late")
				bob.editText(early, "edited")
				bob.deleteForEveryone(late)
				s.runUntilIdle()
				if loss == "servers" {
					s.restoreServers(backupRound)
					s.reconnectMember(alice)
				} else {
					lost = s.replaceProfile(lost, backup)
				}
				s.runRounds(20)
				s.runUntilIdle()
				s.expectTexts(lost, id, "edited", "")
			})
		})
	}
}

func TestPinnedCopyFollowsEditsAndDeletions(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id, carol := s.createGroup(alice, bob), s.addMember("Carol")
	post := s.sendDelivered(bob, id, "at six")
	testutil.PanicOnError(alice.PinMessage(post.ID))
	s.joinGroup(id, alice, carol)
	bob.editText(post, "at seven")
	s.runRounds(4)
	s.runUntilIdle()
	for _, m := range s.members {
		expectEqual(t, "pinned text", testutil.RequireValue(m.GetGroupPins(id)).Posts[0].Message.Text, "at seven")
	}
	alice.isOffline = true
	bob.deleteForEveryone(post)
	s.runUntilIdle()
	for range 3 {
		s.expectPins(id, "(unavailable)", bob, carol)
		s.skipDaysWithExpiry(20)
	}
}

func TestAdminsUnpinADeletedPostWithOneChange(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	s.addAdmin(id, alice, "Carol")
	s.addAdmin(id, alice, "Dan")
	post := s.pinNewPost(id, alice, bob, "at six")
	version := bob.getGroup(id).State.Version
	bob.deleteForEveryone(post)
	s.runRounds(10)
	s.runUntilIdle()
	s.expectPins(id, "", s.members...)
	expectEqual(t, "the number of changes", bob.getGroup(id).State.Version-version, 1)
}
