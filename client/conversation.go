package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"hushmarket.example/hush/franking"
)

type conversationRecord struct {
	ID            identifier
	State         ConversationState
	Name          string
	DisplayName   string
	DisplayNameID identifier
	// Sequence is that of our newest payload, and LastPosition that of the newest message.
	Sequence, LastPosition uint64
	UnreadCount            int
	UpdatedMs              int64
	IsPinned               bool
	// FailedIDs holds the failed texts of the history, or the last MaxOutboxSize of them.
	FailedIDs []identifier `cbor:",omitempty"`
	// OpenedRound is the round of the request or snapshot that made this member read the conversation, or 0.
	OpenedRound uint64 `cbor:",omitzero"`
	// Exactly one of Contact and Group is set.
	Contact *contactRecord
	Group   *groupRecord

	servedRound uint64
}

func (r *conversationRecord) getKey() []byte { return tableConversations.buildKey(r.ID[:]) }

// ListConversations returns the contacts and groups: the pinned ones, and then by newest activity.
// It leaves out unanswered requests, which [Client.ListRequests] returns.
func (c *Client) ListConversations() ([]Conversation, error) {
	return evaluateTransaction(c, func() ([]Conversation, error) {
		conversations := []Conversation{}
		for _, stored := range c.conversations {
			if stored.isListed() {
				conversations = append(conversations, c.presentConversation(stored))
			}
		}
		slices.SortFunc(conversations, func(a, b Conversation) int {
			switch {
			case a.IsPinned == b.IsPinned:
				return cmp.Or(b.UpdatedAt.Compare(a.UpdatedAt), cmp.Compare(a.ID, b.ID))
			case a.IsPinned:
				return -1
			}
			return 1
		})
		return conversations, nil
	})
}

// FindConversation returns the conversation with the given ID, local name or contact fingerprint, or else the only one
// with that display name. It ignores letter case and surrounding spaces.
func (c *Client) FindConversation(nameOrID string) (Conversation, error) {
	return evaluateTransaction(c, func() (Conversation, error) {
		if stored := cmp.Or(c.conversations[parseIdentifier(nameOrID)], c.findByLocalName(nameOrID)); stored != nil && !stored.isHidden() {
			return c.presentConversation(stored), nil
		}
		// A fingerprint precedes display names: a contact could choose another's fingerprint as a name.
		member := normalizeFingerprint(nameOrID)
		var byMember, byName []*conversationRecord
		for _, stored := range c.conversations {
			switch {
			case !stored.isListed():
			case stored.Contact != nil && franking.FormatFingerprint(stored.Contact.MemberKey) == member:
				byMember = append(byMember, stored)
			case isSameName(stored.DisplayName, nameOrID):
				byName = append(byName, stored)
			}
		}
		matches := byMember
		if len(matches) == 0 {
			matches = byName
		}
		switch len(matches) {
		case 0:
			return Conversation{}, fmt.Errorf("conversation %.40q %w", nameOrID, ErrNotFound)
		case 1:
			return c.presentConversation(matches[0]), nil
		}
		var ids []string
		for _, match := range matches {
			if match.Contact != nil && len(byMember) == 0 {
				ids = append(ids, franking.FormatFingerprint(match.Contact.MemberKey))
			} else {
				ids = append(ids, match.ID.String())
			}
		}
		slices.Sort(ids)
		return Conversation{}, fmt.Errorf("%w: several conversations are called %.40q; use a local name or one of the IDs %s", ErrInvalidArgument, nameOrID, strings.Join(ids, ", "))
	})
}

// SetLocalName names a conversation in this profile only. An empty name removes the local name.
func (c *Client) SetLocalName(conversationID, name string) error {
	return c.updateConversation(conversationID, func(conversation *conversationRecord) error {
		name, err := c.normalizeLocalName(name, conversation.ID)
		if err == nil {
			conversation.Name = name
			c.saveConversation(conversation)
		}
		return err
	})
}

// SetPinned pins or unpins a conversation. Pinned conversations are listed first, and catch up first.
func (c *Client) SetPinned(conversationID string, isPinned bool) error {
	return c.updateConversation(conversationID, func(conversation *conversationRecord) error {
		conversation.IsPinned = isPinned
		c.saveConversation(conversation)
		return nil
	})
}

// DeleteConversation erases a conversation's names, messages, evidence and unsent messages. Nobody is
// told. A group must be left first, and its departure is still sent. Reports that were already made continue. A contact's keys stay, so
// that the contact's next message arrives as a request. Block the contact to prevent that.
func (c *Client) DeleteConversation(conversationID string) error {
	return c.updateConversation(conversationID, func(conversation *conversationRecord) error {
		switch g := conversation.Group; {
		case g == nil || g.state == nil:
			c.eraseConversation(conversation)
		case conversation.State == ConversationLeft || g.hasIntent(intentLeave):
			c.hideGroup(conversation)
		default:
			return fmt.Errorf("%w: leave the group first", ErrNotAllowed)
		}
		return nil
	})
}

func (c *Client) eraseConversation(conversation *conversationRecord) {
	if conversation.Contact != nil && c.isKnownToContact(conversation) {
		c.eraseContact(conversation)
	} else {
		c.deleteConversation(conversation)
	}
}

// deleteContent deletes the conversation's messages, names and requests.
func (c *Client) deleteContent(conversation *conversationRecord) {
	c.deleteRecoveryState(conversation.ID)
	id := conversation.ID
	for _, list := range []table{tableHistory, tableNames} {
		for _, message := range listValues[messageRecord](c, list.buildKey(id[:])) {
			c.deleteMessage(message)
		}
	}
	c.deleteRequests(tableRequests.buildKey(id[:]))
	for _, t := range []table{tableAuthors, tableSentEnvelopes, tableHistoryEvents, tableGroupOutcomes} {
		c.deletePrefix(t.buildKey(id[:]))
	}
}

func (c *Client) deleteConversation(conversation *conversationRecord) {
	id := conversation.ID
	c.deleteContent(conversation)
	c.removeEntries(c.listEntries(conversation)...)
	c.setWatches(id)
	c.deleteRecord(conversation)
	delete(c.conversations, id)
	c.emitEvent(Event{Kind: EventConversation, ConversationID: id.String()})
}

func (c *Client) addConversation(conversation *conversationRecord) {
	conversation.UpdatedMs = c.getNetworkTime().UnixMilli()
	c.conversations[conversation.ID] = conversation
	c.saveConversation(conversation)
	c.updateReaders(conversation)
}

// saveConversation stores conversation and tells the subscribers.
func (c *Client) saveConversation(conversation *conversationRecord) {
	c.saveRecord(conversation)
	c.emitEvent(Event{Kind: EventConversation, ConversationID: conversation.ID.String()})
}

func (c *Client) getConversation(conversationID string) (*conversationRecord, error) {
	if conversation := c.conversations[parseIdentifier(conversationID)]; conversation != nil && !conversation.isHidden() {
		return conversation, nil
	}
	return nil, fmt.Errorf("conversation %.40q %w", conversationID, ErrNotFound)
}

// updateConversation is update for a function of one conversation.
func (c *Client) updateConversation(conversationID string, change func(*conversationRecord) error) error {
	return c.runTransaction(func() error {
		conversation, err := c.getConversation(conversationID)
		if err != nil {
			return err
		}
		return change(conversation)
	})
}

func isSameName(stored, typed string) bool {
	return stored != "" && strings.EqualFold(stored, norm.NFC.String(strings.TrimSpace(typed)))
}

func (c *Client) findByLocalName(name string) *conversationRecord {
	for _, conversation := range c.conversations {
		if isSameName(conversation.Name, name) {
			return conversation
		}
	}
	return nil
}

// normalizeLocalName validates name, which may be empty, as the local name of conversation ownerID.
func (c *Client) normalizeLocalName(name string, ownerID identifier) (string, error) {
	if strings.TrimSpace(name) == "" {
		return "", nil
	}
	if other := c.findByLocalName(name); other != nil && other.ID != ownerID {
		return "", fmt.Errorf("a conversation named %.40q %w", other.Name, ErrExists)
	}
	return normalizeName(name)
}

func (c *Client) presentConversation(stored *conversationRecord) Conversation {
	conversation := Conversation{
		ID: stored.ID.String(), IsGroup: stored.Group != nil, State: stored.State, Name: stored.Name,
		DisplayName: stored.DisplayName, DisplayNameID: stored.DisplayNameID.String(), UnreadCount: stored.UnreadCount,
		UpdatedAt: time.UnixMilli(stored.UpdatedMs), IsPinned: stored.IsPinned, CanSend: c.checkCanSend(stored) == nil,
		FailedCount: len(stored.FailedIDs),
	}
	if contact := stored.Contact; contact != nil {
		conversation.Member, conversation.IsVerified = franking.FormatFingerprint(contact.MemberKey), contact.IsVerified
		conversation.IsBlocked = c.isBlocked(contact.MemberKey)
		conversation.OwnTimerSeconds, conversation.PeerTimerSeconds = contact.OwnTimerSeconds, contact.getPeerTimer()
		conversation.TimerChange = contact.findTimerChange()
	} else if g := stored.Group; stored.State == ConversationActive {
		conversation.MemberCount, conversation.IsAdmin = len(g.state.Roster)-len(g.Departed), c.isAdmin(stored)
		conversation.IsAnnouncementOnly, conversation.MayBeStale = g.state.IsAnnouncementOnly, g.isPossiblyStale()
		conversation.PendingChangeCount = len(g.Intents)
		conversation.IsNameUnshared = conversation.IsAdmin && c.isGroupNameUnshared(stored)
	}
	return conversation
}
