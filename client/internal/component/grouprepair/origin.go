package grouprepair

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Whenever this member writes a post again, it states the post's origin: its first round, and the timer that it got then.

// maxOriginCount is the number of origins that fit one record.
const maxOriginCount = 14

// listOrigins returns the origins of the envelopes with ids, oldest first. It skips those that hold no text.
func (re *Retransmitter) listOrigins(conversation *schema.Conversation, ids ...schema.ID) (origins []*hushpb.PostOrigin) {
	for _, id := range ids {
		post := re.messages.FindMessage(id)
		if post != nil && post.IsInHistory() && post.Round != 0 && !re.isUnpublished(conversation.Group, post) {
			round := re.messages.LoadUpdate(post).StoredRound
			origins = append(origins, &hushpb.PostOrigin{Id: id[:], Round: round, TimerSeconds: post.TimerSeconds})
		}
	}
	slices.SortStableFunc(origins, func(a, b *hushpb.PostOrigin) int { return cmp.Compare(a.Round, b.Round) })
	return origins
}

// sendOrigins precedes the retransmissions of the envelopes with ids. In a backlog, each batch is written just before its newest post.
func (re *Retransmitter) sendOrigins(conversation *schema.Conversation, ids ...schema.ID) {
	for batch := range slices.Chunk(re.listOrigins(conversation, ids...), maxOriginCount) {
		entry, _ := re.composer.SendPayload(conversation, &hushpb.Payload{Origins: batch})
		entry.OriginalRound = batch[len(batch)-1].Round + 1
	}
}

// RecordLostAttempts takes rounds that the servers may have lost. Members may have read an unfinished post's attempts of those.
func (re *Retransmitter) RecordLostAttempts(lost schema.RoundRange) {
	if slices.Contains(grouphistory.LoadAborts(re.Environment), lost) {
		return
	}
	for _, entry := range re.outbox.Entries {
		if entry.Route.Kind != schema.RoutePost || entry.MessageID.IsZero() {
			continue
		}
		for _, fragment := range entry.Fragments {
			// Readers move a post only to an earlier round, so the origin must not follow any attempt that can have been stored.
			if round := fragment.FindFirstAttempt(lost); round != 0 && round < cmp.Or(fragment.FirstLostRound, round+1) {
				fragment.FirstLostRound = round
				re.DB.SaveRecord(entry)
			}
		}
	}
}

// RecordOwnPost takes each duplicate on a channel of posts. Another copy of the profile may have completed this member's post first.
func (re *Retransmitter) RecordOwnPost(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) {
	if !group.HasAuthorPrefix(envelope.Data, re.Profile.MemberKey) {
		return
	}
	for _, entry := range re.outbox.ListEntries(conversation, schema.RoutePost) {
		if entry.MessageID != envelope.ID || entry.IsFromThisProcess || entry.WasHeld {
			continue
		}
		for _, fragment := range entry.Fragments {
			fragment.FirstLostRound = min(cmp.Or(fragment.FirstLostRound, envelope.CompletionRound), envelope.CompletionRound)
		}
		re.DB.SaveRecord(entry)
	}
}

// sendEarlierOrigin takes the delivered entry of a text. If members may have read an earlier transmission, it states the earliest round
// in which one can have been complete. This member takes that round on reading its statement, as the others do.
func (re *Retransmitter) sendEarlierOrigin(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	origins := re.listOrigins(conversation, entry.MessageID)
	if len(origins) == 0 || conversation.Group.State == nil || entry.IsStoredPrivately(conversation.Group) {
		return
	}
	var round uint64
	for _, fragment := range entry.Fragments {
		round = max(round, min(cmp.Or(fragment.FirstLostRound, fragment.StoredRound), fragment.StoredRound))
	}
	if round < origins[0].Round {
		version := grouphistory.ResolveGroup(re.Environment, conversation).ListVersionsSince(round)[0]
		origins[0].Round, origins[0].TimerSeconds = round, version.TimerSeconds
	}
	if origins[0].Round < entry.GetCompletionRound() && re.canRetransmit(conversation, entry.JoinFragments()) {
		re.composer.SendPayload(conversation, &hushpb.Payload{Origins: origins})
	}
}
