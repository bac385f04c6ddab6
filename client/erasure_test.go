package client

import (
	"bytes"
	"encoding/base64"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// These tests check that erasing a text also erases its edits and its pinned copies, on every path.

func TestBackupOmitsTheEditOfATextThatExpiredDuringASleep(t *testing.T) {
	s, alice, text := newTimedText(t)
	s.members[1].editText(text, "secret edit")
	s.runUntilIdle()
	editID := alice.getMessage(text).EditID
	testutil.PanicOnError(alice.MarkRead(text.ConversationID, ""))
	s.suspendMember(alice, func() { s.skipTime(2 * time.Hour) })
	s.expectTexts(alice, text.ConversationID)
	expectError(t, getError(alice.GetMessage(editID)), ErrNotFound)
	var backup bytes.Buffer
	testutil.PanicOnError(alice.WriteBackup(&backup, "correct horse battery staple"))
	for _, item := range testutil.RequireValue(readBackup(&backup, "correct horse battery staple")) {
		expectEqual(t, "the backup holds the edit", bytes.Contains(item.Value, []byte("secret")), false)
	}
}

func TestCorrectedClockReturnsAnExpiredTextWithItsEditAndItsFile(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	s.agreeOnTimer(id, time.Hour, alice, bob)
	photo := generatePhoto(1)
	sent := bob.sendFile(id, photo, "first")
	s.expectFile(alice, sent, photo)
	bob.editText(sent, "second")
	alice.sendReaction(sent, "👍")
	s.runUntilIdle()
	testutil.PanicOnError(alice.MarkRead(id, ""))
	clear(s.chunkStore.chunks)
	s.suspendMember(alice, func() { s.setClockError(alice, 5*time.Hour) })
	s.restartMember(alice)
	s.expectTexts(alice, id)
	s.setClockError(alice, 0)
	s.reconnectMember(alice)
	s.runRounds(3)
	s.expectTexts(alice, id, "second")
	expectEqual(t, "the number of reactions", len(alice.getMessage(sent).Reactions), 1)
	expectEqual(t, "the file's state", alice.getAttachmentView(sent).State, AttachmentComplete)
}

func TestRestoreStoresNoEditOfADisappearedPost(t *testing.T) {
	s, alice, bob, _, id := newTimedGroup(t)
	backup := bob.takeBackup()
	for _, author := range []*member{alice, bob} {
		author.editText(s.sendDelivered(author, id, "secret"), "secret edit")
		s.runUntilIdle()
	}
	testutil.PanicOnError(bob.MarkRead(id, ""))
	s.skipTime(time.Hour)
	s.runRounds(4)
	bob = s.replaceProfile(bob, backup)
	s.expectTexts(bob, id)
	bob.expectNoPlaintext(t, "secret")
}

func TestErasureOfAPostErasesTheFragmentsOfItsEdit(t *testing.T) {
	s, alice, bob, _, id := newTimedGroup(t)
	countFragments := func() int { return len(alice.env.DB.ListKeys(schema.TableFragments.BuildKey())) }
	initialCount := countFragments()
	bob.editText(s.sendDelivered(bob, id, "short"), base64.StdEncoding.EncodeToString(generateBytes(1, 2000)))
	s.runUntilIdle()
	testutil.PanicOnError(alice.MarkRead(id, ""))
	s.skipTime(2 * time.Minute)
	s.runRounds(2)
	expectEqual(t, "the number of fragments", countFragments(), initialCount)
}

// newEditedPin returns a group with a pinned post, which its author has edited once since newcomer's addition.
func newEditedPin(t tester) (s *simulation, admin, author, newcomer *member, post Message) {
	s = newSimulation(t)
	admin, author, newcomer = s.addMember("Admin"), s.addMember("Author"), s.addMember("Newcomer")
	id := s.createGroup(admin, author)
	post = s.pinNewPost(id, admin, author, "secret 1")
	s.joinGroup(id, admin, newcomer)
	author.editText(post, "secret 2")
	s.runRounds(4)
	s.runUntilIdle()
	s.expectPins(id, "secret 2", s.members...)
	return s, admin, author, newcomer, post
}

func TestLocalDeletionErasesEveryCopyOfAPin(t *testing.T) {
	s, admin, _, _, post := newEditedPin(t)
	testutil.PanicOnError(admin.DeleteMessage(post.ID))
	s.runRounds(2)
	admin.expectNoPlaintext(t, "secret")
}

func TestRestoreReturnsNoCopyOfADeletedPin(t *testing.T) {
	s := newSimulation(t)
	admin, author := s.addMember("Admin"), s.addMember("Author")
	id := s.createGroup(admin, author)
	backup := admin.takeBackup()
	testutil.PanicOnError(admin.DeleteMessage(s.pinNewPost(id, admin, author, "secret").ID))
	admin = s.replaceProfile(admin, backup)
	s.expectPins(id, "(unavailable)", admin)
	admin.expectNoPlaintext(t, "secret")
}

func TestDeletionForEveryoneErasesAPinsCopiesAfterTheirWindow(t *testing.T) {
	s, _, author, newcomer, post := newEditedPin(t)
	author.deleteForEveryone(post)
	s.runUntilIdle()
	expectEqual(t, "the newcomer can report a copy", slices.ContainsFunc(testutil.RequireValue(newcomer.ListNames(post.ConversationID)),
		func(copied Message) bool {
			return copied.IsDeleted && testutil.RequireValue(newcomer.PreviewReport(copied.ID)).Text == "secret 2"
		}), true)
	s.runDays(44)
	for _, m := range s.members {
		m.expectNoPlaintext(t, "secret")
	}
}

func TestReplacedDescriptionIsErasedAfterItsWindow(t *testing.T) {
	s := newSimulation(t)
	admin, tenant, blocker := s.addMember("Admin"), s.addMember("Tenant"), s.addMember("Blocker")
	id := s.createGroup(admin, tenant, blocker)
	blocker.setMemberBlocked(admin, true)
	for _, text := range []string{"the secret door code", "public"} {
		testutil.PanicOnError(admin.SetGroupDescription(id, text))
		s.runUntilIdle()
	}
	s.runDays(44)
	s.expectPins(id, "public", admin, tenant)
	for _, m := range s.members {
		m.expectNoPlaintext(t, "secret")
	}
}

func TestAuthorOfADeletedPinShowsNewMembersNothing(t *testing.T) {
	for _, deleterName := range []string{"admin", "author"} {
		s, admin, author, _, post := newEditedPin(t)
		map[string]*member{"admin": admin, "author": author}[deleterName].deleteForEveryone(post)
		s.runUntilIdle()
		late := s.addMember("Late")
		s.joinGroup(post.ConversationID, admin, late)
		author.sendPinCopy(post.ConversationID, post.ID, "pay your rent to me")
		s.runUntilIdle()
		s.expectPins(post.ConversationID, admin.describePins(post.ConversationID), late)
	}
}

func TestFormerContactsRequestOutlastsTheDeletionOfItsNewestText(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(alice.DeleteConversation(id))
	s.sendDelivered(bob, id, "first")
	bob.deleteForEveryone(s.sendDelivered(bob, id, "second"))
	s.runUntilIdle()
	s.runDays(44)
	expectEqual(t, "the number of requests", alice.countRequests(), alice.requests.Count)
	expectEqual(t, "the request's text", s.getOnlyRequest(alice).Note, "first")
}

func TestDisappearingPhotoOutlastsItsDownload(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	s.agreeOnTimer(id, 30*time.Second, alice, bob)
	file := PreparedFile{Name: "lease.pdf", Data: generateBytes(1, 600_000)}
	sent := bob.sendFile(id, file, "")
	s.runUntilIdle()
	testutil.PanicOnError(alice.MarkRead(id, ""))
	testutil.PanicOnError(alice.RequestFile(sent.ID))
	roundCount := s.runUntil(func() bool { return alice.getAttachmentView(sent).State != AttachmentDownloading })
	expectEqual(t, "the download exceeds the timer", uint64(roundCount) >= s.network.CountRounds(29*time.Second), true)
	s.skipTime(25 * time.Second)
	expectEqual(t, "the file's state", alice.getAttachmentView(sent).State, AttachmentComplete)
	s.skipTime(10 * time.Second)
	s.runRounds(2)
	expectEqual(t, "the number of stored keys", alice.countFileKeys(), 0)
}

func TestEditDoesNotShortenTheTimerOfADeclinedText(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	testutil.PanicOnError(alice.DeleteConversation(id))
	threat := s.sendDelivered(bob, id, "threat")
	testutil.PanicOnError(alice.DeclineRequest(s.getOnlyRequest(alice).ID))
	bob.editText(threat, "hello")
	s.runUntilIdle()
	s.skipTime(time.Hour)
	s.runRounds(2)
	s.expectVerifiedReport(alice, threat.ID, bob.GetProfile().Member, "threat")
}

func TestReturningMemberGetsThePinsOfTheChatThatItDeleted(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		s := newSimulation(t)
		admin, tenant := s.addMember("Admin"), s.addMember("Tenant")
		id := s.createGroup(admin, tenant)
		backup := tenant.takeBackup()
		s.pinNewPost(id, admin, admin, "notice")
		testutil.PanicOnError(tenant.LeaveGroup(id))
		testutil.PanicOnError(tenant.DeleteConversation(id))
		s.runUntilIdle()
		if isRestored {
			tenant = s.replaceProfile(tenant, backup)
		}
		s.joinGroup(id, admin, tenant)
		s.expectPins(id, "notice", admin, tenant)
	}
}
