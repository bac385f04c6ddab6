package client

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/internal/testutil"
)

// runWithEachTimedChat runs test with a direct chat and with a group. Each has a timer of a minute.
func runWithEachTimedChat(t *testing.T, test func(t *testing.T, s *simulation, author, reader *member, id string)) {
	t.Run("direct", func(t *testing.T) {
		s, alice, bob, id := newContactPair(t)
		s.agreeOnTimer(id, time.Minute, alice, bob)
		test(t, s, alice, bob, id)
	})
	t.Run("group", func(t *testing.T) {
		s, alice, bob, _, id := newTimedGroup(t)
		test(t, s, alice, bob, id)
	})
}

func (m *member) listHistory(conversationID string) []Message {
	return testutil.RequireValue(m.ListMessages(conversationID, Page{}))
}

// startCatchUp returns the texts of a backlog, and the newest ones that reader shows ahead of the others.
func (s *simulation) startCatchUp(author, reader *member, conversationID string) (texts []string, shown []Message) {
	reader.isOffline = true
	for index := range 60 {
		texts = append(texts, author.sendText(conversationID, fmt.Sprint("backlog ", index)).Text)
	}
	s.runUntilIdle()
	s.skipTime(20 * time.Second)
	reader.isOffline, reader.slotCount = false, 1
	s.runUntil(func() bool { return len(reader.listTexts(conversationID)) >= 6 })
	if shown = reader.listHistory(conversationID); shown[0].Text == texts[0] {
		s.t.Fatalf("the catch-up has shown %d texts from the oldest on, expected only the newest", len(shown))
	}
	return texts, shown
}

func omitShownTexts(texts []string, shown []Message) []string {
	return slices.DeleteFunc(slices.Clone(texts), func(text string) bool {
		return slices.ContainsFunc(shown, func(message Message) bool { return message.Text == text })
	})
}

func TestTimersStartOnlyForShownTexts(t *testing.T) {
	for name, markRead := range map[string]func(*member, string, []Message) error{
		"MarkShownRead": func(m *member, id string, shown []Message) error { return m.MarkShownRead(id, shown) },
		"MarkRead":      func(m *member, id string, shown []Message) error { return m.MarkRead(id, shown[len(shown)-1].ID) },
		"MarkVisibleRead": func(m *member, id string, shown []Message) error {
			return m.MarkVisibleRead(id, shown[0].ID, shown[len(shown)-1].ID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachTimedChat(t, func(t *testing.T, s *simulation, author, reader *member, id string) {
				texts, shown := s.startCatchUp(author, reader, id)
				s.runUntilIdle()
				testutil.PanicOnError(markRead(reader, id, shown))
				testutil.PanicOnError(reader.MarkEarlierRead(id, shown[len(shown)-1].ID))
				s.skipTime(time.Hour)
				s.expectTexts(reader, id, omitShownTexts(texts, shown)...)
				testutil.PanicOnError(markRead(reader, id, reader.listHistory(id)))
				s.skipTime(time.Hour)
				s.expectTexts(reader, id)
			})
		})
	}
}

func TestTextThatWasEditedAfterItWasShownStaysUnread(t *testing.T) {
	runWithEachTimedChat(t, func(t *testing.T, s *simulation, author, reader *member, id string) {
		sent := s.sendDelivered(author, id, "at 7")
		s.runUntilIdle()
		shown := reader.listHistory(id)
		author.editText(sent, "at 8")
		s.runUntilIdle()
		testutil.PanicOnError(reader.MarkShownRead(id, shown))
		expectEqual(t, "UnreadCount after the first version", reader.findConversation(id).UnreadCount, 1)
		shown = reader.listHistory(id)
		testutil.PanicOnError(reader.MarkShownRead(id, slices.Concat(shown, shown, []Message{{ID: "unknown"}})))
		expectEqual(t, "UnreadCount after the edit", reader.findConversation(id).UnreadCount, 0)
	})
}

func TestRestoreShowsExactlyTheUnreadPartOfABacklog(t *testing.T) {
	for _, isBacklogInBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("in the backup=", isBacklogInBackup), func(t *testing.T) {
			runWithEachTimedChat(t, func(t *testing.T, s *simulation, author, reader *member, id string) {
				backup := reader.takeBackup()
				texts, shown := s.startCatchUp(author, reader, id)
				if isBacklogInBackup {
					s.runUntilIdle()
					backup = reader.takeBackup()
				}
				testutil.PanicOnError(reader.MarkRead(id, shown[len(shown)-1].ID))
				s.runUntilIdle()
				s.skipTime(time.Hour)
				s.expectTexts(s.replaceProfile(reader, backup), id, omitShownTexts(texts, shown)...)
			})
		})
	}
}

func TestRestoreShowsAnUnreadPostThatWasCompletedAfterAReadOne(t *testing.T) {
	s, alice, bob, carol, id := newTimedGroup(t)
	backup := bob.takeBackup()
	s.runUntilIdle()
	carol.slotCount = 1
	long := carol.sendText(id, hex.EncodeToString(generateBytes(1, 3000)))
	s.runRounds(4)
	carol.isOffline = true
	s.sendDelivered(alice, id, "short")
	s.runUntilIdle()
	testutil.PanicOnError(bob.MarkRead(id, ""))
	s.runOnly(alice, bob)
	s.runOnly(alice, carol)
	s.skipTime(time.Hour)
	s.expectTexts(s.replaceProfile(bob, backup), id, long.Text)
}

func TestBackupOfAnyAgeReturnsOnlyTheUnreadTexts(t *testing.T) {
	for _, readIndexes := range [][]int{{0, 1, 2}, {0}, {2}, {2, 0}, {1}} {
		t.Run(fmt.Sprint(readIndexes), func(t *testing.T) {
			runWithEachTimedChat(t, func(t *testing.T, s *simulation, author, reader *member, id string) {
				texts := s.exchangeTexts(id, "text ", 3, author)
				backup, history, shown := reader.takeBackup(), reader.listHistory(id), []Message{}
				for _, index := range readIndexes {
					shown = append(shown, history[index])
					testutil.PanicOnError(reader.MarkShownRead(id, history[index:index+1]))
					s.runUntilIdle()
					s.restartMember(reader)
				}
				for range 7 {
					s.skipDaysWithExpiry(11)
					s.runRounds(20)
				}
				if count := len(reader.env.Account.ListKind(account.KindReadTexts)); len(readIndexes) == len(texts) {
					expectEqual(t, "the number of registers", count, 1)
				}
				restored := s.replaceProfile(reader, backup)
				expectEqual(t, "texts", fmt.Sprint(restored.listTexts(id)), fmt.Sprint(omitShownTexts(texts, shown)))
			})
		})
	}
}

func TestOldBackupKeepsATextThatArrivedAfterALaterOneWasRead(t *testing.T) {
	runWithEachTimedChat(t, func(t *testing.T, s *simulation, author, reader *member, id string) {
		texts, shown := s.startCatchUp(author, reader, id)
		testutil.PanicOnError(reader.MarkShownRead(id, shown))
		s.runUntilIdle()
		backup := reader.takeBackup()
		for range 3 {
			s.skipDaysWithExpiry(11)
			s.runRounds(20)
		}
		expectEqual(t, "texts", fmt.Sprint(s.replaceProfile(reader, backup).listTexts(id)), fmt.Sprint(omitShownTexts(texts, shown)))
	})
}

func TestTimerWaitsForARequestedFile(t *testing.T) {
	runWithEachTimedChat(t, func(t *testing.T, s *simulation, author, reader *member, id string) {
		s.enableChunkStore()
		reader.isOffline = true
		var photos []Message
		for range 3 {
			photos = append(photos, author.sendFile(id, generatePhoto(byte(len(photos))), ""))
		}
		s.runUntilIdle()
		reader.isOffline = false
		s.runUntil(func() bool { return len(reader.listTexts(id)) == len(photos) })
		testutil.PanicOnError(reader.MarkRead(id, ""))
		s.skipTime(time.Hour)
		s.restartMember(reader)
		expectEqual(t, "the number of messages whose photos wait", len(reader.listTexts(id)), len(photos))
		completeIDs := map[string]bool{}
		s.runUntil(func() bool {
			for _, message := range reader.listHistory(id) {
				if message.Attachment.State == AttachmentComplete {
					completeIDs[message.ID] = true
				}
			}
			return len(reader.listTexts(id)) == 0
		})
		expectEqual(t, "the number of complete photos", len(completeIDs), len(photos))
	})
}

func TestTimerWaitsForAFileOnlyUpToItsBound(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	alice.sendFile(id, generatePhoto(1), "caption")
	s.runUntil(func() bool { return len(bob.listTexts(id)) == 1 })
	testutil.PanicOnError(bob.MarkRead(id, ""))
	for range 4 {
		s.skipTime(messages.MaxTimerWait / 4)
		expectEqual(t, "the number of messages within the bound", len(bob.listTexts(id)), 1)
	}
	s.skipTime(2 * time.Minute)
	s.expectTexts(bob, id)
}

func TestUndoneDeletionStartsNoTimerOfAnUnreadPost(t *testing.T) {
	s, alice, bob, _, id := newTimedGroup(t)
	post := s.sendDelivered(bob, id, "never shown")
	s.runUntilIdle()
	testutil.RequireValue(alice.CancelMessage(testutil.RequireValue(alice.DeleteForEveryone(post.ID)).ID))
	s.runUntilIdle()
	s.skipTime(time.Hour)
	s.expectTexts(alice, id, post.Text)
	expectEqual(t, "UnreadCount", alice.findConversation(id).UnreadCount, 1)
}

func TestOldBackupReturnsNoTextThatWasReadInManyRunsAfterAnUnreadOne(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	texts := s.sendBacklog(alice, id, 200)
	s.runUntilIdle()
	backup := bob.takeBackup()
	for _, message := range bob.listHistory(id)[1:] {
		testutil.PanicOnError(bob.MarkShownRead(id, []Message{message}))
		s.restartMember(bob)
	}
	for range 4 {
		s.runRounds(40)
		s.runUntilIdle()
		s.skipDaysWithExpiry(11)
	}
	expectEqual(t, "texts", fmt.Sprint(s.replaceProfile(bob, backup).listTexts(id)), fmt.Sprint(texts[:1]))
}

func TestTimerWaitsForAnUnreadEdit(t *testing.T) {
	runWithEachTimedChat(t, func(t *testing.T, s *simulation, author, reader *member, id string) {
		edited, last := s.sendDelivered(author, id, "at 7"), s.sendDelivered(author, id, "last")
		s.runUntilIdle()
		testutil.PanicOnError(reader.SetMuted(id, true))
		testutil.PanicOnError(reader.MarkRead(id, ""))
		author.editText(edited, "at 8")
		s.runUntilIdle()
		testutil.PanicOnError(reader.MarkEarlierRead(id, last.ID))
		s.skipTime(time.Hour)
		s.expectTexts(reader, id, "at 8")
		testutil.PanicOnError(reader.MarkShownRead(id, reader.listHistory(id)))
		s.skipTime(2 * time.Minute)
		s.expectTexts(reader, id)
	})
}
