package client

import (
	"slices"
	"time"
)

// A message is reportable from the round of its head, but its sender chooses when the recipient learns of it:
// by the last fragment, by a hint, by a request or snapshot that points at earlier records, or by the answer to
// a resend request. A hint counts only within its record's period of at most a day, and each of the others only
// within maxAnnouncementDelay. One hint and one other delay fit the two days by which directory.ReportWindow exceeds
// the 30 days. A sender who adds a probe of a whole period, or a second hint, takes up to two days more.
const maxAnnouncementDelay = 24 * time.Hour

// getFirstTimelyRound returns the oldest round of a head that a record of announcementRound may lead to.
func (c *Client) getFirstTimelyRound(announcementRound uint64) uint64 {
	return announcementRound - min(announcementRound, c.network.CountRounds(maxAnnouncementDelay))
}

// findResendAnnouncementRound adds the time that the contact took to answer in answerRound, unless this
// member's own restore made the envelope unreadable.
func (c *Client) findResendAnnouncementRound(conversation *conversationRecord, unreadable *unreadableRecord, answerRound uint64) uint64 {
	round := max(unreadable.CompletionRound, conversation.OpenedRound)
	if unreadable.Head.Round <= c.profile.RestoredRound || unreadable.RequestRound == 0 {
		return round
	}
	return round + answerRound - min(answerRound, unreadable.RequestRound)
}

// renewStaleFragments takes an entry whose fragments are all stored. It has those written again
// that are too old for the newest, and reports whether there are any.
func (c *Client) renewStaleFragments(entry *outboxEntry) (hasStaleFragment bool) {
	firstRound := c.getFirstTimelyRound(entry.getCompletionRound())
	for _, fragment := range entry.Fragments {
		if fragment.StoredRound < firstRound {
			fragment.IsStored, fragment.AttemptRound, hasStaleFragment = false, 0, true
			c.markRetrying(entry, fragment)
		}
	}
	return hasStaleFragment
}

func (e *outboxEntry) getCompletionRound() (round uint64) {
	for _, fragment := range e.Fragments {
		round = max(round, fragment.StoredRound)
	}
	return round
}

func (e *outboxEntry) isStored() bool {
	return !slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return !fragment.IsStored })
}

// isQuoteTimely reports whether reply may show the text of quoted. Otherwise a reply would present
// another member's text anew, with little or none of its reporting window left.
func (c *Client) isQuoteTimely(reply Message, quoted *messageRecord) bool {
	return reply.Direction == Outgoing || quoted.Author == c.profile.MemberKey || quoted.Round >= c.getFirstTimelyRound(reply.Round)
}
