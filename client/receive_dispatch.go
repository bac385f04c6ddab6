package client

// envelopeDispatcher passes a complete envelope to the component for its kind of channel.
type envelopeDispatcher struct {
	conversations *conversationTable
	links         *linkTable
	direct        *directReceiver
	changes       *groupChanges
	admissions    *groupAdmissions
	joins         *groupJoins
	posts         *groupPosts
	inbox         *requestInbox
	recovery      *profileRecovery
}

// receiveEnvelope reports whether envelope was valid. An invalid one changes no conversation, so its
// sender can repeat it, which an honest sender does if a hop damaged its trailer.
func (d *envelopeDispatcher) receiveEnvelope(r *reader, envelope *receivedEnvelope) bool {
	conversation := d.conversations.byID[r.ownerID]
	switch r.kind {
	case channelContact:
		return d.direct.receiveFromContact(conversation, envelope)
	case channelLog:
		return d.recovery.receiveLogEntry(envelope)
	case channelLink:
		return d.inbox.receiveRequest(d.links.byID[r.ownerID], envelope)
	case channelWelcome:
		return d.joins.receiveWelcome(conversation, r.key, envelope)
	case channelApproval:
		return d.joins.receiveApprovals(conversation, r.key, envelope)
	case channelSnapshot:
		return d.joins.receiveSnapshot(conversation, r.key, envelope)
	case channelFork:
		d.changes.receiveForkRecord(conversation, r.key, envelope)
		return false // A member who adopts that version again must read the record again.
	case channelWithdrawal:
		return d.admissions.receiveWithdrawal(conversation, envelope)
	case channelCheck:
		return d.admissions.receiveCheck(conversation, envelope)
	default:
		return d.posts.receiveLocatedPost(conversation, r, envelope)
	}
}
