package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// Each departure is complete before the other admin is online, so the result depends on no race.
// After the window, the other branch prevails.
func TestFirstMemberSucceedsTheLastAdmins(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		t.Run(fmt.Sprint("isLate=", isLate), func(t *testing.T) {
			runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
				s, id := newGroupWithAdmins(t, 2, "First", "Second")
				first, second, heir, other := s.members[0], s.members[1], s.addMember("Heir"), s.addMember("Other")
				s.joinGroup(id, first, heir)
				s.joinGroup(id, first, other)
				backupRound := s.round
				testutil.PanicOnError(first.LeaveGroup(id))
				s.runOnly(first)
				loseRecords(s, backupRound)
				testutil.PanicOnError(second.LeaveGroup(id))
				if s.runOnly(second); isLate {
					s.skipTime(2 * grouphistory.RetransmissionWindow)
				}
				s.runOnly(first)
				s.runOnly(other)
				expectEqual(t, "notice before the heir is online", other.hasNoticeKind(NoticeGroupWithoutAdmin), true)
				s.runOnly(heir)
				s.restartMember(heir)
				s.expectRoster(id, "Heir* Other", heir)
				s.runOnly(other)
				expectEqual(t, "notice", other.hasNoticeKind(NoticeGroupWithoutAdmin), false)
				joiner := s.addMember("Joiner")
				s.runOnly(heir, other, joiner)
				s.joinGroup(id, heir, joiner)
				s.expectOneGroup(id, "Heir* Joiner Other", heir, other, joiner)
			})
		})
	}
}

// The only admin had left once, and has returned with the same author key.
func TestMemberCannotSucceedWithAReplayedDeparture(t *testing.T) {
	for _, hasExpired := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Founder", "Returner")
		founder, returner, dishonest := s.members[0], s.members[1], s.addMember("Dishonest")
		s.joinGroup(id, founder, dishonest)
		statement := returner.outbox.NewFinalStatement(
			returner.conversations.Table.ByID[schema.ParseID(id)], group.DeriveForkKey(returner.getGroup(id).State.Key), s.round)
		departure, _ := statement.ParseRetransmission()
		testutil.PanicOnError(returner.LeaveGroup(id))
		s.runUntilIdle()
		s.joinGroup(id, founder, returner)
		reader := s.addMember("Reader")
		testutil.PanicOnError(founder.SetGroupAdmin(id, returner.GetProfile().Member, true))
		s.runUntilIdle()
		testutil.PanicOnError(founder.LeaveGroup(id))
		s.runUntilIdle()
		s.joinGroup(id, returner, reader)
		for dayCount := 0; hasExpired && dayCount < 32; dayCount += 16 {
			s.skipDaysWithExpiry(16)
		}
		state := dishonest.getGroup(id).State
		heir := group.Member{
			MemberKey: dishonest.env.Profile.MemberKey, AuthorKey: dishonest.getGroup(id).GetAuthorKeyPair().Public, IsAdmin: true,
		}
		change := testutil.RequireValue(state.BuildChange([]group.Member{heir}, [][32]byte{returner.env.Profile.MemberKey}, false))
		change.Departures = [][]byte{departure}
		testutil.PanicOnError(dishonest.updateConversation(id, func(conversation *schema.Conversation) error {
			payload := &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}}
			envelope := dishonest.composer.SealPayload(conversation, payload)
			dishonest.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteChange, Key: state.Key}, envelope, payload)
			return nil
		}))
		s.runOnly(returner, dishonest, reader)
		for _, m := range []*member{returner, reader} {
			expectEqual(t, "version of "+m.env.Profile.Name, m.getGroup(id).State.Version, state.Version)
		}
		expectEqual(t, "the reader is told that it cannot verify the change", reader.hasNoticeKind(NoticeGroupDiverged), true)
	}
}
