package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/franking"
)

// A removed member erases the group's keys and reads no later record, so it cannot get the copy of a post from before
// its removal. The author's history then names that member, whose own history marks a gap if it knows of the loss.

// recordMissedReaders takes the delivered copy of a post. It inserts at most one HistoryPostsMissed for each removal.
func (re *groupResender) recordMissedReaders(conversation *conversationRecord, copied *outboxEntry) {
	if message := re.messages.findMessage(copied.ResentID); message == nil || message.Content.Kind != franking.KindText {
		return
	}
	originalMs, copyMs := re.network.CloseTime(copied.OriginalRound).UnixMilli(), re.network.CloseTime(copied.getCompletionRound()).UnixMilli()
	events := database.ListValues[historyEventRecord](&re.db, tableHistoryEvents.buildKey(conversation.ID[:]))
	for _, removal := range events {
		if removal.Kind != HistoryRemoved || removal.TimeMs < originalMs || removal.TimeMs >= copyMs || removal.Subject.MemberKey == re.profile.MemberKey {
			continue
		}
		if !slices.ContainsFunc(events, func(event *historyEventRecord) bool {
			isLaterAddition := event.Kind == HistoryAdded && originalMs <= event.TimeMs && event.TimeMs <= removal.TimeMs
			return event.Subject.MemberKey == removal.Subject.MemberKey && (isLaterAddition || event.Kind == HistoryPostsMissed && event.TimeMs > removal.TimeMs)
		}) {
			re.timeline.insertEvent(conversation, copied.getCompletionRound(), historyEventRecord{Kind: HistoryPostsMissed, Subject: removal.Subject})
		}
	}
}

// markLossBeforeRemoval precedes the closure of a group from which this member is removed. To a member who was away,
// only a repetition of its removal distinguishes a restore of the servers from an outage.
func (f *groupForks) markLossBeforeRemoval(conversation *conversationRecord) {
	g := conversation.Group
	if g.Removal == nil {
		return
	}
	lost, removalRound := g.LostRounds, g.Removal.OriginalRound
	if g.Interruption.containsRound(removalRound) {
		lost = g.Interruption
	}
	if lost.LastRound != 0 && lost.FirstRound <= removalRound && !f.clock.isExpired(lost.LastRound) {
		f.timeline.addGap(conversation, gapRecord{GapRestored, lost.FirstRound, min(lost.LastRound, removalRound)})
	}
}
