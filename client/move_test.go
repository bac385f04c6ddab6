package client

import (
	"io"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// readBackup returns the items of an encrypted backup.
func readBackup(backup io.Reader, passphrase string) (items []backupItem, _ error) {
	_, err := readBackupFile(backup, passphrase, func(item backupItem) { items = append(items, item) })
	return items, err
}

func (m *member) listMoveItems() (items []backupItem) {
	testutil.PanicOnError(m.scanBackupItems(true, func(item backupItem) error {
		items = append(items, item)
		return nil
	}))
	return items
}

// takeMoveBackup is WriteMoveBackup without the encryption.
func (m *member) takeMoveBackup() []backupItem {
	m.isOffline = true
	return m.listMoveItems()
}

func (s *simulation) moveMember(m *member) *member { return s.restoreItems(m.takeMoveBackup()) }

func (m *member) countGroupMembers(groupID string) int {
	return len(testutil.RequireValue(m.ListGroupMembers(groupID)))
}

func TestMoveRefusesEveryLaterChange(t *testing.T) {
	_, _, bob, id := newContactPair(t)
	bob.takeMoveBackup()
	expectError(t, getError(bob.Send(id, "after the copy")), ErrNotAllowed)
	expectError(t, bob.SetDisplayName("Robert"), ErrNotAllowed)
	testutil.RequireNoError(t, bob.Close())
}

func TestMoveSendsTheWorkOfEveryRound(t *testing.T) {
	for roundCount := range 10 {
		s, alice, bob, directID := newContactPair(t)
		carol, dave := s.addMember("Carol"), s.addMember("Dave")
		id := s.createGroup(alice, bob, carol)
		alice.takeBackup()
		testutil.RequireValue(dave.JoinGroup(testutil.RequireValue(alice.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
		s.runUntilIdle()
		testutil.PanicOnError(alice.RemoveGroupMember(id, bob.GetProfile().Member))
		testutil.RequireValue(alice.AcceptRequest(testutil.RequireValue(alice.ListRequests())[0].ID, ""))
		testutil.PanicOnError(alice.SetGroupDescription(id, "Rules"))
		alice.sendText(id, "before the move")
		alice.sendText(directID, "direct")
		s.runRounds(roundCount)
		alice = s.moveMember(alice)
		if roundCount%2 == 0 {
			alice = s.moveMember(alice)
		}
		alice.sendText(id, "after the move")
		s.runUntilIdle()
		s.expectTexts(bob, id)
		s.expectTexts(bob, directID, "direct")
		for _, m := range []*member{alice, carol, dave} {
			s.expectTexts(m, id, "before the move", "after the move")
			expectEqual(t, "description", testutil.RequireValue(m.GetGroupPins(id)).Description.Message.Text, "Rules")
		}
		expectEqual(t, "notices and gaps", alice.formatNotices()+alice.formatGaps(directID), "")
	}
}

func TestSecondRestoreOfAMoveRepeatsNothing(t *testing.T) {
	s, alice, bob, directID := newContactPair(t)
	id := s.createGroup(alice, bob)
	testutil.PanicOnError(alice.SetAnnouncementOnly(id, true))
	testutil.PanicOnError(alice.SetGroupTimer(id, time.Hour))
	text := alice.sendText(directID, "cancelled on the first device")
	backup := alice.takeMoveBackup()
	first := s.restoreItems(backup)
	testutil.RequireValue(first.CancelMessage(text.ID))
	s.runUntilIdle()
	testutil.PanicOnError(first.SetAnnouncementOnly(id, false))
	second := s.replaceProfile(first, backup)
	s.runRounds(4)
	s.expectTexts(bob, directID)
	expectEqual(t, "the text's state", second.getState(text), MessageHeld)
	expectEqual(t, "the restriction", bob.findConversation(id).IsAnnouncementOnly, false)
	changes := testutil.RequireValue(second.ListGroupChanges(id))
	last := changes[len(changes)-1]
	expectEqual(t, "the last outcome", [2]string{string(last.Kind), string(last.Cause)}, [2]string{"set_announcement_only", "restored"})
}

func TestRestoreReportsAnUnsentChangeOnlyIfTheGroupLacksIt(t *testing.T) {
	for wasSent, expected := range map[bool]string{false: "change_failed restored", true: "restored"} {
		s, alice, bob, _ := newContactPair(t)
		id := s.createGroup(alice, bob)
		testutil.PanicOnError(alice.RemoveGroupMember(id, bob.GetProfile().Member))
		backup := alice.takeBackup()
		alice.isOffline = !wasSent
		alice = s.replaceProfile(alice, backup)
		s.runRounds(4)
		expectEqual(t, "notices", alice.formatNotices(), expected)
	}
}

func TestPostAfterASecondRestoreOfAMoveNeverReachesARemovedMember(t *testing.T) {
	for _, isRemovalInBackup := range []bool{false, true} {
		s, alice, bob, _ := newContactPair(t)
		carol := s.addMember("Carol")
		id := s.createGroup(alice, bob, carol)
		removeBob := func(admin *member) { testutil.PanicOnError(admin.RemoveGroupMember(id, bob.GetProfile().Member)) }
		if isRemovalInBackup {
			removeBob(alice)
		}
		backup := alice.takeMoveBackup()
		first := s.restoreItems(backup)
		s.runRounds(1) // It logs its run, and writes nothing else.
		first.isOffline = true
		second := s.restoreItems(backup)
		if !isRemovalInBackup {
			removeBob(second)
		}
		post := second.sendText(id, "after the removal")
		s.runUntilIdle()
		s.expectTexts(bob, id)
		expected := map[bool]MessageState{false: MessageDelivered, true: MessageHeld}[isRemovalInBackup]
		expectEqual(t, "the post's state", second.getState(post), expected)
		expectEqual(t, "the removal has failed", second.hasNoticeKind(NoticeChangeFailed), isRemovalInBackup)
	}
}

func TestMoveSendsARenamedRequestBeforeTheConfirmation(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Former name")
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", ""))
	requester.takeBackup()
	testutil.PanicOnError(requester.SetDisplayName("New name"))
	s.moveMember(requester)
	s.runUntilIdle()
	expectEqual(t, "the requester's name", testutil.RequireValue(owner.ListRequests())[0].Name, "New name")
}
