package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/store"
)

// settingKind is the first byte of a setting's key. The values are part of the log's format.
type settingKind byte

// Each comment gives the rest of the key, and the value.
const (
	settingName    settingKind = 1 // -> the display name
	settingBlock   settingKind = 2 // fingerprint -> []blockInterval
	settingContact settingKind = 3 // conversation -> contactSetting
	settingGroup   settingKind = 4 // conversation, author key -> groupSetting
	settingRequest settingKind = 5 // message of an unanswered request -> true
	settingLink    settingKind = 6 // link -> linkRecord
)

func (k settingKind) buildKey(id ...[]byte) string {
	return string(append([]byte{byte(k)}, slices.Concat(id...)...))
}

type contactSetting struct {
	_                      struct{} `cbor:",toarray"`
	MemberKey, IdentityKey [32]byte
	BucketValue            uint32
	State                  ConversationState
	Name                   string
	OwnTimerSeconds        uint32
	OwnTimerRound          uint64
	IsVerified             bool
	AwaitsProof            bool
}

// groupSetting is how a membership began. The mailboxes hold what followed.
type groupSetting struct {
	AuthorSeed        [32]byte
	Name, DisplayName string
	Round             uint64
	// Joining is set for a group that this member asked to join, and Snapshot for one that it created.
	Joining  *joiningRecord `cbor:",omitempty"`
	Snapshot []byte         `cbor:",omitempty"`
}

var encodedTrue = store.Encode(true)

// collectSettings returns the value of each setting in the profile, by key.
func (c *Client) collectSettings() map[string][]byte {
	settings := map[string][]byte{settingName.buildKey(): store.Encode(c.profile.Name)}
	for _, member := range c.profile.BlockedMembers {
		settings[settingBlock.buildKey([]byte(member))] = store.Encode([]blockInterval{{0, openEndRound}})
	}
	for member, intervals := range c.profile.BlockHistory {
		settings[settingBlock.buildKey([]byte(member))] = store.Encode(intervals)
	}
	for id, conversation := range c.conversations {
		if contact := conversation.Contact; contact == nil {
			c.collectGroupSetting(settings, conversation)
		} else if conversation.State == ConversationActive || conversation.State == ConversationPending {
			settings[settingContact.buildKey(id[:])] = store.Encode(contactSetting{
				MemberKey: contact.MemberKey, IdentityKey: contact.IdentityKey, BucketValue: contact.BucketValue, State: conversation.State,
				Name: conversation.Name, OwnTimerSeconds: contact.OwnTimerSeconds, OwnTimerRound: contact.OwnTimerRound,
				IsVerified: contact.IsVerified, AwaitsProof: contact.AwaitsProof,
			})
		} else if contact.IsFormerContact { // That member may go on writing.
			settings[settingContact.buildKey(id[:])] = store.Encode(contactSetting{
				MemberKey: contact.MemberKey, IdentityKey: contact.IdentityKey, BucketValue: contact.BucketValue, State: conversationDismissed,
				OwnTimerSeconds: contact.OwnTimerSeconds, OwnTimerRound: contact.OwnTimerRound, AwaitsProof: contact.AwaitsProof,
			})
		}
	}
	for _, request := range listValues[requestRecord](c, tableRequests.buildKey()) {
		if !request.IsText { // Another copy discards the message of an answered request, and must not discard a text.
			settings[settingRequest.buildKey(request.MessageID[:])] = encodedTrue
		}
	}
	for id, link := range c.links {
		if !link.IsRevoked {
			logged := *link
			logged.RequestCount, logged.IsPaused = 0, false
			settings[settingLink.buildKey(id[:])] = store.Encode(logged)
		}
	}
	return settings
}

// collectGroupSetting erases the keys from the value once the log holds them, as the group erases its own.
func (c *Client) collectGroupSetting(settings map[string][]byte, conversation *conversationRecord) {
	g := conversation.Group
	if conversation.State != ConversationActive && conversation.State != ConversationPending {
		return
	}
	seedID := deriveIdentifier(g.AuthorSeed[:])
	key, value := settingGroup.buildKey(conversation.ID[:], seedID[:]), groupSetting{
		AuthorSeed: g.AuthorSeed, Name: conversation.Name, DisplayName: conversation.DisplayName, Round: c.progress.BroadcastRound, Joining: g.Joining,
	}
	if stored := c.recovery.settings[key]; stored != nil && stored.getOwnValue() != nil {
		if stored.LoggedRound != 0 && !stored.IsUnapplied && len(stored.Setting.Value) > len(encodedTrue) {
			stored.Setting.Value = encodedTrue
			c.putSetting(stored)
		}
		settings[key] = stored.getOwnValue()
		return
	}
	if g.state != nil && len(g.state.Roster) > 1 { // The membership is older than the log.
		settings[key] = encodedTrue
		return
	}
	if g.state != nil {
		value.Snapshot = g.state.EncodeSnapshot()
	}
	settings[key] = store.Encode(value)
}

// applySetting takes another copy's change. This copy may have missed hints from firstRound on.
// It deletes no history: a member may restore a backup to get a deleted conversation back.
func (c *Client) applySetting(changed setting, firstRound uint64) {
	isValid := func(value any) bool { return store.Decode(changed.Value, value) == nil }
	switch kind, id := settingKind(changed.Key[0]), changed.Key[1:]; {
	case kind == settingBlock:
		if intervals := []blockInterval{}; changed.IsDeleted || isValid(&intervals) {
			c.applyBlockSetting(id, intervals)
		}
	case kind == settingLink:
		if link := new(linkRecord); isValid(link) {
			c.applyLinkSetting(link, changed.IsDeleted, firstRound)
		}
	case kind == settingRequest && len(id) == len(identifier{}):
		c.applyRequestSetting(identifier([]byte(id)), changed.IsDeleted)
	case changed.IsDeleted:
	case kind == settingName && isValid(&c.profile.Name):
		c.saveRecord(&c.profile)
	case kind == settingContact:
		if value := (contactSetting{}); isValid(&value) {
			c.applyContactSetting(value, firstRound)
		}
	case kind == settingGroup && len(id) > len(identifier{}):
		if value := (groupSetting{}); isValid(&value) {
			c.applyGroupSetting(identifier([]byte(id)), value)
		}
	}
}

func (c *Client) applyBlockSetting(member string, intervals []blockInterval) {
	c.setBlocked(member, len(intervals) > 0 && intervals[len(intervals)-1].EndRound == openEndRound, c.getCurrentRound())
	if c.profile.BlockHistory == nil {
		c.profile.BlockHistory = blockHistory{}
	}
	if len(intervals) > 0 {
		c.profile.BlockHistory[member] = intervals
	}
	c.saveRecord(&c.profile)
}

func (c *Client) applyContactSetting(value contactSetting, firstRound uint64) {
	conversation, err := c.newContactConversation(value.MemberKey, value.IdentityKey, value.BucketValue)
	if err != nil {
		return
	}
	if existing := c.conversations[conversation.ID]; existing == nil {
		// The contact may not have read the other copy's proof.
		conversation.State, conversation.Contact.AwaitsProof, conversation.Contact.OwesProof = value.State, value.AwaitsProof, true
		c.addConversation(conversation)
	} else if conversation = existing; conversation.Contact == nil || value.State == conversationDismissed && conversation.isListed() {
		return
	}
	contact := conversation.Contact
	if value.State == conversationDismissed {
		contact.IsFormerContact = true
	} else if conversation.State != ConversationActive {
		conversation.State = value.State
	}
	if name, err := c.normalizeLocalName(value.Name, conversation.ID); err == nil {
		conversation.Name = name
	}
	contact.OwnTimerSeconds, contact.OwnTimerRound, contact.IsVerified = value.OwnTimerSeconds, value.OwnTimerRound, value.IsVerified
	c.saveConversation(conversation)
	if c.findReader(conversation.ID, contact.ReceivingKey) == nil || len(contact.Sessions) == 0 {
		c.updateReaders(conversation)
		c.probeChannel(c.findReader(conversation.ID, contact.ReceivingKey), firstRound, c.progress.IndexRound)
	}
}

func (c *Client) applyGroupSetting(id identifier, value groupSetting) {
	conversation := c.conversations[id]
	if conversation == nil {
		conversation = &conversationRecord{ID: id, DisplayName: value.DisplayName}
		conversation.Name, _ = c.normalizeLocalName(value.Name, id)
	} else if conversation.Group == nil || conversation.Group.AuthorSeed == value.AuthorSeed || value.Joining == nil {
		return
	} else {
		if state := conversation.Group.state; state != nil { // The membership ended before this copy's posts.
			c.setPostDeadline(conversation, postDeadline{Key: state.Key})
		}
		c.closeGroup(conversation, ConversationPending)
	}
	if value.Joining != nil {
		conversation.State, conversation.Group = ConversationPending, &groupRecord{AuthorSeed: value.AuthorSeed, Joining: value.Joining}
		c.addConversation(conversation)
		c.probeChannel(c.findReader(id, value.Joining.getWatch().key), value.Round, c.progress.IndexRound)
	} else if state, err := group.ParseSnapshot(value.Snapshot); err == nil {
		conversation.State, conversation.Group = ConversationActive, &groupRecord{AuthorSeed: value.AuthorSeed, state: state}
		c.addConversation(conversation)
		c.setGroupState(conversation, state, value.Round)
	}
}

// applyRequestSetting removes a request that another copy has answered, or keeps it from being read.
func (c *Client) applyRequestSetting(id identifier, isAnswered bool) {
	if !isAnswered {
		putTransient(c, buildScopedKey(logOwnerID, id), c.getCurrentRound(), true)
		return
	}
	c.markReceived(id)
	if message, request, err := c.getRequest(id.String()); err == nil && request.MessageID == id { // A later message is still unanswered.
		conversation := c.conversations[message.ConversationID]
		c.deleteRequests(buildRequestKey(message))
		if c.saveConversation(conversation); conversation.State == ConversationRequested {
			c.dismissContact(conversation)
		}
	}
}

// applyLinkSetting keeps a revoked link until it has been read, for the requests that were still unanswered.
func (c *Client) applyLinkSetting(link *linkRecord, isRevoked bool, firstRound uint64) {
	if existing := c.links[link.ID]; existing != nil {
		link = existing
	} else if !link.GroupID.isZero() && c.conversations[link.GroupID] == nil {
		return
	} else {
		link.IsPaused = c.profile.Restoration != nil
		c.watchLink(link)
		firstRound = max(firstRound, c.network.RoundAt(time.UnixMilli(link.CreatedMs)))
		c.probeChannel(c.findReader(link.ID, c.buildLinkHeader(link).deriveChannelKey()), firstRound, c.progress.IndexRound)
	}
	if isRevoked {
		link.IsRevoked, link.IsPaused = true, false
	}
	c.recovery.hasRevokedLinks = c.recovery.hasRevokedLinks || isRevoked
	c.saveRecord(link)
	c.emitEvent(Event{Kind: EventLinks})
}
