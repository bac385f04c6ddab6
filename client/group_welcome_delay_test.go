package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestLateWelcomeCannotShortenTheWindowOfItsAuthorsPosts(t *testing.T) {
	for _, isHonest := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Admin")
		admin, victim := s.members[0], s.addMember("Victim")
		s.requestToJoin(id, admin, victim)
		testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
		conversation := admin.conversations.byID[parseIdentifier(id)]
		s.runUntil(func() bool { return admin.outbox.hasEntry(conversation, routeWelcome) })
		welcome := admin.outbox.listEntries(conversation, routeWelcome)[0]
		testutil.PanicOnError(admin.db.Run(func() error { admin.outbox.removeEntries(welcome); return nil }))
		threat := admin.sendText(id, "threat")
		s.runUntilIdle()
		if !isHonest { // It does not write the post again.
			testutil.PanicOnError(admin.DeleteMessage(threat.ID))
		}
		s.skipTime(almostMessageLifetime)
		welcomeRound := s.round
		welcome.isRemoved = false
		testutil.PanicOnError(admin.db.Run(func() error { admin.outbox.appendEntry(welcome); return nil }))
		s.runOnly(admin, victim)
		shown, err := victim.GetMessage(threat.ID)
		expectEqual(t, "the post is shown", err == nil, isHonest)
		expectEqual(t, "its window starts after the welcome", shown.Round > welcomeRound, isHonest)
	}
}
