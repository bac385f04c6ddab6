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
				expectEqual(t, "dismissed request count", len(testutil.RequireValue(restored.ListDismissedRequests())), len(testutil.RequireValue(owner.ListDismissedRequests())))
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
