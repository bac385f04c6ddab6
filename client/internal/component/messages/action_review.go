package messages

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Each action is reviewed once its reporting window has ended. That erases what stayed only for a report: a text that is
// deleted for everyone, and a replaced action. It also erases an action whose target never arrived, which no member can delete.

func (t *Table) scheduleReview(action *schema.Message, delay time.Duration) {
	round := max(action.Round, t.Clock.IndexRound) + t.Network.CountRounds(delay)
	t.DB.Put(schema.TableActionReviews.BuildKey(schema.EncodeUint64(round), action.ID[:]), action.ID[:])
}

// ReviewActions reviews the actions that are due in round. eraseText also removes a text from the tables that refer to it.
func (t *Table) ReviewActions(round uint64, eraseText func(*schema.Message)) {
	due := store.Span{Start: schema.TableActionReviews.BuildKey(), End: schema.TableActionReviews.BuildKey(schema.EncodeUint64(round + 1))}
	var keys [][]byte
	for key := range t.DB.Scan(due) {
		keys = append(keys, slices.Clone(key))
	}
	for _, key := range keys {
		action := t.FindMessage(schema.ID(t.DB.Get(key)))
		if t.DB.Delete(key); action != nil && action.IsAction() && !t.reviewAction(action, eraseText) {
			t.scheduleReview(action, 24*time.Hour)
		}
	}
}

// reviewAction reports whether action needs no further review.
func (t *Table) reviewAction(action *schema.Message, eraseText func(*schema.Message)) bool {
	target := t.findTarget(action)
	switch {
	case !action.State.IsFinal() || action.State == schema.MessageHeld || t.CanReport(action):
		return false
	case target == nil && t.hidesPinnedCopy(action):
		return false
	case target == nil:
		t.DeleteMessage(action)
	case target.IsDeleted() && action.Content.Kind == franking.KindDeletion:
		if !target.State.IsFinal() || t.CanReport(target) || slices.ContainsFunc(t.ListActions(target, update.ActionKinds...), t.CanReport) {
			return false
		}
		t.recordDeletionForEveryone(action, target, true) // An earlier release recorded none.
		eraseText(target)
	case action.Content.Kind != franking.KindEdit: // Earlier versions stay with their text.
		t.eraseReplacedActions(action)
	}
	return true
}

// hidesPinnedCopy reports whether action deletes a pinned post, of which this member may have only a copy.
func (t *Table) hidesPinnedCopy(action *schema.Message) bool {
	g := t.conversations.ByID[action.ConversationID].Group
	return action.Content.Kind == franking.KindDeletion && g != nil && g.State != nil &&
		slices.Contains(g.State.Pins, group.Pin{Author: action.Target.Author, ID: action.Target.ID})
}

// eraseReplacedActions erases the predecessor of action, and action itself if another has replaced it.
func (t *Table) eraseReplacedActions(action *schema.Message) {
	log, u := t.OpenLog(action.ConversationID), action.BuildActionUpdate()
	counted := log.FindCountedAction(u)
	for _, entry := range []*history.Entry{log.FindPrevious(u), log.Find(u)} {
		if entry != nil && counted != nil && update.CompareSequences(entry.Update, counted.Update) < 0 {
			if replaced := t.FindMessage(entry.Reference.ID); replaced != nil && replaced.State.IsFinal() && !t.CanReport(replaced) {
				t.DeleteMessage(replaced)
			}
		}
	}
}

// CanReport reports whether moderation may still accept a report of message. It counts the days of grace.
func (t *Table) CanReport(message *schema.Message) bool {
	return message.Round != 0 && t.Clock.IndexRound < message.Round+t.Network.CountRounds(directory.ReportWindow)
}
