package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
)

// GapKind says why a history may be incomplete.
type GapKind string

// The kinds of gap.
const (
	// GapAwaitingResend covers a contact's messages that did not decrypt. The client has asked for them.
	GapAwaitingResend GapKind = "awaiting_resend"
	// GapLost covers a contact's messages that did not decrypt, and that the contact could not send again.
	GapLost GapKind = "lost"
	// GapRestored covers a time in which another copy of the profile was in use. The history has what
	// the mailboxes and the contact still had of it. In a group, it also covers posts that a restore of the servers kept from this member.
	GapRestored GapKind = "restored"
)

// Gap is a time for which a history may lack messages.
type Gap struct {
	Kind  GapKind   `json:"kind"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

type gapRecord struct {
	Kind                  GapKind
	FirstRound, LastRound uint64
}

// ListGaps returns the gaps in a conversation's history, in order of Start.
func (c *Client) ListGaps(conversationID string) ([]Gap, error) {
	return evaluateTransaction(c, func() ([]Gap, error) {
		conversation, err := c.getConversation(conversationID)
		if err != nil {
			return nil, err
		}
		records := listValues[gapRecord](c, tableGaps.buildKey(conversation.ID[:]))
		if unreadable := c.listUnreadable(conversation.ID); len(unreadable) > 0 {
			records = append(records, &gapRecord{GapAwaitingResend, unreadable[0].Head.Round, unreadable[len(unreadable)-1].Head.Round})
		}
		gaps := []Gap{}
		for _, gap := range records {
			gaps = append(gaps, Gap{gap.Kind, c.network.CloseTime(gap.FirstRound), c.network.CloseTime(gap.LastRound)})
		}
		slices.SortStableFunc(gaps, func(a, b Gap) int { return a.Start.Compare(b.Start) })
		return gaps, nil
	})
}

// addGap merges the gaps of one kind that start in the same ten minutes, which bounds their number.
func (c *Client) addGap(conversation *conversationRecord, gap gapRecord) {
	period := channel.FindPeriod(c.network, gap.FirstRound, false)
	key := tableGaps.buildKey(conversation.ID[:], encodeUint64(period.FirstRound), []byte(gap.Kind))
	if previous := (gapRecord{}); c.loadValue(key, &previous) {
		gap.FirstRound, gap.LastRound = min(gap.FirstRound, previous.FirstRound), max(gap.LastRound, previous.LastRound)
	}
	c.store.Put(key, store.Encode(gap))
	c.saveConversation(conversation)
}

// recordLoss tells the member that the contact's envelope of round will never be shown.
func (c *Client) recordLoss(conversation *conversationRecord, round uint64) {
	c.addGap(conversation, gapRecord{GapLost, round, round})
	c.addNotice(NoticeUndecryptable, conversation.ID, c.network.CloseTime(round))
}

// deleteRecoveryState erases a conversation's gaps, held messages and open resend request.
func (c *Client) deleteRecoveryState(conversationID identifier) {
	c.deleteResend(conversationID)
	c.deletePrefix(tableGaps.buildKey(conversationID[:]))
	c.deletePrefix(tableHeld.buildKey(conversationID[:]))
}
