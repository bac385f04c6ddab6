package grouprepair

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// A removed member erases the group's keys and reads no later record, so it cannot get the retransmission of a post from before
// its removal. The author's history then names that member, whose own history marks a gap if it knows of the loss.

// recordMissedReaders takes the delivered retransmission of a post. It inserts at most one HistoryPostsMissed for each removal.
func (re *Retransmitter) recordMissedReaders(conversation *schema.Conversation, copied *schema.OutboxEntry) {
	if message := re.messages.FindMessage(copied.OriginalID); message == nil || !message.Content.Kind.IsMessage() {
		return
	}
	originalMs, copyMs := re.Network.CloseTime(copied.OriginalRound).UnixMilli(), re.Network.CloseTime(copied.GetCompletionRound()).UnixMilli()
	events := database.ListValues[schema.HistoryEvent](&re.DB, schema.TableHistoryEvents.BuildKey(conversation.ID[:]))
	for _, removal := range events {
		if removal.Kind != schema.HistoryRemoved || removal.TimeMs < originalMs || removal.TimeMs >= copyMs ||
			removal.Subject.MemberKey == re.Profile.MemberKey {
			continue
		}
		if !slices.ContainsFunc(events, func(event *schema.HistoryEvent) bool {
			isLaterAddition := event.Kind == schema.HistoryAdded && originalMs <= event.TimeMs && event.TimeMs <= removal.TimeMs
			return event.Subject.MemberKey == removal.Subject.MemberKey &&
				(isLaterAddition || event.Kind == schema.HistoryPostsMissed && event.TimeMs > removal.TimeMs)
		}) {
			re.timeline.InsertEvent(conversation, copied.GetCompletionRound(),
				schema.HistoryEvent{Kind: schema.HistoryPostsMissed, Subject: removal.Subject})
		}
	}
}

// MarkLossBeforeRemoval precedes the closure of a group from which this member is removed. To a member who was away,
// only a retransmission of its removal distinguishes a restore of the servers from an outage.
func (f *Forks) MarkLossBeforeRemoval(conversation *schema.Conversation) {
	g := conversation.Group
	if g.Removal == nil {
		return
	}
	lost, removalRound := g.LostRounds, g.Removal.OriginalRound
	if g.Interruption.ContainsRound(removalRound) {
		lost = g.Interruption
	}
	if lost.LastRound != 0 && lost.FirstRound <= removalRound && !f.Clock.IsExpired(lost.LastRound) {
		f.timeline.AddGap(conversation, schema.Gap{
			Kind: schema.GapRestored, FirstRound: lost.FirstRound, LastRound: min(lost.LastRound, removalRound),
		})
	}
}
