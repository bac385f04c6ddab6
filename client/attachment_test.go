package client

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// newFilePair is newContactPair with a chunk store.
func newFilePair(t tester) (s *simulation, alice, bob *member, conversationID string) {
	s, alice, bob, conversationID = newContactPair(t)
	s.enableChunkStore()
	return s, alice, bob, conversationID
}

func (s *simulation) runUntilState(m *member, message Message, expected AttachmentState) int {
	s.t.Helper()
	return s.runUntil(func() bool { return m.getAttachmentView(message).State == expected })
}

func TestPhotoArrivesAsPlaceholderThenPreviewThenFile(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	photo, writeCount := generatePhoto(1), alice.operationCount[onion.OperationWrite]
	sent := alice.sendFile(id, photo, "")
	expectEqual(t, "the sender's state", sent.Attachment.State, AttachmentUploading)
	bob.events = nil
	s.expectFile(bob, sent, photo)
	s.expectTexts(bob, id, "")
	expectEqual(t, "the message's state", alice.getState(sent), MessageDelivered)
	expectEqual(t, "the number of records", alice.operationCount[onion.OperationWrite]-writeCount, 1)
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[alice], 12)
	expectEqual(t, "the number of pages", s.chunkStore.readCounts[bob], (len(photo.Data)+3071)/3072+1)

	var views []Attachment
	for _, event := range bob.events {
		if event.Message != nil {
			views = append(views, *event.Message.Attachment)
		}
	}
	first, last := views[0], views[len(views)-1]
	if first.Kind != AttachmentPhoto || !bytes.Equal(first.Placeholder, photo.Placeholder) || first.Width != 256 || first.HasPreview ||
		first.State != AttachmentDownloading || first.SecondsLeft != (s.chunkStore.readCounts[bob]+1)/2 {
		t.Errorf("the first event has %+v", first)
	}
	previewIndex := slices.IndexFunc(views, func(view Attachment) bool { return view.HasPreview })
	if len(views) < 5 || views[previewIndex].TransferredSize != 0 || last.TransferredSize != len(photo.Data) ||
		!slices.IsSortedFunc(views, func(a, b Attachment) int { return a.TransferredSize - b.TransferredSize }) {
		t.Errorf("the events have %+v", views)
	}
}

func TestGroupFileIsStoredOnceAndDownloadedOnRequest(t *testing.T) {
	s, alice, bob, _ := newFilePair(t)
	carol := s.addMember("Carol")
	id := s.createGroup(alice, bob, carol)
	document := PreparedFile{Name: "../../lease.pdf", Data: generateBytes(1, 2*onion.ChunkSize)}
	sent := bob.sendFile(id, document, "Page 2")
	s.runUntilIdle()
	s.runRounds(5)
	for _, m := range []*member{alice, carol} {
		view := m.getAttachmentView(sent)
		if view.State != AttachmentAvailable || view.Name != "lease.pdf" || view.Kind != AttachmentFile || s.chunkStore.readCounts[m] != 0 {
			t.Fatalf("the attachment is %+v, after %d reads", view, s.chunkStore.readCounts[m])
		}
		expectError(t, getError(m.ReadFile(sent.ID)), ErrNotFound)
		testutil.PanicOnError(m.RequestFile(sent.ID))
	}
	for _, m := range []*member{alice, carol} {
		s.expectFile(m, sent, document)
		s.expectTexts(m, id, "Page 2")
	}
	expectEqual(t, "the number of chunks", len(s.chunkStore.chunks), 2)
}

func TestMessageWaitsForItsChunksAndLaterTextsDoNot(t *testing.T) {
	s, alice, bob, directID := newFilePair(t)
	for _, id := range []string{directID, s.createGroup(alice, bob)} {
		s.chunkStore.failure = session.ErrChunkRefused
		photo := generatePhoto(1)
		sent, later := bob.sendFile(id, photo, "photo"), bob.sendText(id, "later")
		s.runRounds(20)
		expectEqual(t, "the later text's state", bob.getState(later), MessageDelivered)
		expectEqual(t, "the photo's state", bob.getState(sent), MessageQueued)
		expectEqual(t, "the problem", bob.getAttachmentView(sent).Problem, ProblemStorageFull)
		s.expectTexts(alice, id, "later")

		s.chunkStore.failure = nil
		s.skipTime(5 * time.Minute)
		s.expectFile(alice, sent, photo)
		s.expectTexts(alice, id, "photo", "later")
	}
}

func TestTransfersResumeAfterACrash(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	document := PreparedFile{Data: generateBytes(1, 30*onion.ChunkSize)}
	sent := alice.sendFile(id, document, "")
	s.runUntil(func() bool { s.restartMember(alice); return bob.getAttachmentView(sent).State != "" })
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[alice], 36)
	testutil.PanicOnError(bob.RequestFile(sent.ID))
	s.runUntil(func() bool { s.restartMember(bob); return bob.getAttachmentView(sent).State == AttachmentComplete })
	expectEqual(t, "the number of pages", s.chunkStore.readCounts[bob], 30*5)
	s.expectFile(bob, sent, document)
}

func TestDownloadSurvivesLostAndDelayedPages(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	s.chooseFault = func(*member) fault {
		return []fault{faultRepliesLost, faultRepliesDelayed, faultNone, faultFirstOnionDropped, faultAborted}[s.round%5]
	}
	photo := generatePhoto(1)
	s.expectFile(bob, alice.sendFile(id, photo, ""), photo)
}

// A page grows with the directory's records_per_reply, and can then cover pages that are still to be requested.
func TestDownloadWhosePagesAreAllSavedFinishesAfterACrash(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	document := PreparedFile{Data: generateBytes(1, 100)}
	sent := alice.sendFile(id, document, "")
	s.runUntilIdle()
	testutil.PanicOnError(bob.RequestFile(sent.ID))
	testutil.PanicOnError(bob.env.DB.Run(func() error {
		fileID := bob.messages.FindMessage(schema.ParseID(sent.ID)).FileID
		for _, chunk := range s.chunkStore.chunks {
			bob.env.DB.Put(schema.TableFilePages.BuildKey(fileID[:], []byte{schema.RenditionFile}, schema.EncodeUint64(0)), chunk.data)
		}
		return nil
	}))
	s.restartMember(bob)
	s.expectFile(bob, sent, document)
}

func TestDownloadThatIsWithdrawnWithAPageInFlightCanBeRequestedAgain(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	document := PreparedFile{Data: generateBytes(1, 4*3072)}
	sent := alice.sendFile(id, document, "")
	s.runUntilIdle()
	testutil.PanicOnError(bob.RequestFile(sent.ID))
	s.chooseFault = func(*member) fault { return faultRepliesDelayed }
	s.runRound()
	s.chooseFault = nil
	testutil.PanicOnError(bob.SetBlocked(alice.GetProfile().Member, true))
	s.runRound()
	testutil.PanicOnError(bob.SetBlocked(alice.GetProfile().Member, false))
	testutil.PanicOnError(bob.RequestFile(sent.ID))
	s.expectFile(bob, sent, document)
}

func TestFileThatTheServersAlteredOnceCanBeRequestedAgain(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	document := PreparedFile{Name: "Lease.pdf", Data: generateBytes(1, 100)}
	sent := alice.sendFile(id, document, "")
	s.runUntilIdle()
	for _, expected := range []AttachmentState{AttachmentInvalid, AttachmentComplete} {
		for _, chunk := range s.chunkStore.chunks {
			chunk.data[0] ^= 1
		}
		testutil.PanicOnError(bob.RequestFile(sent.ID))
		s.runUntilState(bob, sent, expected)
	}
	expectEqual(t, "the number of matches of its name", len(testutil.RequireValue(bob.SearchMessages("", "lease", 0))), 1)
}

func TestTextsAndThenTheOpenConversationGetTheReadSlots(t *testing.T) {
	s, alice, bob, directID := newFilePair(t)
	groupID := s.createGroup(alice, bob)
	bob.isOffline = true
	open := alice.sendFile(directID, generatePhoto(1), "")
	s.runUntilIdle()
	other := alice.sendFile(groupID, generatePhoto(2), "")
	s.runUntilIdle()
	bob.isOffline, bob.slotCount = false, 1
	bob.SetOpenConversation(directID)
	s.runUntil(func() bool { return s.chunkStore.readCounts[bob] > 0 })
	if !bob.getAttachmentView(open).HasPreview || bob.getAttachmentView(other).State != AttachmentDownloading {
		t.Fatalf("the first page gave %+v and %+v", bob.getAttachmentView(open), bob.getAttachmentView(other))
	}
	s.runRound()
	expectEqual(t, "the other preview's presence after the second page", bob.getAttachmentView(other).HasPreview, true)

	measureText := func() int {
		text := alice.sendText(directID, "text")
		return s.runUntil(func() bool { return getError(bob.GetMessage(text.ID)) == nil })
	}
	busyRoundCount := measureText()
	s.runUntilState(bob, open, AttachmentComplete)
	expectEqual(t, "the other file's progress", bob.getAttachmentView(other).TransferredSize, 0)
	s.runUntilState(bob, other, AttachmentComplete)
	expectEqual(t, "a text's rounds during a download", busyRoundCount, measureText())
}

func TestDownloadUsesNoWriteSlot(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	bob.hasLowDataFrames, bob.slotCount = true, 1
	photo := generatePhoto(1)
	s.expectFile(bob, alice.sendFile(id, photo, ""), photo) // expectValidSlots checks each round.
	expectEqual(t, "the reads of chunks in write slots", bob.operationCount[onion.OperationReadChunk], 0)
}

func TestStaleUploadIsRepeatedUnderANewKey(t *testing.T) {
	s, alice, bob, directID := newFilePair(t)
	for _, id := range []string{directID, s.createGroup(alice, bob)} {
		photo := generatePhoto(1)
		sent := alice.sendFile(id, photo, "photo")
		s.runRound() // It stores every chunk, and leaves some padding.
		s.skipTime(3 * 24 * time.Hour)
		bob.isOffline = true
		s.runUntilIdle()
		sent = testutil.RequireValue(alice.GetMessage(sent.ID))
		s.skipTime(29*24*time.Hour + 12*time.Hour) // The first chunks have expired.
		bob.isOffline = false
		s.expectFile(bob, sent, photo)
		s.expectTexts(bob, id, "photo")
	}
}

func TestReplyWaitsForTheFileThatItQuotes(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	sent := alice.sendFile(id, generatePhoto(1), "photo")
	s.runRound()
	s.chunkStore.failure = session.ErrChunkRefused
	reply := testutil.RequireValue(alice.SendReply(id, "reply", sent.ID))
	s.runRounds(10)
	s.chunkStore.failure = nil
	s.skipTime(2 * 24 * time.Hour) // The photo gets another ID.
	s.runUntilIdle()
	received := testutil.RequireValue(bob.GetMessage(testutil.RequireValue(alice.GetMessage(reply.ID)).ID))
	quoted, err := bob.GetQuotedMessage(received)
	expectError(t, err, nil)
	expectEqual(t, "the quoted text", quoted.Text, "photo")
}

func TestLostChunksAreUploadedAgain(t *testing.T) {
	t.Run("with records", func(t *testing.T) { testLostChunks(t, false) })
	t.Run("alone", func(t *testing.T) { testLostChunks(t, true) })
}

func testLostChunks(t *testing.T, isChunksOnly bool) {
	s, alice, bob, id := newFilePair(t)
	bob.isOffline = true
	kept, photo := alice.sendFile(id, generatePhoto(1), ""), generatePhoto(2)
	s.runUntilIdle()
	lastKeptRound := s.round
	lost := alice.sendFile(id, photo, "")
	s.runUntilIdle()
	s.chunkStore.loseChunks(lastKeptRound)
	s.losses = []*hushpb.AcceptedLoss{
		{FirstRound: lastKeptRound + 1, LastRound: s.round, AnnouncedRound: s.round + 1, IsChunksOnly: isChunksOnly},
	}
	writeCount := alice.operationCount[onion.OperationWrite]
	alice.isOffline, bob.isOffline = true, false
	s.runUntilState(bob, lost, AttachmentUnavailable)
	expectError(t, getError(bob.ReadFile(lost.ID)), ErrNotFound)

	alice.isOffline = false
	s.expectFile(bob, lost, photo)
	s.expectFile(bob, kept, generatePhoto(1))
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[alice], 3*12)
	expectEqual(t, "the absence of a repeated write", alice.operationCount[onion.OperationWrite] == writeCount, isChunksOnly)
	expectEqual(t, "the absence of a notice", alice.formatNotices()+bob.formatNotices() == "", isChunksOnly)
}

// The sender has no reply from the lost rounds, and a restore of every server announces no loss.
func TestUploadInAnErasedRoundIsRepeatedButNotAfterAShortOutage(t *testing.T) {
	for outage, expectedSlotCount := range map[time.Duration]int{time.Minute: 4, 20 * time.Second: 2} {
		s, alice, bob, id := newFilePair(t)
		voiceNote, backupRound := PreparedFile{Data: []byte("OggS\x00"), Duration: time.Second}, s.round
		sent := alice.sendFile(id, voiceNote, "")
		s.round++
		s.serveUpload(alice)
		if outage == time.Minute {
			s.rollBackServers(backupRound)
		}
		s.skipTime(outage)
		s.expectFile(bob, sent, voiceNote)
		s.runRounds(30) // The sender checks its chunk.
		expectEqual(t, "the number of active files", len(alice.files.Active), 0)
		expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[alice], expectedSlotCount)
	}
}

func TestAbsentFileIsRequestedAFewTimesOnly(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	bob.isOffline, bob.slotCount = true, 1
	sent := alice.sendFile(id, PreparedFile{Data: []byte("OggS\x00"), Duration: time.Second}, "")
	s.runUntilIdle()
	s.chunkStore.loseChunks(0)
	bob.isOffline = false
	for range 20 {
		s.runRounds(10)
		s.skipTime(24 * time.Hour)
	}
	expectEqual(t, "the state", bob.getAttachmentView(sent).State, AttachmentUnavailable)
	expectEqual(t, "the number of reads", s.chunkStore.readCounts[bob], 9)
	expectEqual(t, "the number of active files", len(bob.files.Active), 0)
}

func TestCancelledUploadStopsAndItsRetryResumes(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	document := PreparedFile{Data: generateBytes(1, 40*onion.ChunkSize)}
	sent := alice.sendFile(id, document, "lease")
	s.runRounds(2)
	expectEqual(t, "the state", testutil.RequireValue(alice.CancelMessage(sent.ID)).State, MessageCancelled)
	s.runRounds(20)
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[alice], 12)
	s.expectTexts(bob, id)

	retried := testutil.RequireValue(alice.RetryMessage(sent.ID))
	s.runUntilIdle()
	testutil.PanicOnError(bob.RequestFile(retried.ID))
	s.expectFile(bob, retried, document)
	s.expectFile(alice, retried, document)
	s.expectTexts(alice, id, "lease")
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[alice], 96)
}

func TestSendFileRefusesAtOnce(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	changePhoto := func(change func(*PreparedFile)) PreparedFile {
		photo := generatePhoto(1)
		change(&photo)
		return photo
	}
	for name, tested := range map[string]struct {
		file     PreparedFile
		expected error
	}{
		"too large":         {PreparedFile{Data: make([]byte, MaxFileSize+1)}, ErrFileTooLarge},
		"empty":             {PreparedFile{}, ErrInvalidArgument},
		"markup as a photo": {changePhoto(func(photo *PreparedFile) { photo.Data = []byte("<svg/>") }), ErrInvalidArgument},
		"large preview":     {changePhoto(func(photo *PreparedFile) { photo.Preview = photo.Data }), ErrInvalidArgument},
		"no placeholder":    {changePhoto(func(photo *PreparedFile) { photo.Placeholder = nil }), ErrInvalidArgument},
		"short placeholder": {changePhoto(func(photo *PreparedFile) { photo.Placeholder = []byte{1} }), ErrInvalidArgument},
		"text as audio":     {PreparedFile{Data: []byte("#EXTM3U"), Duration: time.Second}, ErrInvalidArgument},
	} {
		t.Run(name, func(t *testing.T) { expectError(t, getError(alice.SendFile(id, tested.file, "", "")), tested.expected) })
	}
	expectError(t, getError(alice.SendFile(id, generatePhoto(1), strings.Repeat("c", MaxCaptionSize+1), "")), ErrLimitExceeded)

	link := testutil.RequireValue(s.addMember("Carol").CreateLink(LinkOptions{}))
	pending := testutil.RequireValue(bob.AddContact(link.Code, "", ""))
	expectError(t, getError(bob.SendFile(pending.ID, generatePhoto(1), "", "")), ErrNotAllowed)
	expectEqual(t, "the number of stored files", alice.countFileKeys()+bob.countFileKeys(), 0)
}

func TestQuotaCountsSentAndQueuedFiles(t *testing.T) {
	s, alice, _, id := newFilePair(t)
	large := PreparedFile{Data: make([]byte, 97*onion.ChunkSize)} // It takes 288 of 3,255 slots.
	alice.sendFile(id, large, "")
	s.runUntilIdle()
	var last Message
	for range 10 {
		last = alice.sendFile(id, large, "")
	}
	s.restartMember(alice)
	expectError(t, getError(alice.SendFile(id, large, "", "")), ErrUploadQuota)
	alice.sendFile(id, generatePhoto(1), "")
	testutil.RequireValue(alice.CancelMessage(last.ID))
	alice.sendFile(id, large, "")
}

func TestEntrysQuotaRefusalDelaysTheUploadAndRefusesFurtherFiles(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	retryTime := s.network.OpenTime(s.round).Add(time.Hour)
	s.chunkStore.failure = &session.UploadBudgetError{RetryTime: retryTime}
	photo := generatePhoto(1)
	sent := alice.sendFile(id, photo, "")
	s.runRound()
	if view := alice.getAttachmentView(sent); view.Problem != ProblemQuota || view.RetryAt.Sub(retryTime).Abs() > time.Second {
		t.Fatalf("the attachment is %+v, expected a retry at %v", view, retryTime)
	}
	expectError(t, getError(alice.SendFile(id, photo, "", "")), ErrUploadQuota)
	s.chunkStore.failure = nil
	s.runRounds(30)
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[alice], 0)
	s.skipTime(time.Hour)
	s.expectFile(bob, sent, photo)
}

func TestSendFileRemovesAPhotosMetadata(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	clean, tagged := generatePhoto(1), generatePhoto(1)
	exif := []byte("\xff\xe1\x00\x0bExif\x00\x00GPS")
	tagged.Data, tagged.Preview = slices.Concat(clean.Data[:2], exif, clean.Data[2:]), slices.Concat(clean.Preview, exif)
	s.expectFile(bob, alice.sendFile(id, tagged, ""), clean)
}

func TestForwardedFileSharesNoChunkWithItsOriginal(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	carol := s.addMember("Carol")
	otherID, photo := s.connectContacts(bob, carol), generatePhoto(1)
	sent := alice.sendFile(id, photo, "private caption")
	s.runUntilState(bob, sent, AttachmentDownloading)
	expectError(t, getError(bob.ForwardFile(sent.ID, otherID, "")), ErrNotAllowed)
	s.expectFile(bob, sent, photo)
	clear(s.chunkStore.chunks)
	original := bob.messages.FindMessage(schema.ParseID(sent.ID))

	forwarded := testutil.RequireValue(bob.ForwardFile(sent.ID, otherID, "look"))
	testutil.PanicOnError(bob.DeleteMessage(sent.ID))
	photo.Preview = testutil.RequireValue(bob.ReadPreview(forwarded.ID))
	s.expectFile(carol, forwarded, photo)
	s.expectTexts(carol, otherID, "look")
	if locators := carol.messages.FindMessage(schema.ParseID(forwarded.ID)).Locators; bytes.Contains(locators, original.Locators[:32]) {
		t.Error("the forwarded file has the key of its original")
	}
}

func TestWaitFileReturnsTheFileOrTheCause(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	waitForFile := func(message Message) ([]byte, error) { return bob.WaitFile(s.newWaitContext(3), message.ID) }
	stored, lost := alice.sendFile(id, PreparedFile{Data: []byte("a")}, ""), alice.sendFile(id, PreparedFile{Data: []byte("b")}, "")
	s.runUntilIdle()
	expectEqual(t, "the file", string(testutil.RequireValue(waitForFile(stored))), "a")
	for _, chunk := range s.chunkStore.chunks {
		chunk.data[0] ^= 1
	}
	expectError(t, getError(waitForFile(lost)), ErrInvalidFile)
	s.chunkStore.loseChunks(0)
	expectError(t, getError(waitForFile(lost)), ErrFileUnavailable)
	expectError(t, getError(bob.WaitFile(t.Context(), alice.sendText(id, "text").ID)), ErrNotFound)
}

func TestReportHoldsNoLocator(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	sent := alice.sendFile(id, generatePhoto(1), "caption")
	s.runUntilIdle()
	evidence := testutil.RequireValue(bob.ExportReport(sent.ID))
	for part := range slices.Chunk(bob.messages.FindMessage(schema.ParseID(sent.ID)).Locators, 16) {
		expectEqual(t, "the presence of a part of a locator", bytes.Contains(evidence, part), false)
	}
	outcome := s.chain.NewVerifier().VerifyReport(testutil.RequireValue(franking.ParseReport(evidence)), s.chain.EnvelopeKey)
	expectEqual(t, "the match of the reported digest", outcome.Content.Attachment.File.Matches(generatePhoto(1).Data), true)
}

func TestFileThatExpiresBeforeItsMessageIsUploadedAgain(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	photo := generatePhoto(1)
	bob.isOffline = true
	sent := alice.sendFile(id, photo, base64.StdEncoding.EncodeToString(generateBytes(1, 1500)))
	entry := alice.outbox.Entries[len(alice.outbox.Entries)-1]
	s.runUntil(func() bool { return entry.Fragments[0].IsStored })
	s.skipDaysWithExpiry(20)
	expectEqual(t, "the message's state", alice.getState(sent), MessageDelivered)
	s.skipDaysWithExpiry(13)
	s.runRounds(10)
	s.reconnectMember(bob)
	s.expectFile(bob, sent, photo)
	slotCount := s.chunkStore.slotCounts[alice]
	s.skipDaysWithExpiry(33)
	s.runRounds(10)
	expectEqual(t, "the number of upload slots after the message's expiry", s.chunkStore.slotCounts[alice], slotCount)
}

func TestForwardedFileHoldsOnlyWhatWasShown(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	sent := alice.sendUncheckedFile(id, franking.MediaOther, []byte("lease"), func(message *schema.Message) {
		message.Content.Attachment.Name = "a threat/lease.pdf"
	})
	s.runUntilIdle()
	testutil.PanicOnError(bob.RequestFile(sent.ID))
	s.runUntilState(bob, sent, AttachmentComplete)
	forwarded := testutil.RequireValue(bob.ForwardFile(sent.ID, id, ""))
	s.runUntilIdle()
	expectEqual(t, "the reported name", testutil.RequireValue(alice.PreviewReport(forwarded.ID)).FileName, "lease.pdf")
}

func TestUploadThatABriefRestoreErasedIsRepeated(t *testing.T) {
	for _, isPartlyLost := range []bool{false, true} {
		s, alice, bob, id := newFilePair(t)
		file, backupRound := PreparedFile{Data: generateBytes(1, 10*onion.ChunkSize)}, s.round
		sent := alice.sendFile(id, file, "")
		for range 2 {
			s.round++
			s.serveUpload(alice)
		}
		if isPartlyLost {
			backupRound++
		}
		s.rollBackServers(backupRound)
		s.skipTime(5 * time.Second)
		s.runUntilIdle()
		s.runRounds(30)
		testutil.PanicOnError(bob.RequestFile(sent.ID))
		s.expectFile(bob, sent, file)
		expectEqual(t, "the number of active files", len(alice.files.Active), 0)
	}
}
