package client

import (
	"bytes"
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

// openFilesFromBeforeARename renames m to "Pseudonym" after a copy of its files, and fails t if that copy franks the earlier name.
func (s *simulation) openFilesFromBeforeARename(t *testing.T, m *member) *member {
	files, earlierName := m.takeBackup(), m.env.Profile.Name
	testutil.PanicOnError(m.SetDisplayName("Pseudonym"))
	s.runUntilIdle()
	m.isOffline = true
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if bytes.Contains(slot.Content, []byte(earlierName)) {
			t.Errorf("a write has the name %q, expected %q", earlierName, "Pseudonym")
		}
	}
	return s.openFileCopy(files)
}

func TestCopiedFilesSendNoReplacedDisplayName(t *testing.T) {
	for _, kind := range []string{"contact", "group", "offer"} {
		t.Run(kind, func(t *testing.T) {
			s := newSimulation(t)
			owner, requester := s.addMember("Owner"), s.addMember("Legal")
			groupID := s.createGroup(owner)
			if kind == "offer" {
				s.joinGroup(groupID, owner, requester)
			}
			requester = s.openFilesFromBeforeARename(t, requester)
			var texts []string
			switch kind {
			case "contact":
				link := testutil.RequireValue(owner.CreateLink(LinkOptions{IsSingleUse: true}))
				texts = append(texts, requester.sendText(testutil.RequireValue(requester.AddContact(link.Code, "", "note")).ID, "early").Text)
			case "group":
				testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(owner.CreateLink(LinkOptions{GroupID: groupID})).Code, "", "note"))
			case "offer":
				testutil.RequireValue(requester.RequestGroupContact(groupID, owner.GetProfile().Member, "note"))
			}
			s.restartMember(requester)
			s.runUntilIdle()
			request := s.getOnlyRequest(owner)
			preview := testutil.RequireValue(owner.PreviewReport(request.ID))
			expectEqual(t, "name and note", preview.Name+" "+preview.Text, "Pseudonym note")
			s.acceptRequests(owner)
			s.expectTexts(owner, request.ConversationID, append(texts, s.exchangeTexts(request.ConversationID, "text ", 2, requester, owner)...)...)
		})
	}
}

func TestCopiedFilesAcceptWithTheLoggedDisplayName(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Legal"), s.addMember("Requester")
	id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
	s.runUntilIdle()
	owner = s.openFilesFromBeforeARename(t, owner)
	testutil.RequireValue(owner.AcceptRequest(s.getOnlyRequest(owner).ID, ""))
	s.runUntilIdle()
	expectEqual(t, "display name", requester.findConversation(id).DisplayName, "Pseudonym")
	expectEqual(t, "state", requester.findConversation(id).State, ConversationActive)
}

func TestCopiedFilesPostNoReplacedDisplayName(t *testing.T) {
	s := newSimulation(t)
	admin, author := s.addMember("Admin"), s.addMember("Legal")
	id := s.createGroup(admin, author)
	author = s.openFilesFromBeforeARename(t, author)
	author.getGroup(id).NextAnnouncementRound = 0 // As after a join to a large group, the next post carries the name.
	post := author.sendText(id, "post")
	s.runUntilIdle()
	expectEqual(t, "roster", admin.describeRoster(id), "Admin* Pseudonym")
	expectEqual(t, "state", author.getState(post), MessageHeld)
	post = testutil.RequireValue(author.RetryMessage(post.ID))
	s.runUntilIdle()
	s.expectTexts(admin, id, "post")
	expectEqual(t, "the post's name", testutil.RequireValue(admin.GetMessage(post.ID)).SenderName, "Pseudonym")
}

func TestPausedConversationsExchangeNothingDuringTheReplay(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Legal")
	id := s.connectContacts(alice, bob)
	bob = s.openFilesFromBeforeARename(t, bob)
	bob.SetConversationsPaused(true)
	alice.sendText(id, "text")
	bob.sendText(id, "text")
	s.runRounds(30)
	testutil.RequireNoError(t, bob.SyncSettings(t.Context()))
	expectEqual(t, "name", bob.GetProfile().Name, "Pseudonym")
	s.expectTexts(alice, id, "text")
	s.expectTexts(bob, id, "text")
	bob.SetConversationsPaused(false)
	s.runUntilIdle()
	s.expectTexts(alice, id, "text", "text")
	s.expectTexts(bob, id, "text", "text")
}

func TestPausedRunKeepsTheNoticeOfExpiredTexts(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.SetConversationsPaused(true)
	alice.sendText(id, "text")
	s.runRounds(10)
	s.skipTime(10 * 24 * time.Hour)
	s.runRounds(4)
	s.restartMember(bob)
	s.skipDaysWithExpiry(23)
	expectEqual(t, "notices", bob.formatNotices(), string(NoticeMissedMessages))
}

func TestCopiedFilesRepeatNoRequestFromBeforeTheRename(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Legal")
	testutil.RequireValue(requester.AddContact(testutil.RequireValue(owner.CreateLink(LinkOptions{})).Code, "", ""))
	files := requester.takeBackup()
	s.runUntilIdle()
	testutil.PanicOnError(owner.DeclineRequest(s.getOnlyRequest(owner).ID))
	testutil.PanicOnError(requester.SetDisplayName("Pseudonym"))
	s.runUntilIdle()
	requester.isOffline = true
	s.openFileCopy(files)
	s.runUntilIdle()
	expectEqual(t, "request count", owner.countRequests(), 0)
}

func TestTextAfterAResealedRequestNeedsNoResend(t *testing.T) {
	s := newSimulation(t)
	owner := s.addMember("Owner")
	requester := s.openFilesFromBeforeARename(t, s.addMember("Legal"))
	id := testutil.RequireValue(requester.AddContact(testutil.RequireValue(owner.CreateLink(LinkOptions{IsSingleUse: true})).Code, "", "")).ID
	requester.sendText(id, "early")
	s.runUntilIdle()
	requester.isOffline = true
	s.acceptRequests(owner)
	s.expectTexts(owner, id, "early")
}
