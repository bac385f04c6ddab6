package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
)

// listOwnTimerUpdates returns this member's changes of the timer as updates of KindTimer.
func (s *contactSync) listOwnTimerUpdates(conversation *conversationRecord) (changes []update.Update) {
	for _, record := range s.account.ListSeries(conversation.ID.buildRegisterKey(account.KindTimer)) {
		if value, ok := account.Decode[account.TimerChange](record); ok {
			change := buildTimerUpdate(s.profile.MemberKey, value.Seconds, value.FirstRound, value.Sequence)
			change.StoredRound = s.account.getRound(record.Timestamp)
			changes = append(changes, change)
		}
	}
	return changes
}

// projectTimerEvents recomputes where the history marks an agreement's start and end, from author's new change with sequence on.
// The earlier events stay, because the changes that decided them may have expired.
func (s *contactSync) projectTimerEvents(conversation *conversationRecord, author [32]byte, sequence uint64) {
	effects := projection.ListTimerEffects(s.listOwnTimerUpdates(conversation), s.messages.listPeerTimers(conversation))
	firstIndex := slices.IndexFunc(effects, func(effect projection.TimerEffect) bool {
		return effect.Change.Reference.Author == author && effect.Change.Sequence == sequence
	})
	if firstIndex < 0 || conversation.State == conversationDismissed {
		return
	}
	stored := database.ListValues[historyEventRecord](&s.db, tableHistoryEvents.buildKey(conversation.ID[:]))
	deletionKey := conversation.ID.buildRegisterKey(account.KindChatDeletion)
	for index, effect := range effects[firstIndex:] {
		change := effect.Change
		if change.Sequence == 0 || index > 0 && s.account.isLater(deletionKey, s.account.getRoundTimestamp(change.StoredRound+1)) {
			continue // An earlier release made the change, or the member has deleted that part of the history.
		}
		var kind HistoryEventKind
		if effect.BeginsAgreement {
			kind = HistoryTimerAgreed
		} else if effect.EndsAgreement {
			kind = HistoryTimerEnded
		}
		if storedIndex := slices.IndexFunc(stored, func(event *historyEventRecord) bool { return event.marksTimerChange(change) }); storedIndex >= 0 {
			if stored[storedIndex].Kind == kind {
				continue
			}
			s.db.Delete(buildEventKey(conversation.ID, stored[storedIndex].getPosition()))
			s.conversations.saveConversation(conversation)
		}
		if kind != "" {
			s.timeline.insertTimerEvent(conversation, change, kind)
		}
	}
}

func (e *historyEventRecord) marksTimerChange(change update.Update) bool {
	isTimerEvent := e.Kind == HistoryTimerAgreed || e.Kind == HistoryTimerEnded
	return isTimerEvent && e.Actor.MemberKey == change.Reference.Author && e.Sequence == change.Sequence
}

func (t *timeline) insertTimerEvent(conversation *conversationRecord, change update.Update, kind HistoryEventKind) {
	event := historyEventRecord{Kind: kind, Actor: t.authors.describeMember(conversation, change.Reference.Author)}
	if kind == HistoryTimerAgreed {
		event.TimerSeconds = change.TimerSeconds
	}
	changeRound := min(change.StoredRound, t.clock.getOpenRound()) // A contact's clock may be fast.
	round, text := changeRound, update.Update{Reference: change.Reference, Kind: update.KindText, Sequence: change.Sequence}
	if previous := t.openLog(conversation.ID).FindPrevious(text); previous != nil { // The event follows its author's earlier texts.
		round = max(round, previous.OrderRound)
	}
	t.putEvent(conversation, conversation.takePosition(round, change.Sequence), changeRound, event)
}
