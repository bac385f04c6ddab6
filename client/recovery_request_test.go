package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreKeepsEveryAnsweredRequestReportable(t *testing.T) {
	for _, variant := range []string{"link", "single-use link", "revoked link", "group", "offer"} {
		for _, answer := range []string{"accepted", "declined"} {
			t.Run(variant+"/"+answer, func(t *testing.T) {
				s := newSimulation(t)
				owner, requester := s.addMember("Owner"), s.addMember("Requester")
				sharedGroupID, options := s.createGroup(owner, requester), LinkOptions{IsSingleUse: variant == "single-use link"}
				if variant == "group" {
					options.GroupID = s.createGroup(owner)
				}
				link, backup := testutil.RequireValue(owner.CreateLink(options)), owner.takeBackup()
				switch variant {
				case "group":
					testutil.RequireValue(requester.JoinGroup(link.Code, "", "threat"))
				case "offer":
					testutil.RequireValue(requester.RequestGroupContact(sharedGroupID, owner.GetProfile().Member, "threat"))
				default:
					testutil.RequireValue(requester.AddContact(link.Code, "", "threat"))
				}
				s.runUntilIdle()
				requestID := s.getOnlyRequest(owner).ID
				if answer == "accepted" {
					s.acceptRequests(owner)
				} else {
					testutil.PanicOnError(owner.DeclineRequest(requestID))
				}
				if variant == "revoked link" {
					testutil.PanicOnError(owner.RevokeLink(link.ID))
				}
				restored := s.replaceProfile(owner, backup)
				testutil.PanicOnError(restored.ConfirmRestore())
				s.runUntilIdle()
				expectError(t, getError(restored.ExportReport(requestID)), nil)
				expectEqual(t, "request count", restored.countRequests(), 0)
				expectEqual(t, "dismissed request count", len(testutil.RequireValue(restored.ListDismissedRequests())),
					len(testutil.RequireValue(owner.ListDismissedRequests())))
			})
		}
	}
}

func TestRestoredProfileSendsInNoReplayedSession(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	alice = s.replaceProfile(alice, alice.takeBackup())
	s.exchangeTexts(id, "text ", 2, alice, bob)
	alice.isOffline = true
	bob = s.replaceProfile(bob, backup)
	sent := bob.sendText(id, "new")
	s.runUntilIdle()
	alice.isOffline, bob.isOffline = false, true
	s.runUntilIdle()
	expectError(t, getError(alice.GetMessage(sent.ID)), nil)
}

func TestRestoreDoesNotListADeclinedTextAgain(t *testing.T) {
	for _, backupTime := range []string{"before the contact", "before the texts", "before the answer"} {
		t.Run(backupTime, func(t *testing.T) {
			s := newSimulation(t)
			alice, bob := s.addMember("Alice"), s.addMember("Bob")
			backups := map[string][]backupItem{"before the contact": bob.takeBackup()}
			id := s.connectContacts(alice, bob)
			testutil.PanicOnError(bob.DeleteConversation(id))
			backups["before the texts"] = bob.takeBackup()
			s.exchangeTexts(id, "declined ", 2, alice)
			backups["before the answer"] = bob.takeBackup()
			declinedID := s.getOnlyRequest(bob).ID
			testutil.PanicOnError(bob.DeclineRequest(declinedID))
			bob = s.replaceProfile(bob, backups[backupTime])
			expectEqual(t, "request count", bob.countRequests(), 0)
			expectEqual(t, "reportable text", testutil.RequireValue(bob.PreviewReport(declinedID)).Text, "declined 1")

			later := alice.sendText(id, "unanswered")
			bob = s.replaceProfile(bob, backups[backupTime])
			expectEqual(t, "request count after a later text", bob.countRequests(), 1)
			testutil.RequireValue(bob.AcceptRequest(later.ID, ""))
			s.runUntilIdle()
			s.expectTexts(bob, id, "declined 0", "declined 1", "unanswered")
		})
	}
}
