package messages

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Table stores texts, names and requests, in order and once each, with their evidence and their expiry.
type Table struct {
	*environment.Environment
	conversations *conversations.Table
	authors       *conversations.Authors
	timeline      *conversations.Timeline
	notices       *conversations.Notices
	files         *files.Table

	// nextExpiryMs is at most the earliest expiry of a disappearing message.
	nextExpiryMs int64
	// UnlistedIDs holds the unread disappearing texts that this process has inserted before a later text, and has not listed since.
	UnlistedIDs map[schema.ID]bool
	// openReadKeys holds the key of each conversation's newest account.ReadTexts from this process. No other copy writes it.
	openReadKeys map[schema.ID]account.Key
}

// insertRow stores the row of an update, unless another transmission has.
func (t *Table) insertRow(conversation *schema.Conversation, message *schema.Message, round uint64) {
	message.ConversationID = conversation.ID
	if t.refreshPosition(message) {
		return
	}
	t.DB.SaveRecord(conversation)
	t.files.AttachFile(conversation, message)
	t.relocateRow(nil, message, round)
	t.trackLateText(message)
	if message.Evidence != nil {
		t.DB.Put(schema.TableEvidence.BuildKey(message.ID[:]), message.Evidence)
	}
}

// relocateRow stores message and its indexes at the position of round. previousKey is nil for a new row.
func (t *Table) relocateRow(previousKey []byte, message *schema.Message, round uint64) {
	if previousKey != nil {
		t.DB.Delete(previousKey)
		if message.IsUnread {
			t.DB.Delete(schema.TableUnread.BuildKey(previousKey))
		}
	}
	message.Position = round
	id, key := message.ID, message.BuildKey()
	t.DB.PutValue(key, message)
	t.DB.Put(schema.TableMessageKeys.BuildKey(id[:]), key)
	if message.IsUnread {
		t.DB.Put(schema.TableUnread.BuildKey(key), id[:])
	}
}

func (t *Table) moveRow(id schema.ID, round uint64) {
	if message := t.FindMessage(id); message != nil {
		t.relocateRow(message.BuildKey(), message, round)
	}
}

// refreshPosition reports whether message has a row, which may have moved since it was loaded.
func (t *Table) refreshPosition(message *schema.Message) bool {
	key := t.DB.Get(schema.TableMessageKeys.BuildKey(message.ID[:]))
	if key != nil {
		message.Position = binary.BigEndian.Uint64(key[1+len(schema.ID{}):])
	}
	return key != nil
}

// PutMessage stores a change of the local state of message.
func (t *Table) PutMessage(message *schema.Message) {
	isOwn := message.Author == t.Profile.MemberKey
	// A post that awaits its copy for a new member is retrying, and already has the rounds by which its readers order it.
	if isOwn && (message.Round != 0 || message.State != schema.MessageSaved && message.State != schema.MessageRetrying) {
		t.syncOwnText(message)
	}
	if !t.refreshPosition(message) {
		return
	}
	if stored := new(schema.Message); isOwn && t.DB.LoadValue(message.BuildKey(), stored) { // An outbox entry caches its row.
		message.Annotations, message.UnsentActionID = stored.Annotations, stored.UnsentActionID
	}
	t.DB.PutValue(message.BuildKey(), message)
	if isOwn && message.IsAction() {
		t.syncOwnAction(message)
	}
}

// SaveState is PutMessage for a change that the subscribers are told of.
func (t *Table) SaveState(message *schema.Message) {
	t.PutMessage(message)
	t.EmitMessage(schema.EventMessageState, message)
}

func (t *Table) FindMessage(id schema.ID) *schema.Message {
	message := new(schema.Message)
	if key := t.DB.Get(schema.TableMessageKeys.BuildKey(id[:])); key == nil || !t.DB.LoadValue(key, message) {
		return nil
	}
	return message
}

// GetMessage also accepts a former ID of a resealed text.
func (t *Table) GetMessage(messageID string) (*schema.Message, error) {
	for id := new(schema.ParseID(messageID)); id != nil; id = database.FindTransient[schema.ID](&t.DB,
		schema.TableResealedIDs.BuildKey(id[:])) {
		if message := t.FindMessage(*id); message != nil {
			return message, nil
		}
	}
	return nil, fmt.Errorf("message %.40q %w", messageID, schema.ErrNotFound)
}

func (t *Table) GetHistoryMessage(conversationID schema.ID, messageID string) (*schema.Message, error) {
	message, err := t.GetMessage(messageID)
	if err == nil && (message.ConversationID != conversationID || !message.IsInHistory()) {
		return nil, fmt.Errorf("message %.40q %w in this conversation", messageID, schema.ErrNotFound)
	}
	return message, err
}

// ScanTexts yields a conversation's history, oldest first. The caller must not write meanwhile.
func (t *Table) ScanTexts(conversation *schema.Conversation) iter.Seq[*schema.Message] {
	return database.ScanValues[schema.Message](&t.DB, store.SelectPrefix(schema.TableHistory.BuildKey(conversation.ID[:])))
}

// MaxReorderDistance is how many texts a scan for a round reads beyond the first earlier one. Rounds only roughly order a history.
const MaxReorderDistance = 256

// ScanTextsBackward is ScanTexts, newest first.
func (t *Table) ScanTextsBackward(conversation *schema.Conversation) iter.Seq[*schema.Message] {
	span := store.SelectPrefix(schema.TableHistory.BuildKey(conversation.ID[:]))
	span.IsDescending = true
	return database.ScanValues[schema.Message](&t.DB, span)
}

// LoadEvidence returns the encoded report of an incoming message, which the caller must not modify.
func (t *Table) LoadEvidence(message *schema.Message) []byte {
	return t.DB.Get(schema.TableEvidence.BuildKey(message.ID[:]))
}

// ListReferencedMessages returns the first limit messages whose IDs are the values in span.
func (t *Table) ListReferencedMessages(span store.Span, limit int) (messages []*schema.Message) {
	for _, id := range t.DB.Scan(span) {
		if message := t.FindMessage(schema.ID(id)); message != nil {
			messages = append(messages, message)
		}
		if len(messages) == limit {
			break
		}
	}
	return messages
}

func (t *Table) clearUnread(message *schema.Message) {
	conversation := t.conversations.ByID[message.ConversationID]
	if t.refreshPosition(message) && message.IsUnread {
		message.IsUnread, message.HasUnreadEdit = false, false
		conversation.UnreadCount--
		delete(t.UnlistedIDs, message.ID)
		if message.IsMention {
			t.DB.Delete(buildMentionKey(message))
		}
		t.DB.Delete(schema.TableUnread.BuildKey(message.BuildKey()))
		t.DB.SaveRecord(conversation)
	}
	t.conversations.EmitConversation(conversation)
}

// markUnread undoes clearUnread.
func (t *Table) markUnread(message *schema.Message) {
	conversation := t.conversations.ByID[message.ConversationID]
	message.IsUnread = true
	conversation.UnreadCount++
	t.DB.SaveRecord(conversation)
	t.refreshPosition(message)
	t.relocateRow(nil, message, message.Position)
}

// DeleteMessage erases a row, its evidence, the update of a text or an action, and the actions on a text.
func (t *Table) DeleteMessage(message *schema.Message) {
	t.deleteRow(message)
	if message.Content.Kind.IsMessage() {
		t.eraseActions(message)
	}
}

// deleteRow is DeleteMessage, but keeps the actions on message.
func (t *Table) deleteRow(message *schema.Message) {
	t.clearUnread(message)
	t.RemoveFailure(message)
	t.TakeHeldEntry(message)
	t.DB.Delete(message.BuildKey())
	t.DB.Delete(buildExpiryKey(message))
	t.DB.Delete(schema.TableMessageKeys.BuildKey(message.ID[:]))
	t.DB.Delete(schema.TableEvidence.BuildKey(message.ID[:]))
	t.files.ReleaseFile(message)
	if message.Author == t.Profile.MemberKey {
		t.DB.Delete(schema.BuildSentEnvelopeKey(message.ConversationID, message.ID))
		t.RecordSentMark(message, message.Sequence)
		if message.Seed != nil { // The contact would return it after a restore.
			t.MarkReceivedFrom(message.ConversationID, message.ID, message.Round)
		}
	}
	t.eraseUpdate(message)
	if message.IsCollapsed {
		t.DB.Delete(schema.BuildEventKey(message.ConversationID, message.GetPosition()))
	}
}

// SelectUnread returns the span of the references to a conversation's unread texts.
func SelectUnread(conversationID schema.ID) store.Span {
	return store.SelectPrefix(schema.TableUnread.BuildKey(schema.TableHistory.BuildKey(conversationID[:])))
}

func (t *Table) AddFailure(message *schema.Message) {
	if message.IsAction() && t.isTargetErased(message) { // syncOwnAction erases it.
		return
	}
	conversation := t.conversations.ByID[message.ConversationID]
	conversation.FailedIDs = schema.AppendBounded(conversation.FailedIDs, message.ID, schema.MaxOutboxSize)
	t.conversations.SaveConversation(conversation)
}

func (t *Table) RemoveFailure(message *schema.Message) {
	conversation := t.conversations.ByID[message.ConversationID]
	if index := slices.Index(conversation.FailedIDs, message.ID); index >= 0 {
		conversation.FailedIDs = slices.Delete(conversation.FailedIDs, index, index+1)
		t.DB.SaveRecord(conversation)
	}
}

// ListUnacceptedMessages returns what the conversation holds from members who are not, or not yet, part of it.
func (t *Table) ListUnacceptedMessages(conversation *schema.Conversation) []*schema.Message {
	g, id := conversation.Group, conversation.ID[:]
	if g == nil && conversation.IsListed() {
		return nil
	}
	messages := database.ListValues[schema.Message](&t.DB, schema.TableNames.BuildKey(id))
	if g == nil {
		return append(messages, database.ListValues[schema.Message](&t.DB, schema.TableHistory.BuildKey(id))...)
	}
	return slices.DeleteFunc(messages, func(message *schema.Message) bool {
		if isRequest := message.Content.Kind == franking.KindContactRequest; !isRequest || g.State == nil {
			return !isRequest
		}
		_, isInRoster := g.State.FindMember(message.Author)
		return isInRoster
	})
}

// EmitMessage tells the subscribers of message, unless the member has deleted its group. They learn of an action from its target,
// and of a pin's copy from its group.
func (t *Table) EmitMessage(kind schema.EventKind, message *schema.Message) {
	switch conversation := t.conversations.ByID[message.ConversationID]; {
	case message.IsAction() || conversation != nil && conversation.IsDeletedGroup():
	case message.IsPinCopy():
		t.conversations.EmitConversation(conversation)
	default:
		t.Events.EmitMessage(kind, message)
	}
}

// FindReportDeadline returns the time until which an incoming message can be reported.
func (t *Table) FindReportDeadline(message *schema.Message) time.Time {
	frankedMs := max(message.TimeMs, t.Network.CloseTime(message.Round).UnixMilli()) // A renewed post keeps its time.
	return time.UnixMilli(frankedMs).Add(directory.MessageLifetime)
}

// HasText reports whether sent is the envelope of a text or an action that the history shows.
func (t *Table) HasText(sent *schema.SentEnvelope) bool {
	message := t.FindMessage(schema.DeriveID(sent.JoinFragments()))
	return message != nil && message.IsTextOrAction()
}

// Wire connects t to its dependencies, and precedes every other use.
func (t *Table) Wire(env *environment.Environment, conversations *conversations.Components, files *files.Table) {
	*t = Table{
		Environment: env, conversations: &conversations.Table, authors: &conversations.Authors, timeline: &conversations.Timeline,
		notices: &conversations.Notices, files: files, UnlistedIDs: map[schema.ID]bool{}, openReadKeys: map[schema.ID]account.Key{},
	}
}
