package client

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// skipPastRetention runs only online for 36 days, so the earlier records expire. It then runs every member.
func (s *simulation) skipPastRetention(online ...*member) {
	s.runPastRetention(online...)
	s.runOnly(s.members...)
}

// runPastRetention runs only online for 36 days.
func (s *simulation) runPastRetention(online ...*member) {
	s.runOnly(online...)
	for range 6 {
		s.skipDaysWithExpiry(6)
		s.runOnly(online...)
	}
}

// generateTextWithoutProof returns an incompressible text that leaves no room for a proof in its record.
func generateTextWithoutProof(seed uint64) string {
	text, generator := make([]byte, 330), rand.New(rand.NewPCG(seed, 1))
	for index := range text {
		text[index] = byte('!' + generator.IntN(94))
	}
	return string(text)
}

func (m *member) getPinnedText(groupID string) string {
	if pinned := testutil.RequireValue(m.GetGroupPins(groupID)).Posts[0]; pinned.Message != nil {
		return pinned.Message.Text
	}
	return ""
}

func TestReturningAdminRemovesAMemberWhoseDepartureExpired(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Witness", "Leaver")
	admin, witness, leaver := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.runOnly(witness, leaver)
	s.runPastRetention(witness)
	s.runPastRetention(witness)
	s.runOnly(admin)
	expectEqual(t, "the size of the admin's roster", len(admin.getGroup(id).State.Roster), 2)
	s.runOnly(admin, witness)
	expectEqual(t, "the size of the witness's roster", len(witness.getGroup(id).State.Roster), 2)
}

func TestRequesterWhoseWelcomeExpiredGetsAnAnswer(t *testing.T) {
	for _, variant := range []string{"own link", "shared link", "later change", "query expires", "removed", "admin demoted"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 2, "Admin", "Other")
			admin, other, requester, expectedState := s.members[0], s.members[1], s.addMember("Requester"), ConversationActive
			link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id, IsShared: variant == "shared link"}))
			s.runUntilIdle()
			testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
			s.runUntilIdle()
			requester.isOffline = true
			s.acceptRequests(admin)
			switch variant {
			case "later change":
				testutil.PanicOnError(other.SetGroupDescription(id, "text"))
			case "removed":
				expectedState = ConversationReturned
				testutil.PanicOnError(other.RemoveGroupMember(id, requester.GetProfile().Member))
			case "admin demoted":
				expectedState = ConversationReturned
				testutil.PanicOnError(other.SetGroupAdmin(id, admin.GetProfile().Member, false))
			case "query expires":
				s.runPastRetention(admin, other)
				s.runPastRetention(requester)
			}
			if variant != "query expires" {
				s.runPastRetention(admin, other)
			}
			s.runOnly(s.members...)
			expectEqual(t, "the requester's state", requester.findConversation(id).State, expectedState)
			if expectedState == ConversationActive {
				other.sendText(id, "post")
				s.runUntilIdle()
				s.expectTexts(requester, id, "post")
				expectEqual(t, "the requester has a gap", len(testutil.RequireValue(requester.ListGaps(id))) > 0, true)
				expectEqual(t, "the admin's retained welcomes", len(admin.env.DB.ListKeys(schema.TableWelcomes.BuildKey())), 0)
			}
		})
	}
}

func TestReturningMemberRecoversExpiredState(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader := s.members[0], s.members[1]
	directID := s.connectContacts(admin, reader)
	poll := testutil.RequireValue(admin.CreatePoll(id, "question", []string{"yes", "no"}))
	s.runUntilIdle()
	reader.isOffline = true
	testutil.RequireValue(admin.Vote(poll.ID, 1))
	testutil.PanicOnError(cmp.Or(admin.SetGroupDescription(id, "text"), admin.RenameGroup(id, "Renamed"), admin.SetDisplayName("Renamed")))
	s.runPastRetention(admin)
	s.runOnly(reader)
	shown := testutil.RequireValue(reader.GetMessage(poll.ID))
	expectEqual(t, "whether the total is correct or marked", shown.LacksResponses || shown.Poll.Options[0].VoteCount == 1, true)
	expectEqual(t, "the description's state", testutil.RequireValue(reader.GetGroupPins(id)).Description.State, PinShown)
	expectEqual(t, "the group's name", reader.findConversation(id).DisplayName, "Renamed")
	expectEqual(t, "the admin's name", testutil.RequireValue(reader.ListGroupMembers(id))[0].DisplayName, "Renamed")
	s.runOnly(admin, reader)
	expectEqual(t, "the contact's name", reader.findConversation(directID).DisplayName, "Renamed")
}

func TestContactWhoseAcceptanceExpiredBecomesActive(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	id := testutil.RequireValue(requester.AddContact(testutil.RequireValue(owner.CreateLink(LinkOptions{})).Code, "", "")).ID
	s.runUntilIdle()
	requester.isOffline = true
	s.acceptRequests(owner)
	s.skipPastRetention(owner)
	expectEqual(t, "the requester's state", requester.findConversation(id).State, ConversationActive)
}

func TestRestoredProfileRecoversAnExpiredDescription(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader := s.members[0], s.members[1]
	backup := reader.takeBackup()
	testutil.PanicOnError(admin.SetGroupDescription(id, "text"))
	s.runPastRetention(admin)
	restored := s.replaceProfile(reader, backup)
	s.runOnly(restored)
	expectEqual(t, "the description's state", testutil.RequireValue(restored.GetGroupPins(id)).Description.State, PinShown)
}

func TestPostWhoseAuthorsProofExpiredIsShown(t *testing.T) {
	for _, isProofOmitted := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
		admin, reader, author := s.members[0], s.members[1], s.addMember("Author")
		reader.isOffline = true
		s.joinGroup(id, admin, author)
		s.exchangeTexts(id, "expired ", 1, author)
		s.skipDaysWithExpiry(12)
		if isProofOmitted { // As the fourth release does.
			author.getGroup(id).NextProofRound = s.round + 100
		}
		texts := []string{generateTextWithoutProof(1), generateTextWithoutProof(2)}
		author.sendText(id, texts[0])
		author.sendText(id, texts[1])
		s.runOnly(admin, author)
		for range 2 {
			s.runOnly(admin)
			s.skipDaysWithExpiry(12)
		}
		s.runOnly(admin, reader)
		if isProofOmitted {
			s.expectTexts(reader, id)
			s.runOnly(s.members...)
		}
		s.expectTexts(reader, id, texts...)
		expectEqual(t, "the count of withheld posts", len(reader.env.DB.ListKeys(schema.TableWithheldPosts.BuildKey())), 0)
	}
}

func TestRestoredAuthorDoesNotRevertAPinToATextBeforeAnExpiredEdit(t *testing.T) {
	for _, variant := range []string{"author online", "profile lost", "all offline"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
			admin, reader := s.members[0], s.members[1]
			post := admin.sendText(id, "meet at 5")
			s.runUntilIdle()
			testutil.PanicOnError(cmp.Or(admin.PinMessage(post.ID), admin.RenameGroup(id, "first")))
			s.runUntilIdle()
			backup := admin.takeBackup()
			testutil.RequireValue(admin.EditMessage(post.ID, "meet at 7"))
			testutil.PanicOnError(cmp.Or(admin.RenameGroup(id, "second"), admin.SetGroupDescription(id, "text")))
			s.runOnly(admin, reader)
			s.runPastRetention(map[string][]*member{"author online": {admin, reader}, "profile lost": {reader}}[variant]...)
			restored := s.replaceProfile(admin, backup)
			testutil.PanicOnError(restored.ConfirmRestore())
			s.runOnly(restored)
			if variant != "all offline" {
				expectEqual(t, "the author's pinned text", restored.getPinnedText(id), "meet at 7")
			}
			s.runOnly(restored, reader)
			newcomer := s.addMember("Newcomer")
			s.joinGroup(id, restored, newcomer)
			s.runOnly(restored, reader, newcomer)
			for _, m := range []*member{restored, reader, newcomer} {
				expectEqual(t, "the pinned text of "+m.env.Profile.Name, m.getPinnedText(id), "meet at 7")
				expectEqual(t, "the group's name for "+m.env.Profile.Name, m.findConversation(id).DisplayName, "second")
				expectEqual(t, "the description's state", testutil.RequireValue(m.GetGroupPins(id)).Description.State, PinShown)
			}
			testutil.RequireValue(restored.EditMessage(post.ID, "meet at 9"))
			s.runOnly(restored, reader, newcomer)
			expectEqual(t, "the pinned text after another edit", newcomer.getPinnedText(id), "meet at 9")
		})
	}
}

func TestReturningAdminLearnsOfAnExpiredDecline(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Decliner", "Absent")
	decliner, absent, requester := s.members[0], s.members[1], s.addMember("Requester")
	link := testutil.RequireValue(decliner.CreateLink(LinkOptions{GroupID: id, IsShared: true}))
	s.runUntilIdle()
	testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
	s.runUntilIdle()
	expectEqual(t, "the request count before the absence", len(testutil.RequireValue(absent.ListRequests())), 1)
	testutil.PanicOnError(decliner.DeclineRequest(testutil.RequireValue(decliner.ListRequests())[0].ID))
	s.runPastRetention(decliner)
	s.runPastRetention(decliner)
	s.runOnly(absent)
	expectEqual(t, "the request count after the absence", len(testutil.RequireValue(absent.ListRequests())), 0)
}
