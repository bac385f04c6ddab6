package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestAbsentMemberIsToldOfALostVote(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"repetition", "removal"} {
		t.Run(ending, func(t *testing.T) {
			s, alice, bob, carol, poll := newPollGroup(t)
			other := s.sendDelivered(alice, poll.ConversationID, "other")
			s.runUntilIdle()
			backupRound := s.round
			bob.castVote(poll, 2)
			s.runOnly(alice, bob)
			s.restoreServers(backupRound)
			s.runOnly(alice, carol)
			s.expectTotals(poll, "Yes=0 No=1", alice)
			expectEqual(t, "LacksResponses", carol.getMessage(poll).LacksResponses, true)
			expectEqual(t, "LacksActions of another post", carol.getMessage(other).LacksActions, false)
			expectEqual(t, "the witness's LacksActions", alice.getMessage(poll).LacksActions, false)
			if ending == "removal" {
				testutil.PanicOnError(alice.RemoveGroupMember(poll.ConversationID, bob.GetProfile().Member))
				s.runOnly(alice, carol)
				s.expectTotals(poll, "Yes=0 No=0", alice, carol)
			} else {
				s.runOnly(s.members...)
				s.expectTotals(poll, "Yes=0 No=1", alice, carol)
			}
			expectEqual(t, "LacksResponses at the end", carol.getMessage(poll).LacksResponses, false)
		})
	}
}

func TestAbsentMemberIsToldOfManyLostEdits(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Witness", "Author", "Absent")
	witness, author, absent := s.members[0], s.members[1], s.members[2]
	var posts []Message
	for index := range 12 {
		posts = append(posts, s.sendDelivered(author, id, fmt.Sprint("post ", index)))
	}
	s.runUntilIdle()
	backupRound := s.round
	for _, post := range posts {
		author.editText(post, "edited")
	}
	s.runOnly(witness, author)
	s.restoreServers(backupRound)
	s.runOnly(witness, absent)
	for _, post := range posts {
		expectEqual(t, "LacksActions of "+post.Text, absent.getMessage(post).LacksActions, true)
	}
}

func TestMemberCannotStateALostActionWithoutALoss(t *testing.T) {
	t.Parallel()
	s, alice, bob, carol, poll := newPollGroup(t)
	pollID, target := schema.ParseID(poll.ID), carol.messages.FindMessage(schema.ParseID(poll.ID))
	testutil.PanicOnError(alice.updateConversation(poll.ConversationID, func(conversation *schema.Conversation) error {
		stated := &hushpb.LostAction{
			Author: bob.env.Profile.MemberKey[:], Kind: uint32(franking.KindVote), TargetAuthor: target.Author[:], TargetId: pollID[:],
			Sequence: 1, Round: s.round,
		}
		alice.composer.SendPayload(conversation, &hushpb.Payload{LostActions: []*hushpb.LostAction{stated, {}}, HasMoreLostActions: true})
		return nil
	}))
	s.runUntilIdle()
	expectEqual(t, "LacksActions", carol.getMessage(poll).LacksActions, false)
}
