package messages

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// No member can see or delete an action whose target has not arrived. So each author has a budget for those.

const (
	// MaxOrphanedActionSize is that budget in bytes. Each action costs its text and orphanOverhead.
	MaxOrphanedActionSize = 1 << 20
	orphanOverhead        = 1 << 10
)

type orphanedAction struct {
	_    struct{} `cbor:",toarray"`
	ID   schema.ID
	Size int
}

// limitOrphanedActions takes another member's new action, and erases that author's oldest ones without a target that exceed the budget.
// It erases none during a backlog, which may hold their targets.
func (t *Table) limitOrphanedActions(conversation *schema.Conversation, action *schema.Message) {
	if t.findTarget(action) != nil {
		return
	}
	key := schema.BuildScopedKey(conversation.ID, schema.DeriveID(append([]byte("orphaned actions\x00"), action.Author[:]...)))
	var orphans []orphanedAction
	if stored := database.FindTransient[[]orphanedAction](&t.DB, key); stored != nil {
		orphans = *stored
	}
	orphans = append(orphans, orphanedAction{ID: action.ID, Size: len(action.Content.Text) + orphanOverhead})
	size := 0
	for _, orphan := range orphans {
		size += orphan.Size
	}
	for ; size > MaxOrphanedActionSize && !conversation.IsBehind; orphans = slices.Delete(orphans, 0, 1) {
		size -= orphans[0].Size
		if oldest := t.FindMessage(orphans[0].ID); oldest != nil && t.findTarget(oldest) == nil && !t.hidesPinnedCopy(oldest) {
			if t.DeleteMessage(oldest); oldest.Content.Kind == franking.KindEdit && conversation.Group != nil {
				t.ErasePostFragments(oldest)
			}
		}
	}
	database.PutTransient(&t.DB, key, t.Clock.GetCurrentRound(), orphans)
}
