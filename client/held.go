package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/store"
)

// The profile log lacks whatever the lost profile did after it was last online. So a restored profile
// holds back its outbox, its links and its name until the member has looked at them.

// restorationRecord exists from Restore until ConfirmRestore.
type restorationRecord struct {
	BackupMs int64
	// IsNameConfirmed is set by SetDisplayName.
	IsNameConfirmed bool
}

// ConfirmRestore ends the pause that follows [Restore]. The client reads the backup's links again, repeats
// the display name where that is due, and sends the requests that the backup held unsent. Before calling
// it, revoke the links and change the name that should not return. Held messages stay held.
func (c *Client) ConfirmRestore() error {
	return c.runTransaction(func() error {
		if c.profile.Restoration == nil {
			return fmt.Errorf("%w: no restore awaits confirmation", ErrNotAllowed)
		}
		c.profile.Restoration = nil
		c.saveRecord(&c.profile)
		for _, link := range c.links {
			link.IsPaused = false
			c.saveRecord(link)
		}
		c.emitEvent(Event{Kind: EventLinks})
		entries := listValues[outboxEntry](c, tableHeld.buildKey())
		slices.SortFunc(entries, func(a, b *outboxEntry) int { return cmp.Compare(a.Number, b.Number) })
		for _, entry := range entries {
			if entry.MessageID.isZero() {
				c.store.Delete(buildHeldKey(entry))
				if conversation := c.conversations[entry.ConversationID]; entry.Route.Kind != routePost || conversation.State == ConversationActive {
					c.requeueEntry(entry)
				}
			}
		}
		c.releaseName()
		return nil
	})
}

// isNameHeld reports whether the display name may be older than the one that others know.
func (c *Client) isNameHeld() bool {
	return c.profile.Replay != nil || c.profile.Restoration != nil && !c.profile.Restoration.IsNameConfirmed
}

// releaseName sends the display name wherever it was held back.
func (c *Client) releaseName() {
	for _, conversation := range c.conversations {
		switch g := conversation.Group; {
		case c.isNameHeld() || c.checkCanSend(conversation) != nil:
		case g == nil && conversation.Contact.OwesName:
			c.sendContactState(conversation, false)
		case g != nil && (g.NextAnnouncementRound == 0 || g.OwesName) && len(g.state.Roster) > 1:
			c.invalidateAnnouncement(conversation)
		}
	}
}

func (c *Client) getBackupTime() time.Time {
	if c.profile.Restoration == nil {
		return time.Time{}
	}
	return time.UnixMilli(c.profile.Restoration.BackupMs)
}

func buildHeldKey(entry *outboxEntry) []byte {
	if entry.MessageID.isZero() {
		return tableHeld.buildKey(entry.ConversationID[:], []byte{0}, encodeUint64(entry.Number))
	}
	return tableHeld.buildKey(entry.ConversationID[:], entry.MessageID[:])
}

// holdOutbox returns the first round in which one of the entries may have been stored, or lastRound.
func (c *Client) holdOutbox(lastRound uint64) (firstRound uint64) {
	firstRound = lastRound
	for _, entry := range slices.Clone(c.outbox) {
		for _, fragment := range entry.Fragments {
			firstRound = min(firstRound, cmp.Or(fragment.AttemptRound, firstRound))
		}
		// These only finish a cancellation or a departure.
		if entry.AbandonedState != "" || entry.MessageID.isZero() && c.conversations[entry.ConversationID].State == ConversationLeft {
			continue
		}
		c.removeEntries(entry)
		entry.IsAnnouncement = false
		if message := c.findMessage(entry.MessageID); message != nil {
			message.State = MessageHeld
			c.putMessage(message)
		}
		switch entry.Route.Kind {
		case routeChange, routeNotice, routeReminder, routeCheck, routeFork:
		case routeAnnouncement:
			c.conversations[entry.ConversationID].Group.announcementRecord = announcementRecord{AwaitsAnnouncement: true}
		default:
			c.store.Put(buildHeldKey(entry), store.Encode(entry))
		}
	}
	// An admin's changes were meant for a roster that may have changed since.
	for _, conversation := range c.conversations {
		if g := conversation.Group; g != nil {
			g.Intents, g.ProposalID = nil, identifier{}
			c.saveRecord(conversation)
		}
	}
	return firstRound
}

func (c *Client) requeueEntry(entry *outboxEntry) {
	if entry.Number, entry.readyRound = 0, c.progress.FilledRound+1; len(c.outbox) > 0 {
		entry.Number = c.outbox[len(c.outbox)-1].Number + 1
	}
	c.outbox = append(c.outbox, entry)
	c.saveRecord(entry)
	if conversation := c.conversations[entry.ConversationID]; conversation.Group != nil {
		c.reconcileGroup(conversation) // A post may need an announcement.
	}
}

// takeHeldEntry removes and returns the entry of message, or returns nil unless message is held.
func (c *Client) takeHeldEntry(message *messageRecord) *outboxEntry {
	key, entry := tableHeld.buildKey(message.ConversationID[:], message.ID[:]), new(outboxEntry)
	if message.State != MessageHeld || !c.loadValue(key, entry) {
		return nil
	}
	c.store.Delete(key)
	return entry
}

// sendHeldMessage queues the original envelope, so a recipient who already has it drops it.
func (c *Client) sendHeldMessage(message *messageRecord) (Message, error) {
	if err := cmp.Or(c.checkCanSend(c.conversations[message.ConversationID]), c.checkOutboxSpace()); err != nil {
		return Message{}, err
	}
	if entry := c.takeHeldEntry(message); entry != nil {
		c.requeueEntry(entry)
		message.State = MessageQueued
		c.putMessage(message)
		c.emitMessage(EventMessageState, message)
	}
	return c.presentMessage(message), nil
}

// settleHeldMessage follows evidence that the lost profile stored message in round.
func (c *Client) settleHeldMessage(message *messageRecord, round uint64) {
	if entry := c.takeHeldEntry(message); entry != nil {
		tag := entry.Seed.ComputeTag(round, entry.Content)
		message.State, message.Round, message.Tag = MessageDelivered, round, tag[:]
		c.startTimer(message)
		c.putMessage(message)
		c.emitMessage(EventMessageState, message)
	}
}
