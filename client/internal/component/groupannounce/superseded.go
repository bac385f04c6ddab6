package groupannounce

import (
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// FindRequestRound returns the round that stored request, or 0 if its message is deleted.
func (w *Welcomer) FindRequestRound(request requests.RequestRecord) uint64 {
	if message := w.messages.FindMessage(request.MessageID); message != nil {
		return message.Round
	}
	return 0
}

// FollowsApprovedRequest reports whether requester's request of round has replaced the one that this admin accepted into the roster.
func (w *Welcomer) FollowsApprovedRequest(conversation *schema.Conversation, requester group.Member, round uint64) bool {
	entry, _ := conversation.Group.State.FindMember(requester.MemberKey)
	author := w.authors.LoadAuthor(conversation.ID, requester.MemberKey)
	return entry.AuthorKey != requester.AuthorKey && entry.AuthorKey == author.ApprovedKey && author.ApprovedRound != 0 &&
		author.ApprovedRound < round
}

// FinishSupersededRequest reports whether an addition of requester supersedes its request of round, and then answers that.
func (w *Welcomer) FinishSupersededRequest(
	conversation *schema.Conversation, requester group.Member, destination schema.Route, round uint64,
) bool {
	if w.timeline.MapEntryTimes(conversation)[requester.MemberKey] < w.Network.CloseTime(round).UnixMilli() ||
		w.FollowsApprovedRequest(conversation, requester, round) {
		return false
	}
	w.AnswerSupersededRequest(conversation, requester, destination)
	return true
}

// AnswerSupersededRequest refuses an author key that the roster lacks, so a requester who still awaits the answer can ask again.
// The admin who added the roster's key welcomes that.
func (w *Welcomer) AnswerSupersededRequest(conversation *schema.Conversation, requester group.Member, destination schema.Route) {
	if conversation.Group.State.FindRole(requester) == group.RoleNone {
		w.SendRefusal(conversation, requester.MemberKey, destination, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
	}
}
