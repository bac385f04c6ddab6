package client

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The last two admins can leave on different sides of a loss. The first remaining member of the roster then promotes itself, in a
// change that carries their signed departures. It writes that among the posts, because only admins can write the channel of changes.

// verifyDeparture returns the member of parent who has signed envelope, if that ends its membership of parent.
// With isUnknown, the signature is valid, and the departure names a version that this member lacks.
func (e *environment) verifyDeparture(
	conversation *conversationRecord, parent *group.Version, envelope []byte,
) (author group.Member, isValid, isUnknown bool) {
	author, encoded, isSigned := parent.VerifyPost(conversation.ID[:], envelope)
	payload, err := hushpb.Unmarshal[hushpb.Payload](encoded)
	if !isSigned || err != nil || !payload.GetGroupLeave() && !payload.GetHasLeft() {
		return author, false, false
	}
	resolution := e.resolveGroup(conversation)
	versions := slices.Concat(resolution.Chain, resolution.Discarded)
	index := slices.IndexFunc(versions, func(version *group.Version) bool {
		return !version.RemovesSelf && bytes.Equal(payload.VersionId, deriveVersionID(group.DeriveForkKey(version.Key)))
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

// verifySuccession reports whether envelope is the change with which the heir of state promotes itself.
func (c *groupChanges) verifySuccession(conversation *conversationRecord, state *group.State, envelope []byte) bool {
	author, encoded, isSigned := state.VerifyPost(conversation.ID[:], envelope)
	payload, _ := hushpb.Unmarshal[hushpb.Payload](encoded)
	change := payload.GetGroupChange()
	if !isSigned || len(change.GetDepartures()) == 0 || len(change.Departures) >= len(state.Roster) {
		return false
	}
	parent, isVerifiable := c.resolveGroup(conversation).FindVersion(state.Key), true
	if parent == nil {
		return false
	}
	var departedKeys [][32]byte
	for _, departure := range change.Departures {
		member, isValid, isUnknown := c.verifyDeparture(conversation, parent, departure)
		if !isValid && !isUnknown {
			return false
		}
		departedKeys, isVerifiable = append(departedKeys, member.MemberKey), isVerifiable && isValid
	}
	if !state.IsSuccession(author, change, departedKeys) {
		return false
	}
	if g := conversation.Group; !isVerifiable && g.isCurrentChannel(state.Key) { // Earlier members may follow it, or it is a replay.
		g.MayBeStale, g.Divergence = true, &divergence{author.MemberKey, c.clock.getCurrentRound()}
		c.notices.addNotice(NoticeGroupDiverged, conversation.ID, c.clock.getNetworkTime())
		c.forks.conversations.saveConversation(conversation)
	}
	return isVerifiable
}

// needsSuccession reports whether this member is the heir of a group without an admin, and has no unread proposal of that.
func (gi *groupIntents) needsSuccession(conversation *conversationRecord) bool {
	g := conversation.Group
	if len(g.Departed) == 0 || conversation.State != ConversationActive || g.Removal != nil || !g.ProposalID.isZero() || g.hasIntent(intentLeave) {
		return false
	}
	heir, isFound := g.state.FindHeir(g.Departed)
	return isFound && heir.MemberKey == gi.profile.MemberKey && gi.groupOrder.hasReadChannel(conversation, g.state.Key, g.SuccessionRound)
}

// proposeSuccession does nothing unless this member retains the departures that make it the heir.
func (gi *groupIntents) proposeSuccession(conversation *conversationRecord) {
	g := conversation.Group
	tip := gi.resolveGroup(conversation).FindVersion(g.state.Key)
	var departedKeys [][32]byte
	var departures [][]byte
	for _, sent := range gi.outbox.listSentEnvelopes(conversation) {
		envelope, _ := sent.Value.parseRepetition()
		member, isValid, _ := gi.verifyDeparture(conversation, tip, envelope)
		if isValid && slices.Contains(g.Departed, member.MemberKey) && !slices.Contains(departedKeys, member.MemberKey) {
			departedKeys, departures = append(departedKeys, member.MemberKey), append(departures, envelope)
		}
	}
	heir, isFound := g.state.FindHeir(departedKeys)
	if heir.IsAdmin = true; !isFound || heir.MemberKey != gi.profile.MemberKey {
		return
	}
	change, err := g.state.BuildChange([]group.Member{heir}, departedKeys, g.state.IsAnnouncementOnly)
	if err != nil { // The roster keeps its heir as an admin, so no rule can fail.
		return
	}
	change.Departures = departures
	payload := &hushpb.Payload{AuthorProof: gi.profile.proveAuthor(conversation), Control: &hushpb.Payload_GroupChange{GroupChange: change}}
	envelope := gi.composer.sealPayload(conversation, payload)
	entry := gi.outbox.enqueueEnvelope(conversation, route{Kind: routeChange, Key: g.state.Key}, envelope, payload)
	entry.Seed, entry.Content = g.state.CommitChange(envelope)
	g.ProposalID = deriveIdentifier(envelope)
}
