package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// chargeFile stands for earlier automatic downloads of size bytes from author.
func (m *member) chargeFile(author [32]byte, size int) {
	testutil.PanicOnError(m.env.DB.Run(func() error {
		file := &schema.File{ID: schema.GenerateID(), Renditions: [...]schema.Rendition{{}, {Size: size}}}
		if !m.files.ChargeDownload(file, author, schema.RenditionFile) {
			return ErrLimitExceeded
		}
		return nil
	}))
}

func (m *member) sumFileCharges() (storedSum, fileSum int) {
	m.env.DB.LoadValue(schema.TableFileCharges.BuildKey(), &storedSum)
	for _, table := range []schema.Table{schema.TableActiveFiles, schema.TableIdleFiles} {
		for _, file := range database.ListValues[schema.File](&m.env.DB, table.BuildKey()) {
			if file.Charge != nil {
				fileSum += file.Charge.Sizes[schema.RenditionPreview] + file.Charge.Sizes[schema.RenditionFile]
			}
		}
	}
	return storedSum, fileSum
}

// expectOverBudget lets m open the conversation, which requests its files again.
func (s *simulation) expectOverBudget(m *member, message Message) {
	s.t.Helper()
	s.runUntilIdle()
	m.SetOpenConversation(message.ConversationID)
	s.runRounds(10)
	view := m.getAttachmentView(message)
	expectEqual(s.t, "the state", view.State, AttachmentAvailable)
	expectEqual(s.t, "the problem", view.Problem, ProblemDownloadBudget)
	expectEqual(s.t, "the transferred size", view.TransferredSize, 0)
}

func TestRepeatedPhotoSpendsOnlyItsAuthorsBudget(t *testing.T) {
	s, alice, bob, _ := newFilePair(t)
	carol, photo := s.addMember("Carol"), generatePhoto(1)
	id := s.createGroup(alice, bob, carol)
	bob.chargeFile(alice.env.Profile.MemberKey, files.AuthorBudget-2*(len(photo.Data)+len(photo.Preview)))
	shown := []Message{alice.sendFile(id, photo, ""), alice.sendFile(id, photo, "")}
	for _, message := range shown {
		s.expectFile(bob, message, photo)
	}
	s.restartMember(bob)
	readCount, excess := s.chunkStore.readCounts[bob], alice.sendFile(id, photo, "")
	s.expectOverBudget(bob, excess)
	expectEqual(t, "the number of reads of chunks", s.chunkStore.readCounts[bob], readCount)
	testutil.RequireValue(bob.ExportReport(excess.ID))
	s.expectFile(bob, shown[0], photo)
	s.expectFile(bob, carol.sendFile(id, photo, ""), photo)

	testutil.PanicOnError(bob.RequestFile(excess.ID))
	s.expectFile(bob, excess, photo)
	testutil.PanicOnError(bob.DeleteMessage(shown[0].ID))
	s.expectFile(bob, alice.sendFile(id, photo, ""), photo)
	s.expectOverBudget(bob, alice.sendFile(id, photo, ""))

	s.skipDaysWithExpiry(16)
	s.runUntilIdle()
	s.skipDaysWithExpiry(16)
	s.expectFile(bob, alice.sendFile(id, photo, ""), photo)
	s.expectFile(bob, shown[1], photo)
}

func TestBacklogOfPhotosStaysWithinTheProfileBudget(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	photo := generatePhoto(1)
	const authorCount = files.ProfileBudget / files.AuthorBudget
	for index := range byte(authorCount - 1) {
		bob.chargeFile([32]byte{index}, files.AuthorBudget)
	}
	bob.chargeFile([32]byte{authorCount}, files.AuthorBudget-len(photo.Data)-4*len(photo.Preview))
	bob.isOffline = true
	var sent []Message
	for range 4 {
		sent = append(sent, alice.sendFile(id, photo, ""))
	}
	s.runUntilIdle()
	s.reconnectMember(bob)
	s.runUntil(func() bool { return bob.getAttachmentView(sent[0]).State != "" && len(bob.files.Active) == 0 })
	waiting := slices.DeleteFunc(sent, func(message Message) bool { return bob.getAttachmentView(message).State == AttachmentComplete })
	expectEqual(t, "the number of photos that await a request", len(waiting), 3)
	s.expectOverBudget(bob, waiting[0])
	storedSum, fileSum := bob.sumFileCharges()
	expectEqual(t, "the stored and the actual sum", [2]int{storedSum, fileSum}, [2]int{files.ProfileBudget, files.ProfileBudget})
}
