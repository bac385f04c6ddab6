package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestRemovalEndsAFloodOfAFullGroup(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	admin, author, reader := s.addMember("Admin"), s.addMember("Author"), s.addMember("Reader")
	flooders := []*member{s.addMember("Flooder 1"), s.addMember("Flooder 2"), s.addMember("Flooder 3")}
	// Each flooder is in another subgroup.
	others := append(s.addOfflineClients(MaxGroupSize-len(s.members)), author.Client, reader.Client)
	for index, m := range flooders {
		others = slices.Insert(others, 100+300*index, m.Client)
	}
	f := &floodedGroup{
		s, admin, author, reader, flooders, testutil.RequireValue(introduceGroup("Full", admin.Client, others)),
		s.connectContacts(author, reader),
	}
	s.useDefaultSchedule()
	f.startTextFlood()
	f.runFor(20 * time.Second)
	for _, m := range flooders {
		testutil.PanicOnError(admin.RemoveGroupMember(f.groupID, m.GetProfile().Member))
	}
	direct := author.sendText(f.contactID, "direct").Text
	measureDuration(t, s, "a direct text", time.Second, func() bool { return slices.Contains(reader.listTexts(f.contactID), direct) })
	measureDuration(t, s, "the removal, after that", 9*time.Second, func() bool {
		return !slices.ContainsFunc(s.members[:3], func(m *member) bool { return m.findConversation(f.groupID).MemberCount != MaxGroupSize-3 })
	})
	post := author.sendText(f.groupID, "after the removal").Text
	measureDuration(t, s, "a post", 1500*time.Millisecond, func() bool { return slices.Contains(reader.listTexts(f.groupID), post) })
}

func TestConcurrentRemovalsFromSubgroupsReachOfflineAndRestoredMembers(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	creator, first, second, absent := s.addMember("Creator"), s.addMember("First"), s.addMember("Second"), s.addMember("Absent")
	neighbor, stranger := s.addMember("Neighbor"), s.addMember("Stranger")
	others := slices.Concat([]*Client{first.Client}, s.addOfflineClients(80), []*Client{absent.Client, neighbor.Client, second.Client},
		s.addOfflineClients(80), []*Client{stranger.Client})
	id := testutil.RequireValue(introduceGroup("Large", creator.Client, others))
	for _, m := range []*member{first, second} {
		testutil.PanicOnError(creator.SetGroupAdmin(id, m.GetProfile().Member, true))
	}
	s.runUntilIdle()
	items := second.takeBackup()
	absent.isOffline = true
	testutil.PanicOnError(first.RemoveGroupMember(id, neighbor.GetProfile().Member))
	testutil.PanicOnError(second.RemoveGroupMember(id, stranger.GetProfile().Member))
	s.runUntilIdle()

	// The creator knows the keys of all the other subgroups.
	second.isOffline = true
	restored := s.restoreItems(items)
	testutil.PanicOnError(restored.RemoveGroupMember(id, creator.GetProfile().Member))
	s.runUntilIdle()
	post := first.sendText(id, "after the removals")
	absent.isOffline = false
	s.runUntilIdle()
	for _, m := range []*member{restored, absent} {
		s.expectTexts(m, id, post.Text)
		expectEqual(t, "MemberCount", m.findConversation(id).MemberCount, len(others)-2)
	}
	for _, m := range []*member{creator, neighbor, stranger} {
		expectEqual(t, "state of a removed member", m.findConversation(id).State, ConversationRemoved)
	}
}

// The dishonest admin's change replaces the victim's subgroup, and corrupts only the victim's copy of its key.
func TestFalseSubgroupKeyExcludesNoMember(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	victim, honest, dishonest := s.addMember("Victim"), s.addMember("Honest"), s.addMember("Dishonest")
	others := append([]*Client{victim.Client, dishonest.Client}, s.addOfflineClients(140)...)
	id := testutil.RequireValue(introduceGroup("Large", honest.Client, others))
	testutil.PanicOnError(honest.SetGroupAdmin(id, dishonest.GetProfile().Member, true))
	s.runUntilIdle()
	testutil.PanicOnError(dishonest.updateConversation(id, func(conversation *schema.Conversation) error {
		change := testutil.RequireValue(conversation.Group.State.BuildChange(nil, [][32]byte{others[2].env.Profile.MemberKey}, false))
		change.Subgroups[0].WrappedSecrets[16] ^= 1
		dishonest.composer.SendChangeMarker(conversation)
		dishonest.composer.SendVersionPayload(conversation, schema.RouteChange,
			&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}})
		return nil
	}))
	s.runOnly(s.members...)
	testutil.PanicOnError(honest.RemoveGroupMember(id, others[100].GetProfile().Member))
	s.runOnly(honest)
	honest.sendText(id, "after the removal")
	s.runOnly(honest, victim)
	victim.sendText(id, "answer")
	s.runOnly(honest, victim)
	for _, m := range []*member{honest, victim} {
		s.expectTexts(m, id, "after the removal", "answer")
	}
}
