package receive

import (
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/inbox"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/recovery"
	"hushmarket.example/hush/client/internal/schema"
)

// envelopeDispatcher passes a complete envelope to the component for its kind of channel.
type envelopeDispatcher struct {
	conversations *conversations.Table
	links         *links.Table
	direct        *DirectReceiver
	changes       *groupchanges.Changes
	admissions    *groupjoins.Admissions
	joins         *groupjoins.Joins
	posts         *groupchanges.Posts
	inbox         *inbox.Inbox
	recovery      *recovery.Recovery
}

// receiveEnvelope reports whether envelope was valid. An invalid one changes no conversation, so its
// sender can repeat it, which an honest sender does if a hop damaged its trailer.
func (d *envelopeDispatcher) receiveEnvelope(r *readers.Reader, envelope *schema.ReceivedEnvelope) bool {
	conversation := d.conversations.ByID[r.OwnerID]
	switch r.Kind {
	case schema.ChannelContact:
		return d.direct.ReceiveFromContact(conversation, envelope)
	case schema.ChannelLog:
		return d.recovery.ReceiveLogEntry(envelope)
	case schema.ChannelLink:
		return d.inbox.ReceiveRequest(d.links.ByID[r.OwnerID], envelope)
	case schema.ChannelWelcome:
		return d.joins.ReceiveWelcome(conversation, r.Key, envelope)
	case schema.ChannelApproval:
		return d.joins.ReceiveApprovals(conversation, r.Key, envelope)
	case schema.ChannelSnapshot:
		return d.joins.ReceiveSnapshot(conversation, r.Key, envelope)
	case schema.ChannelFork:
		d.changes.ReceiveForkRecord(conversation, r.Key, envelope)
		return false // A member who adopts that version again must read the record again.
	case schema.ChannelDeparture:
		d.changes.ReceiveDepartureProbe(conversation, envelope)
		return false
	case schema.ChannelWithdrawal:
		return d.admissions.ReceiveWithdrawal(conversation, envelope)
	case schema.ChannelResponse:
		return d.posts.ReceiveResponse(conversation, r.VersionKey, envelope)
	case schema.ChannelCheck:
		return d.admissions.ReceiveCheck(conversation, envelope)
	default:
		return d.posts.ReceiveLocatedPost(conversation, r, envelope)
	}
}
