package grouprepair

import (
	"cmp"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A delivered post is retransmitted if the servers have lost it, or if a member of its version cannot read the channel that
// stored it. The same envelope goes on the channel of that version. A text that cannot be retransmitted becomes MessageHeld.

// Retransmitter writes this member's posts again.
type Retransmitter struct {
	*environment.Environment
	timeline  *conversations.Timeline
	messages  *messages.Table
	outbox    *outbox.Outbox
	composer  *composer.Composer
	announcer *groupannounce.Announcer
	pins      *groupannounce.Pins
	forks     *Forks
}

// RetransmitPosts takes retained posts of the group, oldest first. It skips those that are queued.
func (re *Retransmitter) RetransmitPosts(conversation *schema.Conversation, posts []schema.SentEnvelope) {
	if len(posts) == 0 {
		return
	}
	isQueued := map[schema.ID]bool{}
	for _, entry := range re.outbox.ListEntries(conversation, schema.RoutePost) {
		isQueued[entry.OriginalID] = true
	}
	hasName := false
	var duePosts []schema.SentEnvelope
	var dueIDs []schema.ID
	for _, sent := range posts {
		envelope := sent.JoinFragments()
		payload, _ := payloads.ParsePayload(envelope[group.PostHeaderSize:])
		content, _ := franking.ParseContent(payload.GetContent())
		switch {
		case isQueued[schema.DeriveID(envelope)]:
		case content.Kind == franking.KindGroupName: // A retransmission would have a later round than the renames that followed it.
			hasName = true
		case !re.canRetransmit(conversation, envelope):
			re.HoldPost(sent)
		default:
			duePosts, dueIDs = append(duePosts, sent), append(dueIDs, schema.DeriveID(envelope))
			isQueued[schema.DeriveID(envelope)] = true
		}
	}
	re.sendOrigins(conversation, dueIDs...)
	for _, sent := range duePosts {
		re.enqueuePost(conversation, sent, sent.JoinFragments())
	}
	if hasName {
		re.announcer.RepeatGroupName(conversation)
	}
}

// RetainReceivedPost takes this member's own accepted post from the channel with key, which another copy of the profile may have written.
//
// The record may be a retransmission, so its round does not show who may read the post. OriginalRound is the first round of the
// channel's version, whose members could all read the record. The channel of a sealed post is not that of its version.
func (re *Retransmitter) RetainReceivedPost(
	conversation *schema.Conversation, key channel.Key, envelope *schema.ReceivedEnvelope, payload *hushpb.Payload,
) {
	storeKey := schema.BuildSentEnvelopeKey(conversation.ID, envelope.ID)
	if envelope.IsResponse || envelope.WasSealed || re.DB.HasKey(storeKey) || re.messages.FindMessage(envelope.ID) == nil {
		return
	}
	version := grouphistory.ResolveGroup(re.Environment, conversation).FindVersion(key)
	if version == nil {
		return
	}
	sent := schema.SentEnvelope{
		ConversationID: conversation.ID, Route: schema.Route{Kind: schema.RoutePost}, KeyID: schema.DeriveKeyID(key), IsFromOtherCopy: true,
		Fragments:  channel.Split(envelope.Data, re.Network.OnionLayout.RecordBodySize, false),
		FirstRound: slices.Min(append([]uint64{envelope.Head.Round}, envelope.FragmentRounds...)), OriginalRound: version.Round + 1,
	}
	sent.Seed, sent.Content = payloads.CommitPayload(payload)
	database.PutTransient(&re.DB, storeKey, envelope.CompletionRound, sent)
}

// canRetransmit reports whether this member may post, and has the author key that signed envelope.
func (re *Retransmitter) canRetransmit(conversation *schema.Conversation, envelope []byte) bool {
	g := conversation.Group
	if g.State == nil || g.Removal != nil || g.DepartureRound != 0 || conversation.State == schema.ConversationLeft && !g.ProposalID.IsZero() {
		return false
	}
	author, _, ok := g.State.VerifyPost(conversation.ID[:], envelope)
	return ok && g.State.FindRole(author) >= group.RolePoster
}

// enqueuePost queues envelope, which is that of sent or contains it.
func (re *Retransmitter) enqueuePost(conversation *schema.Conversation, sent schema.SentEnvelope, envelope []byte) {
	entry := re.outbox.EnqueueEnvelope(conversation, sent.Route, envelope, nil)
	entry.Seed, entry.Content, entry.IsRetransmission, entry.OriginalID = sent.Seed, sent.Content, true, schema.DeriveID(sent.JoinFragments())
	entry.OriginalRound, entry.OriginalKeyID, entry.OfferedLinkID = sent.GetOriginalRound(), sent.KeyID, sent.OfferedLinkID
	if message := re.messages.FindMessage(entry.OriginalID); message != nil && message.IsAction() {
		for _, fragment := range entry.Fragments { // A mailbox that has kept the record must store another, whose round is not lost.
			fragment.Generation = uint8(1 + sent.FirstRound%math.MaxInt8)
		}
	}
}

// FindPostChannel returns the key under which the post in entry is written in round. It returns false if members would
// not accept a retransmission on the channel of its version.
func (re *Retransmitter) FindPostChannel(conversation *schema.Conversation, entry *schema.OutboxEntry, round uint64) (channel.Key, bool) {
	g := conversation.Group
	if re.outbox.FindOvertakingRound(conversation, entry, re.timeline) != 0 {
		return g.DerivePrivateKey(), true
	}
	if entry.OriginalRound == 0 || entry.OriginalID != entry.DeriveEnvelopeID() {
		// It is new, or sealed.
		return g.State.Key, true
	}
	resolution := grouphistory.ResolveGroup(re.Environment, conversation)
	chain := resolution.Chain
	writtenIndex := slices.IndexFunc(chain, func(version *group.Version) bool {
		return schema.DeriveKeyID(version.Key) == entry.OriginalKeyID
	})
	if writtenIndex < 0 { // The chain's version of that round may have a member whom the author had removed.
		return channel.Key{}, false
	}
	versions := chain[max(writtenIndex, len(chain)-len(resolution.ListVersionsSince(entry.OriginalRound))):]
	self, _ := g.State.FindMember(re.Profile.MemberKey)
	wasRestricted := slices.ContainsFunc(versions, func(version *group.Version) bool { return version.FindRole(self) < group.RolePoster })
	key := versions[0].Key
	return key, key == g.State.Key || re.forks.isRetainedByAll(resolution, key, round) && !g.IsChannelClosed(key, round) && !wasRestricted
}

// HoldPost stops claiming that sent is delivered. A retry writes its envelope for the members of that time.
func (re *Retransmitter) HoldPost(sent schema.SentEnvelope) {
	re.DB.Delete(sent.BuildKey())
	entry := &schema.OutboxEntry{
		ConversationID: sent.ConversationID, MessageID: schema.DeriveID(sent.JoinFragments()), Route: sent.Route,
		Seed: sent.Seed, Content: sent.Content,
	}
	entry.IsPartlyShown = true
	if message := re.messages.FindMessage(entry.MessageID); message == nil || !message.IsTextOrAction() {
		return
	}
	for _, fragment := range sent.Fragments {
		entry.Fragments = append(entry.Fragments, &schema.OutboxFragment{Fragment: fragment})
	}
	re.DB.PutValue(schema.BuildHeldKey(entry), entry)
	re.outbox.SetMessageState(entry, schema.MessageHeld)
}

// RetransmitPostsAfter follows the news that a change of changeRound had superseded the version on which this member has posted since.
func (re *Retransmitter) RetransmitPostsAfter(conversation *schema.Conversation, changeRound uint64) {
	posts := re.ListPostsAfter(conversation, changeRound)
	for _, entry := range re.outbox.ListEntries(conversation, schema.RoutePost, schema.RouteResponse) {
		re.outbox.ExtendLostRounds(entry, schema.RoundRange{
			FirstRound: changeRound + 1, LastRound: max(re.Clock.FilledRound, re.Clock.GetCurrentRound()),
		})
		if sent := re.outbox.FindSentEnvelope(entry); entry.OriginalRound != 0 && sent != nil { // It may be sealed for a discarded version.
			re.outbox.RemoveEntries(entry)
			posts = append(posts, *sent)
		}
	}
	re.RetransmitPosts(conversation, posts)
	re.InvalidateRenewals(conversation, changeRound)
	re.outbox.RequeueResponses(conversation, schema.RoundRange{FirstRound: changeRound + 1, LastRound: math.MaxUint64})
}

// ListPostsAfter returns the unexpired posts of this copy of the profile whose newest transmission follows round, oldest first.
func (re *Retransmitter) ListPostsAfter(conversation *schema.Conversation, round uint64) (posts []schema.SentEnvelope) {
	for _, sent := range re.outbox.ListSentEnvelopes(conversation) {
		if sent.Value.Route.Kind == schema.RoutePost && !sent.Value.IsFromOtherCopy && sent.Round > round && !re.Clock.IsExpired(sent.Round) {
			posts = append(posts, sent.Value)
		}
	}
	slices.SortFunc(posts, func(a, b schema.SentEnvelope) int { return cmp.Compare(a.GetOriginalRound(), b.GetOriginalRound()) })
	return posts
}

// FinishPost takes a post's entry that has left the outbox in state.
func (re *Retransmitter) FinishPost(conversation *schema.Conversation, entry *schema.OutboxEntry, state schema.MessageState) {
	if isRequestedRenewal(entry) {
		conversation.Group.CopyRound = re.Clock.FilledRound
		re.DB.SaveRecord(conversation)
	}
	if state == schema.MessageDelivered && entry.OriginalRound != 0 {
		re.recordMissedReaders(conversation, entry)
		if message := re.messages.FindMessage(entry.OriginalID); message != nil && !message.State.IsFinal() && !entry.HasLostFragment() {
			re.outbox.UpdateMessage(&schema.OutboxEntry{MessageID: message.ID}, func(message *schema.Message) {
				message.State = schema.MessageDelivered
				if entry.OriginalKeyID == schema.DeriveKeyID(conversation.Group.DerivePrivateKey()) {
					tag := entry.Seed.ComputeTag(entry.StoredRound, entry.Content)
					message.Round, message.Tag = entry.StoredRound, tag[:] // Readers have only the retransmission.
				}
			})
			if entry.OriginalKeyID == schema.DeriveKeyID(conversation.Group.DerivePrivateKey()) {
				re.settlePrivatePost(conversation, entry)
			}
		}
	}
	isRefused := state != schema.MessageDelivered && !entry.OriginalID.IsZero()
	isLost := state == schema.MessageDelivered && (entry.HasLostFragment() || entry.AwaitsRetransmission)
	if state == schema.MessageDelivered {
		re.sendEarlierOrigin(conversation, entry)
	}
	if !isRefused && !isLost {
		return
	}
	if sent := re.outbox.FindSentEnvelope(entry); sent != nil && isRefused {
		re.HoldPost(*sent)
	} else if sent != nil {
		if entry.AwaitsRetransmission && entry.IsStoredPrivately(conversation.Group) {
			re.prepareOvertakenRetransmission(conversation, entry, sent)
		}
		re.RetransmitPosts(conversation, []schema.SentEnvelope{*sent})
	}
}

// New members refuse what their admin writes over clock.MaxAnnouncementDelay before their snapshot, and its client can stop at
// any time. So its posts follow the snapshot. After a loss, the retransmissions of its snapshots can be those of 30 days. New
// texts overtake these, and are written again if a retransmission then follows too late.

// FinishSnapshotRetransmission takes the stored retransmission of a snapshot.
// After the last, it repeats what has overtaken that by too long.
func (re *Retransmitter) FinishSnapshotRetransmission(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	if conversation.Group.State == nil || slices.ContainsFunc(re.outbox.ListEntries(conversation, schema.RouteSnapshot),
		func(other *schema.OutboxEntry) bool { return other.IsRetransmission }) {
		return
	}
	if lostRound, firstTimelyRound :=
		conversation.Group.LostRounds.FirstRound, re.Clock.GetFirstTimelyRound(entry.GetCompletionRound()); lostRound < firstTimelyRound {
		re.retransmitEarlyPosts(conversation, lostRound, firstTimelyRound)
		re.announcer.InvalidateAnnouncement(conversation)
	}
}

// HoldRefusedPosts takes the versions of a former member. A change that it has read only since may forbid its last posts.
func (re *Retransmitter) HoldRefusedPosts(conversation *schema.Conversation, resolution *group.Resolution) {
	self := group.Member{MemberKey: re.Profile.MemberKey, AuthorKey: conversation.Group.GetAuthorKeyPair().Public}
	for _, sent := range re.ListPostsAfter(conversation, resolution.Chain[0].Round) {
		round := sent.GetOriginalRound()
		if round > resolution.Chain[0].Round && resolution.ListVersionsSince(round)[0].FindRole(self) < group.RolePoster {
			re.HoldPost(sent)
		}
	}
}
