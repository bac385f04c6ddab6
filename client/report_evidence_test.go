package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func (m *member) getReportView(message Message) Report {
	return testutil.RequireValue(m.GetReport(message.ID))
}

func TestEachFileThatDisappearsAfterItsPreviewIsReported(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	for _, m := range []*member{alice, bob} {
		testutil.PanicOnError(m.SetTimer(id, time.Minute))
	}
	s.runUntilIdle()
	var sent []Message
	for seed := range byte(3) {
		sent = append(sent, alice.sendFile(id, generatePhoto(seed), ""))
		s.expectFile(bob, sent[seed], generatePhoto(seed))
	}
	testutil.PanicOnError(bob.MarkRead(id, ""))
	previews, evidence := map[string]ReportPreview{}, map[string][]byte{}
	for _, message := range sent {
		previews[message.ID] = testutil.RequireValue(bob.PreviewReport(message.ID))
		evidence[message.ID] = testutil.RequireValue(bob.ExportReport(message.ID))
	}
	for range 3 { // The page repeats the preview while its dialog is open.
		s.skipTime(10 * time.Minute)
		s.runRounds(2)
		for _, message := range sent {
			expectError(t, getError(bob.PreviewReport(message.ID)), ErrNotFound)
		}
	}
	for seed, message := range sent {
		testutil.RequireValue(bob.SubmitPreviewedReport(message.ID, CategoryThreat, previews[message.ID], evidence[message.ID]))
		s.verifyReport(bob, message)
		s.sendCoverUpload(bob)
		s.expectCopy(generatePhoto(byte(seed)).Preview, generatePhoto(byte(seed)).Data)
	}
}

func TestReportOfAPinGetsAFileThatIsDownloadedAfterAnAddition(t *testing.T) {
	s, admin, newcomer, _ := newFilePair(t)
	id, file := s.createGroup(admin), PreparedFile{Name: "threat.pdf", Data: generateBytes(1, 2000)}
	post := admin.sendFile(id, file, "")
	s.runUntilIdle()
	testutil.PanicOnError(admin.PinMessage(post.ID))
	s.joinGroup(id, admin, newcomer)
	getPinned := func() Message { return *testutil.RequireValue(newcomer.GetGroupPins(id)).Posts[0].Message }
	reported := getPinned()
	testutil.RequireValue(newcomer.SubmitReport(reported.ID, CategoryThreat))
	s.verifyReport(newcomer, reported)
	s.joinGroup(id, admin, s.addMember("Later"))
	expectEqual(t, "the addition has replaced the copy", getPinned().ID != reported.ID, true)
	testutil.PanicOnError(newcomer.RequestFile(getPinned().ID))
	s.expectFile(newcomer, getPinned(), file)
	expectEqual(t, "the copy's state", newcomer.getCopyState(reported), CopyWaiting)
	s.sendCoverUpload(newcomer)
	s.expectDocumentCopy(0, file.Data)
}

// expectDocumentCopy checks what moderation can read of the file of the report with intakeIndex.
func (s *simulation) expectDocumentCopy(intakeIndex int, expected []byte) {
	s.t.Helper()
	s.expectRenditionCopy(s.intake[intakeIndex], franking.DescribeRendition(franking.MediaOther, expected), expected)
}

func TestCopyStaysWithTheOpenCaseIfItsFollowUpExpires(t *testing.T) {
	for _, isUploadedFirst := range []bool{false, true} {
		s, alice, bob, id := newFilePair(t)
		file := PreparedFile{Name: "threat.pdf", Data: generateBytes(1, 2000)}
		sent := alice.sendFile(id, file, "")
		testutil.RequireValue(bob.WaitFile(s.newWaitContext(100), s.runUntilReceived(bob, sent).ID))
		testutil.RequireValue(bob.SubmitReport(sent.ID, CategorySpam))
		s.verifyReport(bob, sent)
		testutil.RequireValue(bob.SubmitReport(sent.ID, CategoryThreat))
		if s.runUntilIdle(); isUploadedFirst {
			testutil.RequireValue(bob.UploadReportCopy(sent.ID))
		}
		s.answerReport(1, directory.Moderation, franking.VerdictExpired, reportwire.ResolutionNone)
		s.runUntil(func() bool { return bob.getReportView(sent).State == ReportExpired })
		s.runFor(2 * time.Minute)
		expectEqual(t, "the replacement of a cover upload", s.sendCoverUpload(bob), !isUploadedFirst)
		s.expectDocumentCopy(0, file.Data)
	}
}

func (s *simulation) runUntilReceived(m *member, message Message) Message {
	s.runUntil(func() bool { return getError(m.GetMessage(message.ID)) == nil })
	return message
}

func TestCopyOfAnOpenCasePrecedesThoseOfResolvedCases(t *testing.T) {
	for _, verdict := range []franking.Verdict{franking.VerdictVerified, franking.VerdictEntryFault} {
		s, alice, bob, id := newFilePair(t)
		for index, resolution := range []reportwire.Resolution{reportwire.ResolutionWarned, reportwire.ResolutionNone} {
			photo := generatePhoto(byte(index))
			sent := alice.sendFile(id, photo, "")
			s.expectFile(bob, sent, photo)
			testutil.RequireValue(bob.SubmitReport(sent.ID, []Category{CategoryThreat, CategorySpam}[index]))
			s.runUntilIdle()
			report := s.intake[index]
			s.writeAnswer(report, directory.Moderation, &hushpb.ReportAnswer{
				ReportHash: reportwire.HashReport(report.Report), Verdict: uint32(verdict), ReportRound: report.round,
				Resolution: uint32(resolution), DueRound: report.round + s.network.CountRounds(reportwire.ReviewPeriod),
			})
			s.runUntil(func() bool { return bob.getReportView(sent).Verdict != "" })
		}
		s.sendCoverUpload(bob)
		s.expectCopy(generatePhoto(1).Preview, generatePhoto(1).Data)
	}
}

func TestChosenUploadDownloadsWhatTheSenderHasWithheld(t *testing.T) {
	for _, cause := range []string{"deletion for everyone", "block", "deletion of the chat"} {
		t.Run(cause, func(t *testing.T) {
			s, alice, bob, id := newFilePair(t)
			photo := generatePhoto(1)
			sent := alice.sendFile(id, photo, "")
			s.runUntil(func() bool { return bob.getAttachmentView(sent).HasPreview })
			if cause == "deletion for everyone" {
				alice.deleteForEveryone(sent)
			} else {
				bob.setMemberBlocked(alice, true)
			}
			s.runUntilIdle()
			report := testutil.RequireValue(bob.SubmitReport(sent.ID, CategoryThreat))
			expectEqual(t, "the copy", fmt.Sprint(report.CopyState, report.IsCopyPreviewOnly, report.CanDownloadCopy), "waitingtrue true")
			if cause == "deletion of the chat" {
				testutil.PanicOnError(bob.DeleteConversation(id))
			}
			readCount := s.chunkStore.readCounts[bob]
			s.verifyReport(bob, sent)
			expectEqual(t, "the number of reads before the member's choice", s.chunkStore.readCounts[bob], readCount)

			expectEqual(t, "the copy's state", testutil.RequireValue(bob.CompleteReportCopy(sent.ID)).CopyState, CopyDownloading)
			s.runRounds(2)
			s.restartMember(bob)
			testutil.PanicOnError(bob.WaitReportCopy(s.newWaitContext(200), sent.ID))
			s.expectCopy(photo.Preview, photo.Data)
			report = bob.getReportView(sent)
			expectEqual(t, "the copy", fmt.Sprint(report.CopyState, report.IsCopyPreviewOnly, report.CanDownloadCopy), "uploadedfalse false")
			expectError(t, getError(bob.ReadFile(sent.ID)), ErrNotFound)

			s.chunkStore.loseChunks(0)
			s.losses = []*hushpb.AcceptedLoss{{FirstRound: 1, LastRound: s.round, AnnouncedRound: s.round + 1, IsChunksOnly: true}}
			s.runRounds(20)
			s.expectCopy(photo.Preview, photo.Data)
		})
	}
}

func TestChosenUploadDownloadsADocument(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	file := PreparedFile{Name: "threat.pdf", Data: generateBytes(1, 20_000)}
	sent := s.runUntilReceived(bob, alice.sendFile(id, file, ""))
	report := testutil.RequireValue(bob.SubmitReport(sent.ID, CategoryThreat))
	expectEqual(t, "the copy", fmt.Sprint(report.CopyState, report.IsCopyPreviewOnly, report.CanDownloadCopy), "missingfalse true")
	testutil.RequireValue(bob.CompleteReportCopy(sent.ID))
	testutil.PanicOnError(bob.RequestFile(sent.ID)) // Both downloads run, and the first to end completes the copy.
	s.verifyReport(bob, sent)
	testutil.PanicOnError(bob.WaitReportCopy(s.newWaitContext(200), sent.ID))
	s.expectFile(bob, sent, file)
	s.expectDocumentCopy(0, file.Data)
	expectEqual(t, "the number of stored pages", len(bob.env.DB.ListKeys(schema.TableFilePages.BuildKey())), 0)
}
