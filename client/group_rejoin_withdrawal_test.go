package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// rejoinScenario has a former member who holds a threat, and has asked to join again.
type rejoinScenario struct {
	*simulation
	admin, former *member
	threat        Message
	id            string
	// backupBeforeRequest follows the end of the membership.
	backupBeforeRequest []backupItem
}

func newRejoinScenario(t *testing.T, isRemoved bool) *rejoinScenario {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Former")
	r := &rejoinScenario{simulation: s, admin: s.members[0], former: s.members[1], id: id}
	r.threat = s.sendDelivered(r.admin, id, "threat")
	if isRemoved {
		testutil.PanicOnError(r.admin.RemoveGroupMember(id, r.former.GetProfile().Member))
	} else {
		testutil.PanicOnError(r.former.LeaveGroup(id))
	}
	s.runUntilIdle()
	r.backupBeforeRequest = r.former.takeBackup()
	s.requestToJoin(id, r.admin, r.former)
	return r
}

func (r *rejoinScenario) expectOutside(expected ConversationState) {
	r.t.Helper()
	r.runRounds(20)
	r.runUntilIdle()
	expectEqual(r.t, "the state", r.former.findConversation(r.id).State, expected)
	expectEqual(r.t, "the roster", r.admin.describeRoster(r.id), "Admin*")
	expectEqual(r.t, "the number of requests", len(testutil.RequireValue(r.admin.ListRequests())), 0)
	r.expectVerifiedReport(r.former, r.threat.ID, r.admin.GetProfile().Member, "threat")
}

func TestWithdrawalKeepsTheEarlierHistory(t *testing.T) {
	for isRemoved, expected := range map[bool]ConversationState{true: ConversationRemoved, false: ConversationLeft} {
		r := newRejoinScenario(t, isRemoved)
		backupRound := r.round
		testutil.PanicOnError(r.former.WithdrawGroupRequest(r.id))
		r.restartMember(r.former)
		r.expectOutside(expected)
		expectError(t, r.former.WithdrawGroupRequest(r.id), ErrNotAllowed)
		r.restoreServers(backupRound)
		r.expectOutside(expected)

		r.joinGroup(r.id, r.admin, r.former)
		r.sendDelivered(r.admin, r.id, "welcome")
		r.expectTexts(r.former, r.id, "threat", "welcome")
	}
}

func TestMemberLeavesIfAnAcceptancePrecedesItsWithdrawal(t *testing.T) {
	r := newRejoinScenario(t, true)
	r.former.isOffline = true
	r.acceptRequests(r.admin)
	testutil.PanicOnError(r.former.WithdrawGroupRequest(r.id))
	r.former.isOffline = false
	r.expectOutside(ConversationLeft)
}

func TestRestoreKeepsAWithdrawalAndTheEarlierHistory(t *testing.T) {
	for _, isBackupEarlier := range []bool{false, true} {
		for _, isAcceptedFirst := range []bool{false, true} {
			r := newRejoinScenario(t, true)
			backup, expected := r.former.takeBackup(), ConversationRemoved
			if isBackupEarlier {
				backup = r.backupBeforeRequest
			}
			if r.admin.isOffline = true; isAcceptedFirst { // The lost profile never reads the welcome.
				testutil.RequireValue(r.admin.AcceptRequest(r.getOnlyRequest(r.admin).ID, ""))
				r.runOnly(r.admin)
				r.former.SetConversationsPaused(true)
				expected = ConversationLeft
			}
			testutil.PanicOnError(r.former.WithdrawGroupRequest(r.id))
			r.former.isOffline = false
			r.runRounds(20)
			r.former.isOffline = true
			r.former = r.restoreItems(backup)
			r.admin.isOffline = false
			r.expectOutside(expected)
		}
	}
}

func TestWithdrawnRequestEndsWithItsChatOrItsLifetime(t *testing.T) {
	r := newRejoinScenario(t, false)
	testutil.PanicOnError(r.former.WithdrawGroupRequest(r.id))
	r.skipDaysOnline(66)
	expectEqual(t, "the state", r.former.findConversation(r.id).State, ConversationLeft)
	expectEqual(t, "the profile has the author's key", r.former.conversations.Table.ByID[schema.ParseID(r.id)].Group.AuthorSeed != [32]byte{},
		false)
	r.expectTexts(r.former, r.id, "threat")

	r = newRejoinScenario(t, false)
	r.former.isOffline = true
	r.acceptRequests(r.admin)
	testutil.PanicOnError(r.former.WithdrawGroupRequest(r.id))
	testutil.PanicOnError(r.former.DeleteConversation(r.id))
	r.runOnly(r.members...)
	expectError(t, getError(r.former.GetMessage(r.threat.ID)), ErrNotFound)
	expectEqual(t, "the roster", r.admin.describeRoster(r.id), "Admin*")
}
