package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/schema"
)

// The profile log lacks whatever the lost profile did after it was last online. So a restored profile
// holds back its outbox, its links and its name until the member has looked at them.

// BeginRestoration follows the import of a backup.
func (p *Recovery) BeginRestoration(restoration schema.Restoration) error {
	replay := &schema.Replay{FirstRound: p.findFirstAttemptRound(), IsMove: restoration.IsMove, PreviousRestoredRound: p.Profile.RestoredRound}
	if unfinished := p.Profile.Replay; unfinished != nil {
		replay.FirstRound, replay.IsMove = min(replay.FirstRound, unfinished.FirstRound), replay.IsMove && unfinished.IsMove
		replay.PreviousRestoredRound = unfinished.PreviousRestoredRound
	}
	for _, conversation := range schema.ScanByID(p.conversations.ByID) {
		if conversation.Group != nil {
			p.intents.MarkBackupIntents(conversation)
		}
	}
	if !replay.IsMove {
		p.holdOutbox(slices.Clone(p.outbox.Entries))
	}
	p.Profile.Restoration, p.Profile.Replay = &restoration, replay
	p.openBranch()
	p.corrector.ForgetDevice()
	p.Profile.RestoredRound = p.Network.RoundAt(p.Clock.GetNetworkTime())
	p.Profile.Replay.NoticeRound = max(p.Profile.RestoredRound, 1)
	p.DB.SaveRecord(&p.Profile)
	p.endSendingSessions()
	if !replay.IsMove {
		p.markRestored(replay.FirstRound, p.Profile.RestoredRound)
		p.notices.AddNotice(schema.NoticeRestored, schema.ID{}, p.Profile.GetBackupTime())
	}
	p.links.SetLinksPaused(true)
	return p.log.EnableProfileLog()
}

func (p *Recovery) ConfirmRestore() error {
	if p.Profile.Restoration == nil {
		return fmt.Errorf("%w: no restore awaits confirmation", schema.ErrNotAllowed)
	}
	p.Profile.Restoration = nil
	p.DB.SaveRecord(&p.Profile)
	p.links.SetLinksPaused(false)
	p.Events.EmitChange(schema.EventLinks, schema.ID{})
	p.sender.ReleaseName()
	return nil
}

// findFirstAttemptRound returns the first round in which an entry may have been stored, and at most the last indexed round.
func (p *Recovery) findFirstAttemptRound() uint64 {
	firstRound := p.Clock.IndexRound
	for _, entry := range p.outbox.Entries {
		for _, fragment := range entry.Fragments {
			firstRound = min(firstRound, cmp.Or(fragment.AttemptRound, firstRound))
		}
	}
	return firstRound
}

// finishMove ends a replay, and reports whether that followed a move from which no other copy has continued.
// After any other move, it holds the work that the backup had unsent.
func (p *Recovery) finishMove() (isOnlyCopy bool) {
	replay := p.Profile.Replay
	if !replay.IsMove {
		return false
	}
	if p.Profile.OtherCopyRound < replay.FirstRound && !p.Clock.IsExpired(replay.FirstRound) {
		return true
	}
	p.notices.AddNotice(schema.NoticeRestored, schema.ID{}, p.Network.CloseTime(replay.FirstRound))
	p.holdOutbox(slices.DeleteFunc(slices.Clone(p.outbox.Entries), func(entry *schema.OutboxEntry) bool {
		kind := entry.Route.Kind
		return p.Profile.Branch.IsAfterCopy(entry.Origin) && kind != schema.RouteChange && kind != schema.RouteChangeMarker
	}))
	return false
}

// holdOutbox holds entries, which another copy may have sent or withdrawn, and discards the backup's intents.
func (p *Recovery) holdOutbox(entries []*schema.OutboxEntry) {
	for _, entry := range entries {
		// These only finish a cancellation or a departure.
		if entry.AbandonedState != "" || entry.MessageID.IsZero() && p.conversations.ByID[entry.ConversationID].State == schema.ConversationLeft {
			continue
		}
		// Nothing would queue a repetition again. This member's own statement may precede a readmission.
		if sent := schema.NewSentEnvelope(entry); entry.Route.Kind == schema.RouteFork && entry.IsRetransmission &&
			!p.Profile.IsOwnDeparture(sent) {
			continue
		}
		p.outbox.RemoveEntries(entry)
		entry.IsAnnouncement, entry.SealedRound = false, 0
		if message := p.messages.FindMessage(entry.MessageID); message != nil {
			message.State = schema.MessageHeld
			p.messages.PutMessage(message)
			p.conversations.EmitConversation(p.conversations.ByID[entry.ConversationID])
		}
		switch entry.Route.Kind {
		case schema.RouteChange, schema.RouteChangeMarker, schema.RouteReminder, schema.RouteCheck, schema.RouteFork:
		case schema.RouteAnnouncement:
			p.conversations.ByID[entry.ConversationID].Group.Announcement = schema.Announcement{AwaitsAnnouncement: true}
		default:
			p.outbox.PutHeldEntry(entry)
		}
	}
	for _, conversation := range schema.ScanByID(p.conversations.ByID) {
		if conversation.Group != nil {
			p.intents.DiscardIntents(conversation)
		}
	}
}

// listOutboxNicknames returns the nickname of each conversation that has an entry in the outbox.
func (p *Recovery) listOutboxNicknames() map[schema.ID]string {
	nicknames := map[schema.ID]string{}
	for _, entry := range p.outbox.Entries {
		nicknames[entry.ConversationID] = p.conversations.ByID[entry.ConversationID].Name
	}
	return nicknames
}

// holdRenamedTexts holds the unsent texts of the conversations that a replay has deprived of their previousNicknames.
func (p *Recovery) holdRenamedTexts(previousNicknames map[schema.ID]string) {
	for _, entry := range slices.Clone(p.outbox.Entries) {
		if previous := previousNicknames[entry.ConversationID]; previous != "" && previous != p.conversations.ByID[entry.ConversationID].Name &&
			entry.IsUnattemptedText() {
			p.outbox.HoldEntry(entry)
		}
	}
}
