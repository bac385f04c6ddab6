package client

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// forEachBackupTime runs test with the names of the times at which it takes a backup, and restores the one with backupTime.
func forEachBackupTime(t *testing.T, backupTimes []string, test func(t *testing.T, backupTime string)) {
	for _, backupTime := range backupTimes {
		t.Run(backupTime, func(t *testing.T) { test(t, backupTime) })
	}
}

// runDays keeps the online members' logs current for dayCount days, a multiple of 11.
func (s *simulation) runDays(dayCount int) {
	for range dayCount / 11 {
		s.skipDaysWithExpiry(11)
	}
}

func (m *member) expectNoPlaintext(t tester, secrets ...string) {
	t.Helper()
	for _, item := range m.copyItems() {
		for _, secret := range secrets {
			if bytes.Contains(item.Key, []byte(secret)) || bytes.Contains(item.Value, []byte(secret)) {
				t.Fatalf("table %d of the profile holds %q", item.Key[0], secret)
			}
		}
	}
}

func TestRestoreKeepsADeletedTextDeleted(t *testing.T) {
	forEachBackupTime(t, []string{"before the texts", "before the deletion", "33 days before"}, func(t *testing.T, backupTime string) {
		for _, isGroup := range []bool{false, true} {
			s, alice, bob, id := newContactPair(t)
			if isGroup {
				id = s.createGroup(alice, bob)
			}
			backup := bob.takeBackup()
			s.exchangeTexts(id, "secret ", 2, alice, bob)
			texts := s.exchangeTexts(id, "kept ", 2, alice, bob)
			if backupTime != "before the texts" {
				backup = bob.takeBackup()
			}
			for _, message := range testutil.RequireValue(bob.ListMessages(id, Page{}))[:2] {
				testutil.PanicOnError(bob.DeleteMessage(message.ID))
			}
			if s.runUntilIdle(); backupTime == "33 days before" {
				s.runDays(33)
			}
			bob = s.replaceProfile(bob, backup)
			s.expectTexts(bob, id, texts...)
			bob.expectNoPlaintext(t, "secret 0", "secret 1")
		}
	})
}

func TestRestoreKeepsADeletedChatDeleted(t *testing.T) {
	backupTimes := []string{"before the chat", "before the texts", "before the deletion", "33 days before"}
	forEachBackupTime(t, backupTimes, func(t *testing.T, backupTime string) {
		for _, isGroup := range []bool{false, true} {
			s := newSimulation(t)
			alice, bob := s.addMember("Alice"), s.addMember("Bob")
			backups, id := map[string][]backupItem{"before the chat": bob.takeBackup()}, s.connectContacts(alice, bob)
			if isGroup {
				id = s.createGroup(alice, bob)
			}
			testutil.PanicOnError(bob.SetLocalName(id, "secret nickname"))
			backups["before the texts"] = bob.takeBackup()
			s.exchangeTexts(id, "secret ", 2, alice, bob)
			backups["before the deletion"], backups["33 days before"] = bob.takeBackup(), bob.takeBackup()
			if isGroup {
				testutil.PanicOnError(bob.LeaveGroup(id))
				s.runUntilIdle()
			}
			testutil.PanicOnError(bob.DeleteConversation(id))
			if s.runUntilIdle(); backupTime == "33 days before" {
				s.runDays(33)
			}
			bob = s.replaceProfile(bob, backups[backupTime])
			expectEqual(t, "state and request count", fmt.Sprint(findModelConversation(bob, id).State, bob.countRequests()), "0")
			bob.expectNoPlaintext(t, "secret 0", "secret 1", "secret nickname")
			if !isGroup {
				texts := s.exchangeTexts(id, "later ", 1, alice)
				s.acceptRequests(bob)
				s.expectTexts(bob, id, texts...)
			}
		}
	})
}

func TestRestoreKeepsTheTextsThatFollowedADeletedChat(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.exchangeTexts(id, "deleted ", 2, alice, bob)
	backup := bob.takeBackup()
	bob.isOffline = true
	texts := s.exchangeTexts(id, "unread at the deletion ", 1, alice)
	testutil.PanicOnError(bob.DeleteConversation(id))
	bob.isOffline = false
	s.acceptRequests(bob)
	texts = append(texts, s.exchangeTexts(id, "later ", 2, bob, alice)...)
	s.expectTexts(s.replaceProfile(bob, backup), id, texts...)
}

func TestDeletedPendingGroupLeavesNoName(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Removed")
	admin, removed := s.members[0], s.members[1]
	removed.takeBackup()
	testutil.PanicOnError(admin.RenameGroup(id, "Rent strike"))
	s.runUntilIdle()
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	testutil.RequireValue(removed.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "committee", ""))
	s.runUntilIdle()
	testutil.PanicOnError(removed.DeleteConversation(id))
	removed.expectNoPlaintext(t, "Rent strike", "committee")
}

func TestOldBackupSendsNoPostToAnEndedMembershipsRoster(t *testing.T) {
	for _, variant := range []string{"joined again", "deleted the chat"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver", "Removed")
			admin, leaver, removed := s.members[0], s.members[1], s.members[2]
			backup := leaver.takeBackup()
			removed.isOffline = true
			testutil.PanicOnError(leaver.LeaveGroup(id))
			s.runUntilIdle()
			testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
			if s.runUntilIdle(); variant == "joined again" {
				s.joinGroup(id, admin, leaver)
			} else {
				testutil.PanicOnError(leaver.DeleteConversation(id))
			}
			s.runOnly(leaver)
			s.runDays(33)
			leaver = s.replaceProfile(leaver, backup)
			_, _ = leaver.Send(id, "post") // A membership that has ended refuses it.
			s.runOnly(leaver, removed)
			s.expectTexts(removed, id)
			if variant == "deleted the chat" {
				expectEqual(t, "state", findModelConversation(leaver, id).State, "")
			}
		})
	}
}

func TestRestoreListsTheRequestsOfARevokedGroupLink(t *testing.T) {
	for _, isBackupLater := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin := s.members[0]
		link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id}))
		backup := admin.takeBackup()
		admin.isOffline = true
		testutil.RequireValue(s.addMember("Early").JoinGroup(link.Code, "", ""))
		s.runUntilIdle()
		if testutil.PanicOnError(admin.RevokeLink(link.ID)); isBackupLater {
			backup = admin.takeBackup()
		} else { // The profile logs the revocation, and is lost before it reads the link.
			admin.SetConversationsPaused(true)
			admin.isOffline = false
			s.runRounds(10)
			admin.isOffline = true
		}
		testutil.RequireValue(s.addMember("Late").JoinGroup(link.Code, "", ""))
		admin = s.replaceProfile(admin, backup)
		testutil.PanicOnError(admin.ConfirmRestore())
		s.runUntilIdle()
		expectEqual(t, "requester", s.getOnlyRequest(admin).Name, "Early")
	}
}

func TestRestoreKeepsTheNicknameOfAGroupAfterAWithdrawal(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, joiner := s.members[0], s.addMember("Joiner")
	link, backup := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})), joiner.takeBackup()
	testutil.RequireValue(joiner.JoinGroup(link.Code, "", ""))
	s.runUntilIdle()
	testutil.PanicOnError(joiner.DeleteConversation(id))
	s.acceptRequests(admin)
	testutil.RequireValue(joiner.JoinGroup(link.Code, "union", ""))
	s.acceptRequests(admin)
	restored := findModelConversation(s.replaceProfile(joiner, backup), id)
	expectEqual(t, "state and nickname", fmt.Sprint(restored.State, " ", restored.Name), "active union")
}

func TestRestoreKeepsAWithdrawal(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin, joiner := s.members[0], s.addMember("Joiner")
	testutil.RequireValue(joiner.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runUntilIdle()
	backup := joiner.takeBackup()
	testutil.PanicOnError(joiner.DeleteConversation(id))
	joiner = s.replaceProfile(joiner, backup)
	s.acceptRequests(admin)
	expectEqual(t, "state and roster", fmt.Sprint(findModelConversation(joiner, id).State, admin.describeRoster(id)), "Admin*")
}

// copyAsRelease1 returns the files or the backup that the first release would have for m, which has no log.
func (m *member) copyAsRelease1() []backupItem {
	firstProofRound := m.env.Profile.FirstProofRound
	setProofRound := func(round uint64) {
		testutil.PanicOnError(m.env.DB.Run(func() error {
			m.env.Profile.FirstProofRound, m.env.Profile.BlockHistory = round, nil
			m.env.DB.SaveRecord(&m.env.Profile)
			return nil
		}))
	}
	setProofRound(0)
	defer setProofRound(firstProofRound)
	return slices.DeleteFunc(m.copyItems(), func(item backupItem) bool { return item.Key[0] == 46 })
}

// upgradeFiles stops running, and runs files of the first release until they are idle.
func (s *simulation) upgradeFiles(running *member, files []backupItem) *member {
	running.isOffline = true
	upgraded := s.openFileCopy(files)
	upgraded.takeBackup()
	s.runRounds(2)
	s.runUntilIdle()
	return upgraded
}

func TestOlderFilesOfRelease1EndNoBlock(t *testing.T) {
	for _, onlineRoundCount := range []int{0, 5} {
		for _, isBackup := range []bool{false, true} {
			s, alice, bob, _ := newContactPair(t)
			if onlineRoundCount > 0 || !isBackup { // Otherwise nothing distinguishes this from an unblocking: see the journal.
				alice.setMemberBlocked(s.addMember("Carol"), true)
			}
			older := alice.copyAsRelease1()
			s.runRounds(onlineRoundCount)
			alice.setMemberBlocked(bob, true)
			newer := alice.copyAsRelease1()
			if alice = s.upgradeFiles(alice, older); isBackup {
				alice = s.replaceProfile(alice, newer)
			} else {
				alice = s.upgradeFiles(alice, newer)
			}
			expectEqual(t, "the block applies", isModelBlocking(alice, bob), true)
		}
	}
}

func TestBackupOfRelease1ReturnsNoEndedBlockOrNickname(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	alice.setMemberBlocked(bob, true)
	testutil.PanicOnError(alice.SetLocalName(id, "former"))
	older := alice.copyAsRelease1()
	s.runRounds(5)
	alice.setMemberBlocked(bob, false)
	testutil.PanicOnError(alice.SetLocalName(id, "current"))
	newer := alice.copyAsRelease1()
	for _, backup := range [][]backupItem{newer, older} {
		alice = s.replaceProfile(alice, backup)
		expectEqual(t, "block and nickname", fmt.Sprint(isModelBlocking(alice, bob), " ", alice.findConversation(id).Name), "false current")
	}
}

func TestBackupsOfRelease1GiveNoNicknameToItsFormerHolder(t *testing.T) {
	for _, onlineRoundCount := range []int{0, 5} {
		for _, isNewerFirst := range []bool{false, true} {
			s, alice, _, formerID := newContactPair(t)
			currentID := s.connectContacts(alice, s.addMember("Carol"))
			testutil.PanicOnError(alice.SetLocalName(formerID, "lawyer"))
			backups := [][]backupItem{alice.copyAsRelease1()}
			s.runRounds(onlineRoundCount)
			testutil.PanicOnError(alice.SetLocalName(formerID, "former"))
			testutil.PanicOnError(alice.SetLocalName(currentID, "lawyer"))
			if backups = append(backups, alice.copyAsRelease1()); isNewerFirst {
				slices.Reverse(backups)
			}
			alice = s.replaceProfile(s.replaceProfile(alice, backups[0]), backups[1])
			if onlineRoundCount == 0 { // Nothing orders the two backups.
				currentID = ""
			}
			expectEqual(t, "holder of the nickname", findModelConversation(alice, "lawyer").ID, currentID)
		}
	}
}

func TestRestoreRecoversAGroupThatWasJoinedBeforeTheLog(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	backup := bob.copyAsRelease1()
	id := s.createGroup(alice, bob)
	bob = s.upgradeFiles(bob, bob.copyAsRelease1())
	texts := s.exchangeTexts(id, "post ", 2, alice, bob)
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "state", findModelConversation(bob, id).State, ConversationActive)
	s.expectTexts(bob, id, append(texts, s.exchangeTexts(id, "later ", 2, alice, bob)...)...)
	expectEqual(t, "gaps", bob.formatGaps(id), "restored")
}

func TestRestoreRecoversAGroupThatWasJoinedLongAgo(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	backup := bob.takeBackup()
	id := s.createGroup(alice, bob)
	s.runDays(44)
	texts := s.exchangeTexts(id, "post ", 2, alice, bob)
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "state", findModelConversation(bob, id).State, ConversationActive)
	s.expectTexts(bob, id, append(texts, s.exchangeTexts(id, "later ", 2, alice, bob)...)...)
}

func TestRestoreReturnsNoTextThatDisappearedBeforeTheLog(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.copyAsRelease1()
	texts := s.exchangeTexts(id, "kept ", 1, alice)
	s.agreeOnTimer(id, time.Minute, alice, bob)
	s.exchangeTexts(id, "disappeared ", 1, alice)
	testutil.PanicOnError(bob.MarkRead(id, ""))
	texts = append(texts, s.exchangeTexts(id, "unread ", 1, alice)...)
	s.skipTime(time.Hour)
	s.runRounds(4)
	bob = s.upgradeFiles(bob, bob.copyAsRelease1())
	s.expectTexts(bob, id, texts...)
	restored := s.replaceProfile(bob, backup).listTexts(id)
	if slices.Contains(restored, "disappeared 0") || !slices.Contains(restored, "kept 0") {
		t.Fatalf("the history is %q, expected %q", restored, texts)
	}
}

func TestProfileForgetsADeletedGroup(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	bob.takeBackup()
	id := s.createGroup(alice, bob)
	post := alice.sendText(id, "post")
	s.runUntilIdle()
	testutil.PanicOnError(bob.DeleteMessage(post.ID))
	testutil.PanicOnError(bob.LeaveGroup(id))
	s.runUntilIdle()
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.runDays(77)
	groupID, postID := schema.ParseID(id), schema.ParseID(post.ID)
	bob.expectNoPlaintext(t, string(groupID[:]), string(postID[:]))
}

func TestDeletionUnderAFastClockCoversNoLaterText(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	bob.isOffline = true
	s.setClockError(bob, 5*time.Hour)
	testutil.PanicOnError(bob.DeleteConversation(id))
	bob.isOffline = false
	s.runUntilIdle()
	bob.isOffline = true
	s.runRounds(10)
	bob = s.restoreItems(backup)
	held := bob.sendText(id, "written before the replay")
	s.runUntilIdle()
	s.expectTexts(bob, id, held.Text)
	s.expectTexts(alice, id, held.Text)
	expectEqual(t, "state after a second restore", findModelConversation(s.replaceProfile(bob, backup), id).State, ConversationActive)
}
