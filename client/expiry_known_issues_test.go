package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// skipPastRetention runs only online for 36 days, so the earlier records expire. It then runs every member.
func (s *simulation) skipPastRetention(online ...*member) {
	s.runOnly(online...)
	for range 3 {
		s.skipDaysWithExpiry(12)
		s.runOnly(online...)
	}
	s.runOnly(s.members...)
}

func compareExpectedValue[T comparable](description string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %+v, expected %+v", description, actual, expected)
	}
	return nil
}

func TestReturningAdminRemovesAMemberWhoseDepartureExpired(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Witness", "Leaver")
	admin, witness, leaver := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(leaver.LeaveGroup(id))
	s.skipPastRetention(witness, leaver)
	s.exchangeTexts(id, "text ", 2, admin, witness)
	expectEqual(t, "the witness's member count", len(testutil.RequireValue(witness.ListGroupMembers(id))), 2)
	testutil.ExpectFailure(t, "a departure expires while every admin is away",
		compareExpectedValue("the admin's member count", len(testutil.RequireValue(admin.ListGroupMembers(id))), 2))
}

func TestRequesterWhoseWelcomeExpiredJoins(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member")
	admin, requester := s.members[0], s.addMember("Requester")
	testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runUntilIdle()
	requester.isOffline = true
	s.acceptRequests(admin)
	s.skipPastRetention(s.members[:2]...)
	expectEqual(t, "the admin's member count", len(testutil.RequireValue(admin.ListGroupMembers(id))), 3)
	testutil.ExpectFailure(t, "a requester whose welcome has expired stays pending",
		compareExpectedValue("the requester's state", requester.findConversation(id).State, ConversationActive))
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
	s.skipPastRetention(admin)
	admin.sendText(id, "post")
	admin.sendText(directID, "text")
	s.runUntilIdle()
	shown := testutil.RequireValue(reader.GetMessage(poll.ID))
	expectEqual(t, "whether the total is correct or marked", shown.LacksResponses || shown.Poll.Options[0].VoteCount == 1, true)
	for _, err := range []error{
		compareExpectedValue("the description's state", testutil.RequireValue(reader.GetGroupPins(id)).Description.State, PinShown),
		compareExpectedValue("the group's name", reader.findConversation(id).DisplayName, "Renamed"),
		compareExpectedValue("the contact's name", reader.findConversation(directID).DisplayName, "Renamed"),
	} {
		testutil.ExpectFailure(t, "pins and names are not recovered once their records have expired", err)
	}
}

func TestRestoredProfileRecoversAnExpiredDescription(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader := s.members[0], s.members[1]
	backup := reader.takeBackup()
	testutil.PanicOnError(admin.SetGroupDescription(id, "text"))
	s.skipPastRetention(admin, reader)
	restored := s.replaceProfile(reader, backup)
	s.runOnly(admin, restored)
	testutil.ExpectFailure(t, "pins and names are not recovered once their records have expired",
		compareExpectedValue("the description's state", testutil.RequireValue(restored.GetGroupPins(id)).Description.State, PinShown))
}

func TestPostWhoseAuthorsProofExpiredIsShownAfterTheNextProof(t *testing.T) {
	const textSize = 330 // An incompressible text of this size leaves no room for a proof.
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader, author := s.members[0], s.members[1], s.addMember("Author")
	reader.isOffline = true
	s.joinGroup(id, admin, author)
	s.exchangeTexts(id, "expired ", 1, author)
	s.skipDaysWithExpiry(12)
	text, generator := make([]byte, textSize), rand.New(rand.NewPCG(1, 1))
	for index := range text {
		text[index] = byte('!' + generator.IntN(94))
	}
	author.sendText(id, string(text))
	for range 2 {
		s.runOnly(admin, author)
		s.skipDaysWithExpiry(12)
	}
	s.runOnly(s.members...)
	author.sendText(id, "with a proof")
	s.runUntilIdle()
	testutil.ExpectFailure(t, "a post is dropped if its author's earlier proofs have expired",
		reader.compareTexts(id, string(text), "with a proof"))
}

func TestOutageDoesNotExpireATimelyReport(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	text := alice.sendText(id, "threat")
	s.runUntilIdle()
	s.skipDaysWithExpiry(29)
	testutil.RequireValue(bob.SubmitReport(text.ID, CategoryThreat))
	s.skipDaysWithExpiry(4) // No round runs during those days.
	report := testutil.RequireValue(franking.ParseReport(s.intake[0].Report))
	testutil.ExpectFailure(t, "an outage of over two days expires a report that was submitted in time",
		compareExpectedValue("whether the report is stored within directory.ReportWindow",
			s.intake[0].round <= report.Round+s.network.CountRounds(directory.ReportWindow), true))
}

func TestRestoredAuthorDoesNotRevertAPinToATextBeforeAnExpiredEdit(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader := s.members[0], s.members[1]
	post := admin.sendText(id, "meet at 5")
	s.runUntilIdle()
	testutil.PanicOnError(admin.PinMessage(post.ID))
	s.runUntilIdle()
	backup := admin.takeBackup()
	testutil.RequireValue(admin.EditMessage(post.ID, "meet at 7"))
	s.skipPastRetention(admin, reader)
	getPinnedText := func() string { return testutil.RequireValue(reader.GetGroupPins(id)).Posts[0].Message.Text }
	expectEqual(t, "the pinned text before the restore", getPinnedText(), "meet at 7")
	restored := s.replaceProfile(admin, backup)
	testutil.PanicOnError(restored.ConfirmRestore())
	s.joinGroup(id, restored, s.addMember("Newcomer"))
	testutil.ExpectFailure(t, "a restored author reverts its pin to the text from before an expired edit",
		compareExpectedValue("the pinned text", getPinnedText(), "meet at 7"))
}
