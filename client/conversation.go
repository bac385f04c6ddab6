package client

import (
	"fmt"
	"strings"

	"hushmarket.example/hush/internal/base/textfold"
)

// conversationDismissed is the state of a deleted contact or a declined request. No method returns it. The value is part of the disk format.
const conversationDismissed ConversationState = "dismissed"

type conversationRecord struct {
	ID            identifier
	State         ConversationState
	Name          string
	DisplayName   string
	DisplayNameID identifier
	// Sequence is that of our newest payload, and LastPosition counts the history's events.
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
	// isBehind is set by readerTable.
	isBehind bool
}

func (r *conversationRecord) GetKey() []byte { return tableConversations.buildKey(r.ID[:]) }

// isListed reports whether this member has added, accepted or joined the conversation.
func (r *conversationRecord) isListed() bool {
	return r.State != ConversationRequested && !r.isHidden()
}

func (r *conversationRecord) isHidden() bool {
	return r.State == conversationDismissed || r.isDeletedGroup()
}

// markOpened precedes a request of round, and reports whether that opens a channel that was neither read nor requested.
// Requests are read in any order, and the earliest counts until the contact is told FirstShownRound.
func (r *conversationRecord) markOpened(round uint64) bool {
	isOpening := r.State == conversationDismissed && !r.Contact.IsFormerContact
	if isOpening || r.Contact.ProbedRound == 0 && round < r.OpenedRound {
		r.OpenedRound = round
	}
	return isOpening
}

func (r *conversationRecord) isDeletedGroup() bool { return r.Group != nil && r.Group.IsDeleted }

// conversationTable holds the record of every conversation, hidden ones included.
type conversationTable struct {
	*environment

	byID map[identifier]*conversationRecord
}

// saveConversation stores conversation and tells the subscribers.
func (t *conversationTable) saveConversation(conversation *conversationRecord) {
	t.db.SaveRecord(conversation)
	t.emitConversation(conversation)
}

func (t *conversationTable) getConversation(conversationID string) (*conversationRecord, error) {
	if conversation := t.byID[parseIdentifier(conversationID)]; conversation != nil && !conversation.isHidden() {
		return conversation, nil
	}
	return nil, fmt.Errorf("conversation %.40q %w", conversationID, ErrNotFound)
}

func isSameName(stored, typed string) bool {
	return stored != "" && textfold.IsSameName(stored, typed)
}

func (t *conversationTable) findByLocalName(name string) *conversationRecord {
	for _, conversation := range t.byID {
		if isSameName(conversation.Name, name) {
			return conversation
		}
	}
	return nil
}

// normalizeLocalName validates name, which may be empty, as the local name of conversation ownerID.
func (t *conversationTable) normalizeLocalName(name string, ownerID identifier) (string, error) {
	if strings.TrimSpace(name) == "" {
		return "", nil
	}
	if other := t.findByLocalName(name); other != nil && other.ID != ownerID {
		return "", fmt.Errorf("a conversation named %.40q %w", other.Name, ErrExists)
	}
	return normalizeName(name)
}

// trackConversation makes conversation findable by its ID.
func (t *conversationTable) trackConversation(conversation *conversationRecord) {
	t.byID[conversation.ID] = conversation
}

// removeConversation deletes the record of conversation, and tells the subscribers.
func (t *conversationTable) removeConversation(conversation *conversationRecord) {
	t.db.DeleteRecord(conversation)
	delete(t.byID, conversation.ID)
	t.emitConversation(conversation)
}

func (t *conversationTable) emitConversation(conversation *conversationRecord) {
	t.events.emitChange(EventConversation, conversation.ID)
}

func (t *conversationTable) getGroupConversation(groupID string) (*conversationRecord, error) {
	conversation, err := t.getConversation(groupID)
	if err == nil && conversation.Group == nil {
		return nil, fmt.Errorf("%w: the conversation is a contact, not a group", ErrInvalidArgument)
	}
	return conversation, err
}

func (t *conversationTable) getActiveGroup(groupID string) (*conversationRecord, error) {
	conversation, err := t.getGroupConversation(groupID)
	if err == nil && conversation.State != ConversationActive {
		return nil, t.profile.checkCanSend(conversation)
	}
	return conversation, err
}

func (t *conversationTable) getAdministeredGroup(groupID string) (*conversationRecord, error) {
	conversation, err := t.getActiveGroup(groupID)
	if err != nil {
		return nil, err
	}
	return conversation, t.profile.checkCanAdminister(conversation)
}
