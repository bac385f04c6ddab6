package client

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member who has joined since a fork cannot read its claims: the fork channel's key would open copies of earlier posts.
// So each admin who knows of the fork posts that on each version, and posts its end.

type forkWarningRecord struct {
	// WarnedKeyID is that of the version on which this member last posted a warning, until it withdraws that.
	WarnedKeyID identifier `cbor:",omitzero"`
	// ForkWarning is the newest warning or withdrawal that this member has read.
	ForkWarning forkWarning `cbor:",omitzero"`
}

type forkWarning struct {
	AuthorKey [32]byte
	Sequence  uint64
	// Round stored the warning. It is 0 after a withdrawal or its expiry.
	Round uint64
}

// findForkRoundBeforeAddition returns the round of the oldest contradicted change, or 0 unless that or a later one added a member.
func (f *groupForks) findForkRoundBeforeAddition(conversation *conversationRecord) uint64 {
	var fork hushpb.GroupRequest
	f.describeFork(conversation, &fork)
	if fork.ForkRound == 0 || !slices.ContainsFunc(f.listSuccessions(conversation), func(applied *succession) bool { return applied.Round >= fork.ForkRound && len(applied.Added) > 0 }) {
		return 0
	}
	return fork.ForkRound
}

// reconcileForkWarning posts this member's warning or withdrawal if one is due, and ends an expired warning.
func (c *groupChecks) reconcileForkWarning(conversation *conversationRecord) {
	g := conversation.Group
	if g.ForkWarning.Round != 0 && c.clock.isExpired(g.ForkWarning.Round) {
		g.ForkWarning.Round = 0
		c.conversations.saveConversation(conversation)
		c.forks.removeDivergedNotice(conversation)
	}
	round, keyID := c.forks.findForkRoundBeforeAddition(conversation), identifier{}
	if round != 0 {
		keyID = deriveIdentifier(g.state.Key[:])
	}
	if keyID != g.WarnedKeyID && conversation.State == ConversationActive && (round == 0 || c.profile.isAdmin(conversation)) {
		g.WarnedKeyID = keyID
		c.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_ForkRound{ForkRound: round}})
	}
}

// receiveForkWarning takes any post.
func (f *groupForks) receiveForkWarning(conversation *conversationRecord, post receivedPost) {
	g := conversation.Group
	control, isWarning := post.payload.Control.(*hushpb.Payload_ForkRound)
	isSameAuthor := post.author.AuthorKey == g.ForkWarning.AuthorKey
	if !isWarning || g.IsAdopted || control.ForkRound > g.WelcomeRound || isSameAuthor && post.payload.Sequence < g.ForkWarning.Sequence ||
		!g.isAdminKey(post.author.MemberKey[:]) && (!isSameAuthor || control.ForkRound != 0) {
		return
	}
	if g.ForkWarning = (forkWarning{AuthorKey: post.author.AuthorKey, Sequence: post.payload.Sequence}); control.ForkRound != 0 {
		g.ForkWarning.Round = post.completionRound
		f.notices.addNotice(NoticeGroupDiverged, conversation.ID, f.network.CloseTime(post.completionRound))
	}
	f.conversations.saveConversation(conversation)
	f.removeDivergedNotice(conversation)
}
