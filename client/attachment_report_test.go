package client

import (
	"bytes"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// verifyReport runs until the report of message, which m has submitted, is verified.
func (s *simulation) verifyReport(m *member, message Message) {
	s.runUntilIdle()
	s.answerReport(len(s.intake)-1, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	s.runUntil(func() bool { return testutil.RequireValue(m.GetReport(message.ID)).State == ReportVerified })
}

// expectCopy checks what moderation can read of the file of the newest report.
func (s *simulation) expectCopy(expectedPreview, expectedFile []byte) {
	s.t.Helper()
	opened := s.intake[len(s.intake)-1]
	attachment := testutil.RequireValue(franking.ParseContent(testutil.RequireValue(franking.ParseReport(opened.Report)).Content)).Attachment
	for described, expected := range map[franking.Rendition][]byte{attachment.Preview: expectedPreview, attachment.File: expectedFile} {
		s.expectRenditionCopy(opened, described, expected)
	}
}

func (s *simulation) expectRenditionCopy(opened receivedReport, described franking.Rendition, expected []byte) {
	s.t.Helper()
	assembly := testutil.RequireValue(rendition.NewAssembly(rendition.Descriptor{Size: int(described.Size), Digest: described.Digest},
		opened.AnswerSecret.DeriveCopySeed().DeriveLocator(described.Digest)))
	for _, blockIndex := range assembly.ListMissingPages(onion.ChunkBlockCount) {
		_ = assembly.AddPage(rendition.Page{BlockIndex: blockIndex, Data: s.findChunk(assembly.BuildRead(blockIndex).Address)})
	}
	if actual, err := assembly.OpenRendition(); !bytes.Equal(actual, expected) {
		s.t.Fatalf("moderation reads %d bytes and %v, expected %d bytes", len(actual), err, len(expected))
	}
}

func (m *member) getCopyState(message Message) CopyState {
	return testutil.RequireValue(m.GetReport(message.ID)).CopyState
}

func TestReportsCopyReplacesACoverUploadAndOutlastsItsMessage(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	photo := generatePhoto(1)
	sent := alice.sendFile(id, photo, "")
	s.expectFile(bob, sent, photo)
	clear(s.chunkStore.chunks)
	s.skipTime(directory.MessageLifetime - time.Hour)
	report := testutil.RequireValue(bob.SubmitReport(sent.ID, CategoryThreat))
	if report.CopyState != CopyWaiting || report.Preview.AttachmentKind != "photo" || report.Preview.FileSize != len(photo.Data) {
		t.Fatalf("the report is %+v", report)
	}
	testutil.PanicOnError(bob.DeleteConversation(id))
	expectEqual(t, "the replacement of a cover upload before the verdict", s.sendCoverUpload(bob), false)
	s.verifyReport(bob, sent)
	s.restartMember(bob)
	s.runRounds(10)
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[bob], 0)

	expectEqual(t, "the replacement of a cover upload", s.sendCoverUpload(bob), true)
	s.expectCopy(photo.Preview, photo.Data)
	expectEqual(t, "the copy's state", bob.getCopyState(sent), CopyUploaded)
	expectEqual(t, "the replacement of the next cover upload", s.sendCoverUpload(bob), false)

	s.chunkStore.loseChunks(0)
	s.losses = []*hushpb.AcceptedLoss{{FirstRound: s.round, LastRound: s.round, AnnouncedRound: s.round + 1}}
	s.runRounds(10)
	s.expectCopy(nil, nil)
	expectEqual(t, "the replacement of a cover upload after a loss", s.sendCoverUpload(bob), true)
	s.expectCopy(photo.Preview, photo.Data)

	s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionSuspended)
	s.skipTime(24 * time.Hour)
	s.runUntil(func() bool { return bob.countFileKeys() == 0 })
	expectError(t, getError(bob.UploadReportCopy(sent.ID)), ErrNotAllowed)
}

func TestPreviewAloneIsReportableAndTheFileFollowsIt(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	photo := generatePhoto(1)
	sent := alice.sendFile(id, photo, "")
	s.runUntil(func() bool { return bob.getAttachmentView(sent).HasPreview })
	testutil.PanicOnError(bob.SetBlocked(alice.GetProfile().Member, true))
	testutil.RequireValue(bob.SubmitReport(sent.ID, CategoryThreat))
	expectEqual(t, "the copy's state", testutil.RequireValue(bob.UploadReportCopy(sent.ID)).CopyState, CopyUploading)
	s.verifyReport(bob, sent)
	expectEqual(t, "the copy's state", bob.getCopyState(sent), CopyUploaded)
	s.expectCopy(photo.Preview, nil)

	testutil.PanicOnError(bob.SetBlocked(alice.GetProfile().Member, false))
	testutil.PanicOnError(bob.RequestFile(sent.ID))
	s.expectFile(bob, sent, photo)
	expectEqual(t, "the copy's state", bob.getCopyState(sent), CopyWaiting)
	s.sendCoverUpload(bob)
	s.expectCopy(photo.Preview, photo.Data)
}

func TestReportWithoutADownloadHasNoCopy(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	sent, text := alice.sendFile(id, PreparedFile{Name: "threat.txt", Data: []byte("a")}, ""), alice.sendText(id, "text")
	s.runUntilIdle()
	for message, expected := range map[*Message]CopyState{&sent: CopyMissing, &text: ""} {
		expectEqual(t, "the copy's state", testutil.RequireValue(bob.SubmitReport(message.ID, CategorySpam)).CopyState, expected)
		s.verifyReport(bob, *message)
		expectError(t, getError(bob.UploadReportCopy(message.ID)), ErrNotAllowed)
	}
	expectEqual(t, "the replacement of a cover upload", s.sendCoverUpload(bob), false)
}

func TestFileThatDisappearsAfterTheReportsPreviewIsReported(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	for _, m := range []*member{alice, bob} {
		testutil.PanicOnError(m.SetTimer(id, time.Minute))
	}
	s.runUntilIdle()
	photo := generatePhoto(1)
	sent := alice.sendFile(id, photo, "")
	s.expectFile(bob, sent, photo)
	testutil.PanicOnError(bob.MarkRead(id, ""))
	preview, evidence := testutil.RequireValue(bob.PreviewReport(sent.ID)), testutil.RequireValue(bob.ExportReport(sent.ID))
	s.skipTime(2 * time.Minute)
	s.runRound()
	expectEqual(t, "the number of stored keys", bob.countFileKeys(), 0)
	testutil.RequireValue(bob.SubmitPreviewedReport(sent.ID, CategoryThreat, preview, evidence))
	s.verifyReport(bob, sent)
	s.sendCoverUpload(bob)
	s.expectCopy(photo.Preview, photo.Data)
}

func TestRepeatedReportNamesItsOwnCopy(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	photo := generatePhoto(1)
	sent := alice.sendFile(id, photo, "")
	s.expectFile(bob, sent, photo)
	for _, category := range []Category{CategorySpam, CategoryThreat} {
		testutil.RequireValue(bob.SubmitReport(sent.ID, category))
		s.verifyReport(bob, sent)
	}
	s.sendCoverUpload(bob)
	s.expectCopy(photo.Preview, photo.Data)
}

func TestCoverUploadsDueTimeSurvivesARestart(t *testing.T) {
	s, alice, _, _ := newFilePair(t)
	expectEqual(t, "the absence of a first due time", alice.transfers.Uploads.LoadCoverSchedule().DueTime.IsZero(), true)
	dueTime := time.UnixMilli(1_700_000_000_000)
	testutil.PanicOnError(alice.transfers.Uploads.LoadCoverSchedule().SaveDueTime(dueTime))
	s.restartMember(alice)
	expectEqual(t, "the due time", alice.transfers.Uploads.LoadCoverSchedule().DueTime, dueTime)
}
