package grouprepair

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member whose welcome is late asks the authors for renewals: retransmissions of their texts, whose later round restores its time to
// report them (messages/retransmitted.go). A renewal is sealed for the members of its text's version, so all who were welcomed together
// share it. Its refusal does not change the text's state.

// labelMissedPost opens the retransmissions that earlier releases sealed to one member.
const labelMissedPost = "hush/v1/group/missed-post\x00"

// isRequestedRenewal reports whether e answers a schema.RenewalRequest.
func isRequestedRenewal(e *schema.OutboxEntry) bool {
	return e.Route.Kind == schema.RoutePost && e.IsRetransmission && e.OriginalID.IsZero()
}

// RequestRenewals follows the adoption of the current version by a member who has too little time to report the texts before round.
func (re *Retransmitter) RequestRenewals(conversation *schema.Conversation, round uint64) {
	if versionRound := conversation.Group.VersionRound; round > versionRound {
		missed := &hushpb.MissedPosts{LastRound: versionRound, RenewalRound: round}
		re.composer.SendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_MissedPosts{MissedPosts: missed}})
	}
}

// RenewTexts queues the answer to request, if this member can still write it. It skips the texts that it has renewed since renewalRound.
func (re *Retransmitter) RenewTexts(
	conversation *schema.Conversation, requester group.Member, request schema.RenewalRequest, renewalRound uint64,
) {
	entryMs, history := re.timeline.FindEntryTime(conversation, requester.MemberKey), re.loadVersionHistory(conversation)
	for _, sent := range re.ListPostsAfter(conversation, request.FirstRound) {
		envelope, round := sent.JoinFragments(), sent.GetOriginalRound()
		payload, _ := payloads.ParsePayload(envelope[group.PostHeaderSize:])
		if re.Network.CloseTime(round).UnixMilli() <= entryMs || !payloads.IsTextPayload(payload) || !re.canRetransmit(conversation, envelope) ||
			!request.RenewalRounds.ContainsRound(sent.FirstRound) || sent.RenewalRound >= renewalRound {
			continue
		}
		sealed := history.sealForReaders(conversation.Group.State.Key, round, envelope)
		re.recordRenewal(sent)
		if sealed != nil {
			entry, _ := re.composer.SendPayload(conversation, &hushpb.Payload{
				Control: &hushpb.Payload_ResentPost{ResentPost: sealed}, Origins: re.listOrigins(conversation, schema.DeriveID(envelope)),
			})
			entry.Seed, entry.Content, entry.IsRetransmission = sent.Seed, sent.Content, true
		}
	}
}

func (re *Retransmitter) recordRenewal(sent schema.SentEnvelope) {
	var stored database.Transient[schema.SentEnvelope]
	re.DB.LoadValue(sent.BuildKey(), &stored)
	sent.RenewalRound = re.Clock.GetCurrentRound()
	database.PutTransient(&re.DB, sent.BuildKey(), stored.Round, sent)
}

// InvalidateRenewals follows the news that the requesters may lack the retransmissions that were written after round.
func (re *Retransmitter) InvalidateRenewals(conversation *schema.Conversation, round uint64) {
	if g := conversation.Group; g.CopyRound > round || slices.ContainsFunc(re.outbox.ListEntries(conversation), isRequestedRenewal) {
		g.HasDueRetransmissions = true
		re.DB.SaveRecord(conversation)
	}
}
