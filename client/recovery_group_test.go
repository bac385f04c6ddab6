package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestRestoreRecoversAGroupThroughEitherLink(t *testing.T) {
	for _, variant := range []string{"first is valid", "second is valid", "backup between the links", "accepted after 40 days"} {
		t.Run(variant, func(t *testing.T) {
			s, alice, bob, _ := newContactPair(t)
			id := s.createGroup(alice)
			links := []Link{
				testutil.RequireValue(alice.CreateLink(LinkOptions{GroupID: id})), testutil.RequireValue(alice.CreateLink(LinkOptions{GroupID: id})),
			}
			if testutil.PanicOnError(alice.RevokeLink(links[0].ID)); variant == "first is valid" {
				links[0], links[1] = links[1], links[0]
			}
			backup := bob.takeBackup()
			testutil.RequireValue(bob.JoinGroup(links[0].Code, "", ""))
			if s.runUntilIdle(); variant == "backup between the links" {
				backup = bob.takeBackup()
			}
			testutil.RequireValue(bob.JoinGroup(links[1].Code, "", ""))
			if s.runUntilIdle(); variant == "accepted after 40 days" {
				s.skipDaysWithExpiry(20)
				s.skipDaysWithExpiry(20)
			}
			s.acceptRequests(alice)
			posts := s.exchangeTexts(id, "post ", 2, alice, bob)
			s.expectTexts(s.replaceProfile(bob, backup), id, posts...)
		})
	}
}

func TestRestoreRecoversEveryMembership(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	backup := bob.takeBackup()
	posts := s.exchangeTexts(id, "first ", 2, alice, bob)
	testutil.PanicOnError(bob.LeaveGroup(id))
	s.runUntilIdle()
	s.joinGroup(id, alice, bob)
	posts = append(posts, s.exchangeTexts(id, "second ", 2, alice, bob)...)
	testutil.PanicOnError(alice.RemoveGroupMember(id, bob.GetProfile().Member))
	s.runUntilIdle()
	s.joinGroup(id, alice, bob)
	posts = append(posts, s.exchangeTexts(id, "third ", 2, alice, bob)...)
	for attempt := range 2 { // The second also reads what the first has logged, and crashes between the memberships.
		bob.isOffline = true
		if bob = s.restoreItems(backup); attempt == 1 {
			s.runUntil(func() bool { return len(bob.listTexts(id)) > 2 })
			s.restartMember(bob)
		}
		s.runUntilIdle()
		posts = append(posts, s.exchangeTexts(id, fmt.Sprint("after ", attempt), 2, alice, bob)...)
		s.expectTexts(bob, id, posts...)
		s.expectTexts(alice, id, posts...)
	}
}

func TestRestoreRecoversAnEndedMembership(t *testing.T) {
	for variant, expected := range map[string]ConversationState{
		"removed": ConversationRemoved, "last member": ConversationLeft, "deleted": "",
	} {
		t.Run(variant, func(t *testing.T) {
			s, alice, bob, _ := newContactPair(t)
			backup, admin, joiner := bob.takeBackup(), alice, bob
			if variant == "last member" {
				admin, joiner = bob, alice
			}
			id := s.createGroup(admin, joiner)
			posts := s.exchangeTexts(id, "post ", 2, alice, bob)
			testutil.PanicOnError(admin.RemoveGroupMember(id, joiner.GetProfile().Member))
			switch s.runUntilIdle(); variant {
			case "last member":
				testutil.PanicOnError(bob.LeaveGroup(id))
			case "deleted":
				testutil.PanicOnError(bob.DeleteConversation(id))
			}
			bob = s.replaceProfile(bob, backup)
			if expectEqual(t, "state", findModelConversation(bob, id).State, expected); expected != "" {
				s.expectTexts(bob, id, posts...)
			}
		})
	}
}

func TestRestoreKeepsTheLinkOfALaterAdmin(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	backup := bob.takeBackup()
	s.joinGroup(id, alice, s.addMember("Carol"))
	testutil.PanicOnError(alice.SetGroupAdmin(id, bob.GetProfile().Member, true))
	s.runUntilIdle()
	link := testutil.RequireValue(bob.CreateLink(LinkOptions{GroupID: id}))
	testutil.RequireValue(s.addMember("Early").JoinGroup(link.Code, "", ""))
	bob = s.replaceProfile(bob, backup)
	testutil.PanicOnError(bob.ConfirmRestore())
	testutil.RequireValue(s.addMember("Late").JoinGroup(link.Code, "", ""))
	s.runUntilIdle()
	expectEqual(t, "link and request counts", [2]int{
		len(testutil.RequireValue(bob.ListLinks())), len(testutil.RequireValue(bob.ListRequests())),
	}, [2]int{1, 2})
}
