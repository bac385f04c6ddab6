package client

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

// expectGroupIssue takes the result of a check whose correct result is expected.
func expectGroupIssue[T comparable](t *testing.T, knownIssue string, actual, expected T) {
	t.Helper()
	var err error
	if actual != expected {
		err = fmt.Errorf("the result is %v, expected %v", actual, expected)
	}
	testutil.ExpectFailure(t, knownIssue, err)
}

func TestLostRemovalHoldsWhileItsWitnessesAreOffline(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Removed")
	admin, poster, removed, backupRound := s.members[0], s.members[1], s.members[2], s.round
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	s.restoreServers(backupRound)
	poster.sendText(id, "after the removal")
	s.runOnly(poster, removed)
	expectGroupIssue(t, "a lost removal holds only once a member who saw it has been online", len(removed.listTexts(id)), 0)
}

func TestReaderRefusesAPostBeforeALostRemovalIsRepeated(t *testing.T) {
	s, post := postBeforeRetransmission(t, (*simulation).restoreServers, removeAuthor)
	reader := s.members[2]
	s.runOnly(reader)
	expectGroupIssue(t, "a lost removal holds only once a member who saw it has been online", len(reader.listTexts(post.ConversationID)), 0)
}

func TestExpiredRemovalHoldsWhileNoAdminRenewsIt(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Removed", "Reader")
	admin, removed, reader := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	admin.isOffline = true
	s.skipDaysWithExpiry(33)
	removed.env.Clock.IndexRound, removed.env.Clock.BroadcastRound = s.round, s.round // Its client ignores the absence.
	removed.sendText(id, "after the removal")
	s.runOnly(removed, reader)
	expectGroupIssue(t, "a member misses an expired change that no admin has renewed", len(reader.listTexts(id)), 0)
}

func TestLateAdminLeavesTheWholeTimeToReportAnAbsentAuthor(t *testing.T) {
	s, post := postBeforeLateWelcome(t, 1)
	admin, joiner := s.members[0], s.members[2]
	s.runOnly(admin, joiner)
	expectGroupIssue(t, "a late admin shortens a new member's time to report an absent author's posts",
		s.hasWholeReportingTime(joiner, post), true)
}

func TestMemberAndHopCannotReplayAPostToALaterMember(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Author", "Replayer")
	author, replayer, newcomer := s.members[0], s.members[1], s.addMember("Newcomer")
	author.sendText(id, "before the addition")
	// Every reader of the post has its fragments and its seed.
	sent := schema.NewSentEnvelope(author.outbox.ListEntries(author.conversations.Table.ByID[schema.ParseID(id)], schema.RoutePost)[0])
	s.runUntilIdle()
	s.joinGroup(id, author, newcomer)
	accountKey := replayer.env.Profile.MemberKey
	s.claimMemberKey(replayer, author)
	replayer.env.Profile.MemberKey = accountKey
	testutil.PanicOnError(replayer.env.DB.Run(func() error { replayer.outbox.RetransmitEnvelope(*sent); return nil }))
	s.runRounds(10)
	expectGroupIssue(t, "with a hop's help, a member can replay another's post to a later member", len(newcomer.listTexts(id)), 0)
}

// Nobody knows the private half of a hash, so nobody can sign for an audience that has it, and only the author can have made a proof.
func TestAuthorProofIsDeniableWithAKeyThatIsAHash(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author := s.members[0], s.members[1]
	listed := group.Member{MemberKey: s.addMember("Listed").env.Profile.MemberKey, AuthorKey: sha256.Sum256(nil)}
	for franking.ValidatePublicKey(listed.AuthorKey) != nil {
		listed.AuthorKey = sha256.Sum256(listed.AuthorKey[:])
	}
	testutil.PanicOnError(admin.updateConversation(id, func(conversation *schema.Conversation) error {
		admin.groupintents.Intents.AddIntent(conversation, schema.Intent{
			Kind: schema.IntentAdd, Member: listed, WelcomeRoute: schema.Route{Kind: schema.RouteWelcome},
		})
		return nil
	}))
	s.runUntilIdle()
	conversation := author.conversations.Table.ByID[schema.ParseID(id)]
	state := conversation.Group.State
	entry, _ := state.FindMember(author.env.Profile.MemberKey)
	isTransferable := state.FindRole(listed) != group.RoleNone &&
		state.VerifyAuthor(conversation.ID[:], entry, authentication.ProveAuthor(&author.env.Profile, conversation))
	expectGroupIssue(t, "an admin can make later author proofs convincing to outsiders", isTransferable, false)
}

func TestLostWelcomeOfAnEarlierReleaseIsWrittenAgain(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, requester := s.members[0], s.addMember("Requester")
	s.requestToJoin(id, admin, requester)
	backupRound := s.round
	requester.isOffline = true
	s.acceptRequests(admin)
	testutil.PanicOnError(admin.updateConversation(id, func(conversation *schema.Conversation) error {
		for _, sent := range admin.outbox.ListSentEnvelopes(conversation) {
			if sent.Value.Route.Kind != schema.RoutePost { // Earlier releases retained no other envelope of an admin.
				admin.env.DB.Delete(sent.Value.BuildKey())
			}
		}
		return nil
	}))
	s.restoreServers(backupRound)
	s.runOnly(admin, requester)
	state := requester.findConversation(id).State
	s.requestToJoin(id, admin, requester)
	expectEqual(t, "state after another request", requester.findConversation(id).State, ConversationActive)
	expectGroupIssue(t, "a lost welcome from before the admin's upgrade is not written again", state, ConversationActive)
}
