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
	firstRound := p.holdOutbox(p.Clock.IndexRound)
	if unfinished := p.Profile.Replay; unfinished != nil {
		firstRound = min(firstRound, unfinished.FirstRound)
	}
	p.Profile.Restoration, p.Profile.Replay = &restoration, &schema.Replay{FirstRound: firstRound}
	p.openBranch()
	p.corrector.ForgetDevice()
	p.Profile.RestoredRound = p.Network.RoundAt(p.Clock.GetNetworkTime())
	p.Profile.Replay.NoticeRound = max(p.Profile.RestoredRound, 1)
	p.DB.SaveRecord(&p.Profile)
	p.markRestored(firstRound, p.Profile.RestoredRound)
	p.links.SetLinksPaused(true)
	p.notices.AddNotice(schema.NoticeRestored, schema.ID{}, p.Profile.GetBackupTime())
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

// holdOutbox returns the first round in which one of the entries may have been stored, or lastRound.
func (p *Recovery) holdOutbox(lastRound uint64) (firstRound uint64) {
	firstRound = lastRound
	for _, entry := range slices.Clone(p.outbox.Entries) {
		for _, fragment := range entry.Fragments {
			firstRound = min(firstRound, cmp.Or(fragment.AttemptRound, firstRound))
		}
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
		}
		switch entry.Route.Kind {
		case schema.RouteChange, schema.RouteChangeMarker, schema.RouteReminder, schema.RouteCheck, schema.RouteFork:
		case schema.RouteAnnouncement:
			p.conversations.ByID[entry.ConversationID].Group.Announcement = schema.Announcement{AwaitsAnnouncement: true}
		default:
			p.outbox.PutHeldEntry(entry)
		}
	}
	// An admin's changes were meant for a roster that may have changed since.
	for _, conversation := range schema.ScanByID(p.conversations.ByID) {
		if g := conversation.Group; g != nil {
			g.Intents, g.ProposalID = nil, schema.ID{}
			p.DB.SaveRecord(conversation)
		}
	}
	return firstRound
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
