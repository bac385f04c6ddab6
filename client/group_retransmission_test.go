package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// The deadline stands for a restriction that the author had fetched before the servers lost it, and applies only now.
func TestPostAfterALostRestrictionDoesNotFailIfAMemberShowsIt(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Reader")
	author, reader, backupRound := s.members[1], s.members[2], s.round
	s.runRounds(4)
	s.restoreServers(backupRound)
	s.runOnly(s.members...)
	post := author.sendText(id, "post")
	testutil.PanicOnError(author.updateConversation(id, func(conversation *schema.Conversation) error {
		author.groupintents.Outcomes.SetPostDeadline(conversation, schema.PostDeadline{Key: conversation.Group.State.Key, Round: backupRound + 2})
		return nil
	}))
	s.runUntilIdle()
	s.expectTexts(reader, id, "post")
	expectEqual(t, "state", author.getState(post), MessageHeld)
}
