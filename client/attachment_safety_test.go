package client

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

// countFileKeys counts what the profile stores of any file.
func (m *member) countFileKeys() (count int) {
	for _, table := range []schema.Table{schema.TableActiveFiles, schema.TableIdleFiles, schema.TableRenditions, schema.TableFilePages} {
		count += len(m.env.DB.ListKeys(table.BuildKey()))
	}
	if count == 0 { // Files share the sums of their charges, which must go with the last one.
		return len(m.env.DB.ListKeys(schema.TableFileCharges.BuildKey()))
	}
	return count
}

// sendUncheckedFile sends what a dishonest client chooses: data as a file of mediaType, in a message that change has altered.
func (m *member) sendUncheckedFile(conversationID string, mediaType franking.MediaType, data []byte, change func(*schema.Message)) Message {
	attachment := franking.Attachment{Name: "../\u202efdp.exe", File: franking.DescribeRendition(mediaType, data)}
	plaintexts := schema.Plaintexts{schema.RenditionFile: data}
	if attachment.IsPhoto() {
		attachment.Preview, attachment.Width, attachment.Height, plaintexts[schema.RenditionPreview] = attachment.File, 1, 1, data
	}
	return testutil.RequireValue(m.evaluateMessage(func() (*schema.Message, error) {
		message := &schema.Message{
			ID: schema.GenerateID(), ConversationID: schema.ParseID(conversationID), Author: m.env.Profile.MemberKey, State: MessageFailed,
			Content: franking.Content{Kind: franking.KindText, Attachment: attachment},
		}
		m.files.CreateUpload(message, plaintexts)
		change(message)
		conversation := m.conversations.Table.ByID[message.ConversationID]
		m.messages.InsertText(conversation, message)
		defer func(state ConversationState) { conversation.State = state }(conversation.State)
		conversation.State = ConversationActive
		return m.sender.RetryMessage(message.ID.String())
	}))
}

func TestDishonestFileIsNeverReturnedAndStaysReportable(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	photo, keep := generatePhoto(1).Preview, func(*schema.Message) {}
	hugePhoto := slices.Clone(photo)
	copy(hugePhoto[bytes.Index(hugePhoto, []byte{0xff, 0xc0})+5:], "\xff\xff\xff\xff")
	for name, sent := range map[string]Message{
		"swapped":   alice.sendUncheckedFile(id, franking.MediaOther, photo, func(m *schema.Message) { m.Content.Attachment.File.Digest[0]++ }),
		"truncated": alice.sendUncheckedFile(id, franking.MediaOther, photo, func(m *schema.Message) { m.Content.Attachment.File.Size-- }),
		"locator":   alice.sendUncheckedFile(id, franking.MediaJPEG, photo, func(m *schema.Message) { m.Locators = m.Locators[:47] }),
		"markup":    alice.sendUncheckedFile(id, franking.MediaJPEG, []byte("<svg onload=alert(1)>"), keep),
		"pixels":    alice.sendUncheckedFile(id, franking.MediaJPEG, hugePhoto, keep),
		"playlist":  alice.sendUncheckedFile(id, franking.MediaOggAudio, []byte("#EXTM3U"), keep),
	} {
		s.runUntilIdle()
		testutil.PanicOnError(bob.RequestFile(sent.ID))
		s.runRounds(10)
		view := bob.getAttachmentView(sent)
		if view.State != AttachmentInvalid || view.HasPreview || view.Name[:5] != "_fdp." {
			t.Errorf("%s: the attachment is %+v", name, view)
		}
		expectError(t, getError(bob.ReadFile(sent.ID)), ErrNotFound)
		expectError(t, getError(bob.ReadPreview(sent.ID)), ErrNotFound)
	}
	s.expectReportable(bob, id)
	expectEqual(t, "the number of stored keys", bob.countFileKeys(), 6)
}

func TestFileOfADeletedContactIsFetchedOnlyAfterAcceptance(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	testutil.PanicOnError(bob.DeleteConversation(id))
	photo := generatePhoto(1)
	sent := alice.sendFile(id, photo, "")
	bob.SetOpenConversation(id)
	s.runUntilIdle()
	s.runRounds(10)
	expectError(t, bob.RequestFile(sent.ID), ErrNotAllowed)
	expectEqual(t, "the number of reads", s.chunkStore.readCounts[bob], 0)
	s.acceptRequests(bob)
	s.expectFile(bob, sent, photo)
}

func TestBlockEndsADownloadAndPreventsOthers(t *testing.T) {
	s, alice, bob, directID := newFilePair(t)
	groupID := s.createGroup(alice, bob)
	posted, direct := alice.sendFile(groupID, generatePhoto(1), ""), alice.sendFile(directID, generatePhoto(2), "")
	s.runUntil(func() bool {
		return bob.getAttachmentView(posted).HasPreview && bob.getAttachmentView(direct).HasPreview
	})
	testutil.PanicOnError(bob.SetBlocked(alice.GetProfile().Member, true))
	readCount := s.chunkStore.readCounts[bob]
	alice.sendFile(groupID, generatePhoto(3), "")
	for _, id := range []string{directID, groupID} {
		bob.SetOpenConversation(id)
		s.runRounds(20)
	}
	expectError(t, bob.RequestFile(posted.ID), ErrNotAllowed)
	expectEqual(t, "the number of reads", s.chunkStore.readCounts[bob], readCount)
	expectEqual(t, "the state", bob.getAttachmentView(direct).State, AttachmentAvailable)
}

func TestFileIsErasedWithItsMessage(t *testing.T) {
	for name, erase := range map[string]func(s *simulation, m *member, sent Message){
		"message": func(_ *simulation, m *member, sent Message) { testutil.PanicOnError(m.DeleteMessage(sent.ID)) },
		"conversation": func(_ *simulation, m *member, sent Message) {
			testutil.PanicOnError(m.DeleteConversation(sent.ConversationID))
		},
		"timer": func(s *simulation, m *member, sent Message) {
			testutil.PanicOnError(m.MarkRead(sent.ConversationID, ""))
			s.skipTime(2*time.Hour + messages.MaxTimerWait)
			s.runRound()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, id := newFilePair(t)
			for _, m := range []*member{alice, bob} {
				testutil.PanicOnError(m.SetTimer(id, time.Hour))
			}
			s.runUntilIdle()
			sent := alice.sendFile(id, generatePhoto(1), "")
			s.runUntil(func() bool { return bob.getAttachmentView(sent).TransferredSize > 0 })
			for _, m := range []*member{bob, alice} {
				erase(s, m, sent)
				s.runRounds(3)
				expectEqual(t, "the number of stored keys", m.countFileKeys(), 0)
			}
		})
	}
}

func TestDeletionForEveryoneHidesAFileAndKeepsItForAReport(t *testing.T) {
	s, alice, bob, _ := newFilePair(t)
	carol := s.addMember("Carol")
	id, photo := s.createGroup(alice, bob, carol), generatePhoto(1)
	carol.isOffline = true
	sent := bob.sendFile(id, photo, "")
	s.expectFile(alice, sent, photo)
	testutil.RequireValue(bob.DeleteForEveryone(sent.ID))
	s.runUntilIdle()
	carol.isOffline = false
	s.runUntilIdle()
	readCount := s.chunkStore.readCounts[carol]
	s.runRounds(10)
	expectEqual(t, "the number of reads after the deletion", s.chunkStore.readCounts[carol], readCount)
	for _, m := range s.members {
		expectEqual(t, "the attachment", testutil.RequireValue(m.GetMessage(sent.ID)).Attachment, nil)
		if getError(m.ForwardFile(sent.ID, id, "")) == nil || getError(m.WaitFile(t.Context(), sent.ID)) == nil {
			t.Errorf("%s can forward or save the file", m.env.Profile.Name)
		}
	}

	s.skipTime(29 * 24 * time.Hour)
	testutil.RequireValue(alice.SubmitReport(sent.ID, CategoryThreat))
	s.verifyReport(alice, sent)
	s.sendCoverUpload(alice)
	s.expectCopy(photo.Preview, photo.Data)
	s.skipTime(5 * 24 * time.Hour)
	s.runRounds(5)
	expectEqual(t, "the number of stored keys", bob.countFileKeys()+carol.countFileKeys(), 0)
	expectError(t, getError(alice.ReadFile(sent.ID)), ErrNotFound)
}

func TestBackupHoldsFilesAndUnfinishedTransfers(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	first, second, unsent := generatePhoto(1), generatePhoto(2), generatePhoto(3)
	complete := alice.sendFile(id, first, "")
	s.expectFile(bob, complete, first)
	clear(s.chunkStore.chunks)
	partial := alice.sendFile(id, second, "")
	s.runUntil(func() bool { return bob.getAttachmentView(partial).TransferredSize > 0 })
	held := bob.sendFile(id, unsent, "")
	bob.isOffline, bob = true, s.restoreItems(bob.takeBackup())
	s.expectFile(bob, complete, first)
	s.expectFile(bob, partial, second)
	expectEqual(t, "the unsent message's state", bob.getState(held), MessageHeld)
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[bob], 0)
	s.expectFile(alice, testutil.RequireValue(bob.RetryMessage(held.ID)), unsent)
}

func TestRestoredProfileDownloadsItsOwnLaterFile(t *testing.T) {
	s, alice, bob, directID := newFilePair(t)
	groupID := s.createGroup(alice, bob)
	backup, photo := bob.takeBackup(), generatePhoto(1)
	messages := []Message{bob.sendFile(directID, photo, ""), bob.sendFile(groupID, photo, ""), alice.sendFile(directID, photo, "")}
	s.runUntilIdle()
	bob = s.replaceProfile(bob, backup)
	for _, sent := range messages {
		s.expectFile(bob, sent, photo)
	}
}

func TestFloodOfFilesKeepsTheNewestDownloads(t *testing.T) {
	_, alice, bob, id := newFilePair(t)
	attachment, _, _ := describeFile(generatePhoto(1))
	var flood []*schema.Message
	testutil.PanicOnError(bob.updateConversation(id, func(conversation *schema.Conversation) error {
		for index := range uint64(600) {
			flood = append(flood, &schema.Message{
				ID: schema.GenerateID(), Author: alice.env.Profile.MemberKey, Sequence: index + 1, TimeMs: int64(index), Round: 100,
				Content: franking.Content{Kind: franking.KindText, Attachment: attachment}, State: MessageDelivered, SenderTimerSeconds: new(uint32),
			})
			bob.messages.InsertText(conversation, flood[index])
		}
		return nil
	}))
	expectEqual(t, "the number of active files", len(bob.files.Active), 512)
	expectEqual(t, "the oldest file's state", bob.getAttachmentView(Message{ID: flood[87].ID.String()}).State, AttachmentAvailable)
	expectEqual(t, "the next file's state", bob.getAttachmentView(Message{ID: flood[88].ID.String()}).State, AttachmentDownloading)
	testutil.PanicOnError(bob.RequestFile(flood[0].ID.String()))
	expectEqual(t, "the number of active files", len(bob.files.Active), 512)
}
