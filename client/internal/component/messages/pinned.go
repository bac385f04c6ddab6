package messages

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// InsertPinCopy stores the copy of a pinned text with its evidence. It has no update, because a group's version orders its pins.
func (t *Table) InsertPinCopy(conversation *schema.Conversation, copied *schema.Message) {
	t.insertRow(conversation, copied, copied.Round)
}

// EndCopyDownload follows the unpinning of the copy with id, which may be zero. The post of a copy keeps its own download.
func (t *Table) EndCopyDownload(id schema.ID) {
	if copied := t.FindMessage(id); copied != nil {
		if file := t.files.FindFile(copied.FileID); file != nil && file.MessageID == id {
			t.files.WithdrawRequests(file)
		}
	}
}

// An unpinning that follows the deletion of its post has no actor, because any admin's client makes it by itself.
// WasDeletedBefore decides that if the deletion is read first, and anonymizeUnpinnings otherwise.

// WasDeletedBefore reports whether a deletion for everyone of the post of pin was stored before round.
func (t *Table) WasDeletedBefore(conversationID schema.ID, pin group.Pin, round uint64) bool {
	return slices.ContainsFunc(t.OpenLog(conversationID).ListActions(update.Reference{Author: pin.Author, ID: pin.ID}, update.KindDeletion),
		func(deletion update.Update) bool {
			return !deletion.IsVoid && deletion.HeadRound != 0 && deletion.HeadRound < round
		})
}

// anonymizeUnpinnings takes a new action of any kind.
func (t *Table) anonymizeUnpinnings(conversation *schema.Conversation, action *schema.Message) {
	if action.Content.Kind != franking.KindDeletion || action.Round == 0 || conversation.Group == nil {
		return
	}
	later := store.SelectPrefix(schema.TableHistoryEvents.BuildKey(conversation.ID[:]))
	later.Start = schema.TableHistoryEvents.BuildKey(conversation.ID[:], schema.EncodeUint64(action.Round+1))
	for _, event := range slices.Collect(database.ScanValues[schema.HistoryEvent](&t.DB, later)) {
		if event.Kind == schema.HistoryUnpinned && event.MessageID == action.Target.ID && t.hasKnownTarget(action) {
			event.Actor = schema.Participant{}
			t.DB.PutValue(schema.BuildEventKey(conversation.ID, event.GetPosition()), event)
			t.conversations.EmitConversation(conversation)
		}
	}
}

// hasKnownTarget reports whether the author and the ID that deletion names are those of a post or of a recent pin.
func (t *Table) hasKnownTarget(deletion *schema.Message) bool {
	return t.findTarget(deletion) != nil || t.DB.HasKey(schema.TableGroupPins.BuildKey(deletion.ConversationID[:],
		group.EncodePins([]group.Pin{{Author: deletion.Target.Author, ID: deletion.Target.ID}})))
}
