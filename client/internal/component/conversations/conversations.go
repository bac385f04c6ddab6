package conversations

import (
	"fmt"
	"strings"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/base/textfold"
)

// Table holds the record of every conversation, hidden ones included.
type Table struct {
	*environment.Environment

	ByID map[schema.ID]*schema.Conversation
}

// SaveConversation stores conversation and tells the subscribers.
func (t *Table) SaveConversation(conversation *schema.Conversation) {
	t.DB.SaveRecord(conversation)
	t.EmitConversation(conversation)
}

func (t *Table) GetConversation(conversationID string) (*schema.Conversation, error) {
	if conversation := t.ByID[schema.ParseID(conversationID)]; conversation != nil && !conversation.IsHidden() {
		return conversation, nil
	}
	return nil, fmt.Errorf("conversation %.40q %w", conversationID, schema.ErrNotFound)
}

func IsSameName(stored, typed string) bool {
	return stored != "" && textfold.IsSameName(stored, typed)
}

func (t *Table) FindByLocalName(name string) *schema.Conversation {
	for _, conversation := range t.ByID {
		if IsSameName(conversation.Name, name) {
			return conversation
		}
	}
	return nil
}

// NormalizeLocalName validates name, which may be empty, as the local name of conversation ownerID.
func (t *Table) NormalizeLocalName(name string, ownerID schema.ID) (string, error) {
	if strings.TrimSpace(name) == "" {
		return "", nil
	}
	if other := t.FindByLocalName(name); other != nil && other.ID != ownerID {
		return "", fmt.Errorf("a conversation named %.40q %w", other.Name, schema.ErrExists)
	}
	return schema.NormalizeName(name)
}

// TrackConversation makes conversation findable by its ID.
func (t *Table) TrackConversation(conversation *schema.Conversation) {
	t.ByID[conversation.ID] = conversation
}

// RemoveConversation deletes the record of conversation, and tells the subscribers.
func (t *Table) RemoveConversation(conversation *schema.Conversation) {
	t.DB.DeleteRecord(conversation)
	delete(t.ByID, conversation.ID)
	t.EmitConversation(conversation)
}

func (t *Table) EmitConversation(conversation *schema.Conversation) {
	t.Events.EmitChange(schema.EventConversation, conversation.ID)
}

func (t *Table) GetGroupConversation(groupID string) (*schema.Conversation, error) {
	conversation, err := t.GetConversation(groupID)
	if err == nil && conversation.Group == nil {
		return nil, fmt.Errorf("%w: the conversation is a contact, not a group", schema.ErrInvalidArgument)
	}
	return conversation, err
}

func (t *Table) GetActiveGroup(groupID string) (*schema.Conversation, error) {
	conversation, err := t.GetGroupConversation(groupID)
	if err == nil && conversation.State != schema.ConversationActive {
		return nil, t.Profile.CheckCanSend(conversation)
	}
	return conversation, err
}

func (t *Table) GetAdministeredGroup(groupID string) (*schema.Conversation, error) {
	conversation, err := t.GetActiveGroup(groupID)
	if err != nil {
		return nil, err
	}
	return conversation, t.Profile.CheckCanAdminister(conversation)
}

// SetNickname takes a valid name, which may be empty. A conversation that has lost name to a later holder must not regain it.
func (t *Table) SetNickname(id schema.ID, name any) {
	for _, record := range t.Account.ListKind(account.KindNickname) {
		if other, _ := account.Decode[string](record); account.ParseID(record.Key) != id && IsSameName(other, t.ByID[id].Name) {
			t.Account.PutRegister(record.Key, "")
		}
	}
	t.Account.WriteChoice(id.BuildRegisterKey(account.KindNickname), name)
}

// SetOptionalNickname takes a nickname that NormalizeLocalName has accepted. An empty one changes nothing.
func (t *Table) SetOptionalNickname(conversation *schema.Conversation, typed string) {
	if name, _ := schema.NormalizeName(typed); name != "" {
		t.SetNickname(conversation.ID, name)
	}
}

// IsMuted is client.Conversation.IsMuted.
func (t *Table) IsMuted(conversation *schema.Conversation) bool {
	isMuted, _ := account.Decode[bool](t.Account.Find(conversation.ID.BuildRegisterKey(account.KindMute)))
	return isMuted
}
