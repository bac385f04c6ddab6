package groupintents

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// VerifyDeparture returns the member of parent who has signed envelope, if that ends its membership of parent.
// With isUnknown, the signature is valid, and the departure names a version that this member lacks.
func VerifyDeparture(e *environment.Environment,
	conversation *schema.Conversation, parent *group.Version, envelope []byte,
) (author group.Member, isValid, isUnknown bool) {
	author, encoded, isSigned := parent.VerifyPost(conversation.ID[:], envelope)
	payload, err := payloads.ParsePayload(encoded)
	if !isSigned || err != nil || !payload.GetGroupLeave() && !payload.GetHasLeft() {
		return author, false, false
	}
	resolution := grouphistory.ResolveGroup(e, conversation)
	versions := slices.Concat(resolution.Chain, resolution.Discarded)
	index := slices.IndexFunc(versions, func(version *group.Version) bool {
		return !version.RemovesSelf && bytes.Equal(payload.VersionId, grouphistory.DeriveVersionID(group.DeriveForkKey(version.Key)))
	})
	if index < 0 {
		return author, false, true
	}
	named := versions[index]
	if author.IsAdmin && !payload.GetHasLeft() && !named.IsDiscarded { // A promotion has preceded that request to leave.
		return author, false, false
	}
	for version := parent; version != nil && version.FindRole(author) != group.RoleNone; version = version.Parent {
		if version == named || version == named.FindForkPoint() {
			return author, true, false
		}
	}
	return author, false, false
}

// NeedsSuccession reports whether this member is the heir of a group without an admin, and has no unread proposal of that.
func (gi *Intents) NeedsSuccession(conversation *schema.Conversation) bool {
	g := conversation.Group
	if len(g.Departed) == 0 || conversation.State != schema.ConversationActive || g.Removal != nil || !g.ProposalID.IsZero() ||
		g.HasIntent(schema.IntentLeave) || gi.outbox.HasEntry(conversation, schema.RouteFork) {
		return false
	}
	heir, isFound := g.State.FindHeir(g.Departed)
	return isFound && heir.MemberKey == gi.Profile.MemberKey &&
		(g.SuccessionRound == 0 || gi.groupOrder.HasReadChannel(conversation, group.DeriveForkKey(g.State.Key), g.SuccessionRound))
}

// proposeSuccession does nothing unless this member retains the departures that make it the heir.
func (gi *Intents) proposeSuccession(conversation *schema.Conversation) {
	g := conversation.Group
	tip := grouphistory.ResolveGroup(gi.Environment, conversation).FindVersion(g.State.Key)
	var departedKeys [][32]byte
	var departures [][]byte
	for _, sent := range gi.outbox.ListSentEnvelopes(conversation) {
		envelope, _ := sent.Value.ParseRetransmission()
		member, isValid, _ := VerifyDeparture(gi.Environment, conversation, tip, envelope)
		if isValid && slices.Contains(g.Departed, member.MemberKey) && !slices.Contains(departedKeys, member.MemberKey) {
			departedKeys, departures = append(departedKeys, member.MemberKey), append(departures, envelope)
		}
	}
	heir, isFound := g.State.FindHeir(departedKeys)
	heir.IsAdmin = true
	if !isFound || heir.MemberKey != gi.Profile.MemberKey {
		return
	}
	change, err := g.State.BuildChange([]group.Member{heir}, departedKeys, g.State.IsAnnouncementOnly)
	if err != nil { // The roster keeps its heir as an admin, so no rule can fail.
		return
	}
	change.Departures = departures
	payload := &hushpb.Payload{
		AuthorProof: authentication.ProveAuthor(&gi.Profile, conversation), Control: &hushpb.Payload_GroupChange{GroupChange: change},
	}
	envelope := gi.composer.SealPayload(conversation, payload)
	record := group.Retransmission{Round: gi.Clock.GetOpenRound(), Envelope: envelope}
	gi.outbox.RetransmitEnvelope(outbox.NewRetransmission(gi.Environment, conversation, group.DeriveForkKey(g.State.Key), record))
	gi.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteChange, Key: g.State.Key}, envelope, payload)
	g.ProposalID = schema.DeriveID(envelope)
}

// recordSuccession takes a finished entry of the group's fork channels.
func (gi *Intents) recordSuccession(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	g := conversation.Group
	if _, payload := schema.NewSentEnvelope(entry).ParseRetransmission(); g.IsCurrentFork(entry.Route.Key) &&
		len(payload.GetGroupChange().GetDepartures()) > 0 {
		g.SuccessionRound = entry.GetCompletionRound()
		gi.DB.SaveRecord(conversation)
	}
}
