package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// A member discards a change that it has read before, so it would stay on the older version, whose key the removed member has.
func TestLaggingAdminDoesNotWelcomeAMemberToAnOlderVersion(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Lagging", "Member", "Removed")
	first, lagging, requester, removed := s.members[0], s.members[1], s.members[2], s.members[3]
	link := testutil.RequireValue(lagging.CreateLink(LinkOptions{GroupID: id}))
	s.runUntilIdle()
	lagging.isOffline = true
	testutil.PanicOnError(first.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	requester.getGroup(id).MayBeStale = true
	testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
	s.runUntilIdle()

	// In the background, the admin follows its link's hints, and not those of the group's channels.
	testutil.PanicOnError(lagging.SetDataUsage(DataSaver))
	lagging.isOffline = false
	s.runFor(30 * time.Minute)
	for _, m := range s.members[:3] {
		expectEqual(t, fmt.Sprint("roster of ", m.env.Profile.Name), m.describeRoster(id), "First* Lagging* Member")
	}
}
