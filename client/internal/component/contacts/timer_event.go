package contacts

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
)

// listOwnTimerUpdates returns this member's changes of the timer as updates of KindTimer.
func (s *Sync) listOwnTimerUpdates(conversation *schema.Conversation) (changes []update.Update) {
	for _, record := range s.Account.ListSeries(conversation.ID.BuildRegisterKey(account.KindTimer)) {
		if value, ok := account.Decode[account.TimerChange](record); ok {
			change := messages.BuildTimerUpdate(s.Profile.MemberKey, value.Seconds, value.FirstRound, value.Sequence)
			change.StoredRound = s.Account.GetRound(record.Timestamp)
			changes = append(changes, change)
		}
	}
	return changes
}

// ProjectTimerEvents recomputes where the history marks an agreement's start and end, from author's new change with sequence on.
// The earlier events stay, because the changes that decided them may have expired.
func (s *Sync) ProjectTimerEvents(conversation *schema.Conversation, author [32]byte, sequence uint64) {
	effects := projection.ListTimerEffects(s.listOwnTimerUpdates(conversation), s.messages.ListPeerTimers(conversation))
	firstIndex := slices.IndexFunc(effects, func(effect projection.TimerEffect) bool {
		return effect.Change.Reference.Author == author && effect.Change.Sequence == sequence
	})
	if firstIndex < 0 || conversation.State == schema.ConversationDismissed {
		return
	}
	stored := database.ListValues[schema.HistoryEvent](&s.DB, schema.TableHistoryEvents.BuildKey(conversation.ID[:]))
	deletionKey := conversation.ID.BuildRegisterKey(account.KindChatDeletion)
	for index, effect := range effects[firstIndex:] {
		change := effect.Change
		if change.Sequence == 0 || index > 0 && s.Account.IsLater(deletionKey, s.Account.GetRoundTimestamp(change.StoredRound+1)) {
			continue // An earlier release made the change, or the member has deleted that part of the history.
		}
		var kind schema.HistoryEventKind
		if effect.BeginsAgreement {
			kind = schema.HistoryTimerAgreed
		} else if effect.EndsAgreement {
			kind = schema.HistoryTimerEnded
		}
		if storedIndex := slices.IndexFunc(stored,
			func(event *schema.HistoryEvent) bool { return marksTimerChange(event, change) }); storedIndex >= 0 {
			if stored[storedIndex].Kind == kind {
				continue
			}
			s.DB.Delete(schema.BuildEventKey(conversation.ID, stored[storedIndex].GetPosition()))
			s.conversations.SaveConversation(conversation)
		}
		if kind != "" {
			s.timeline.InsertTimerEvent(conversation, change, kind)
		}
	}
}

func marksTimerChange(e *schema.HistoryEvent, change update.Update) bool {
	isTimerEvent := e.Kind == schema.HistoryTimerAgreed || e.Kind == schema.HistoryTimerEnded
	return isTimerEvent && e.Actor.MemberKey == change.Reference.Author && e.Sequence == change.Sequence
}
