package client

import (
	"cmp"
	"math"
	"time"
)

// A profile can be older than what it has sent and read: it was restored from a backup or from copied
// files, or another copy has run. The profile log (profile_log.go) reveals that and returns the settings.
// Resend requests (resend_request.go) return the direct messages, and groups replay their mailboxes.

// replayTimeout is the time after which a replay writes another entry, because the mailbox has lost the first.
const replayTimeout = time.Minute

// recoveryState is the part of that which is in memory.
type recoveryState struct {
	resends map[identifier]*resendRecord
	log     profileLog
	// settings is nil until the log is enabled. unloggedKeys selects those whose LoggedRound is 0.
	settings     map[string]*settingRecord
	unloggedKeys map[string]bool
	// openedIndexRound is progressRecord.IndexRound at the time when the profile was opened.
	openedIndexRound uint64
	hasRevokedLinks  bool
}

// replayRecord exists from the time that a profile is known to be old until it has read the log to its end.
type replayRecord struct {
	// FirstRound is the first round of which the profile may lack something.
	FirstRound uint64
}

func (c *Client) loadRecoveryState() error {
	c.recovery = recoveryState{openedIndexRound: c.progress.IndexRound, hasRevokedLinks: len(c.links) > 0}
	for _, resend := range listValues[resendRecord](c, tableResends.buildKey()) {
		c.trackResend(resend)
	}
	if !c.profile.HasLog {
		return nil
	}
	return c.enableProfileLog()
}

// advanceRecovery precedes the filling of each round.
func (c *Client) advanceRecovery(round uint64) {
	if log := &c.recovery.log; c.profile.Replay != nil {
		if log.write == nil && len(log.reader.cursors) == 0 && c.progress.IndexRound > log.storedRound+c.network.CountRounds(replayTimeout) {
			log.needsEntry = true
		}
		return
	}
	c.sendResendRequests(round)
	if c.recovery.hasRevokedLinks {
		c.eraseRevokedLinks()
	}
}

// hasRecoveryWork reports whether a changed setting or a resend request has yet to be sent.
func (c *Client) hasRecoveryWork() bool {
	for _, resend := range c.recovery.resends {
		if c.isResendDue(resend, 0) {
			return true
		}
	}
	return len(c.recovery.unloggedKeys) > 0
}

// noteOtherCopy follows an entry that another copy's run wrote to the log in round.
func (c *Client) noteOtherCopy(runID identifier, round uint64) {
	log, runKey := &c.recovery.log, buildScopedKey(logOwnerID, runID)
	if log.firstRound == 0 { // The entry precedes this run.
		if c.profile.Replay == nil {
			c.profile.Replay = &replayRecord{FirstRound: min(round, c.recovery.openedIndexRound)}
			c.saveRecord(&c.profile)
			c.addNotice(NoticeOutdated, identifier{}, c.network.CloseTime(round))
		}
		return
	}
	c.addNotice(NoticeOtherCopy, identifier{}, c.network.CloseTime(round))
	c.applySettings(log.firstRound)
	// One answer to each run tells that copy of this one, and ends the exchange.
	if c.store.Get(runKey) == nil {
		putTransient(c, runKey, round, true)
		log.needsEntry = true
	}
}

// finishReplay applies the log, and asks each contact for the texts up to round.
func (c *Client) finishReplay(round uint64) {
	firstRound := c.profile.Replay.FirstRound
	c.profile.RestoredRound = round
	c.applySettings(firstRound)
	c.profile.Replay = nil
	c.saveRecord(&c.profile)
	c.markRestored(firstRound, round)
	c.releaseName()
	for _, conversation := range c.conversations {
		if conversation.Contact != nil && conversation.isListed() {
			c.requestHistory(conversation, firstRound, round)
			// The log precedes the other copy's envelopes, so it may hold a timer that the contact never got.
			if conversation.Contact.OwnTimerRound >= firstRound && c.checkCanSend(conversation) == nil {
				c.sendContactState(conversation, false)
			}
		}
	}
}

// markRestored stops the use of sending keys that another copy may have used from firstRound to
// lastRound, and marks each history that may lack messages of those rounds.
func (c *Client) markRestored(firstRound, lastRound uint64) {
	for _, conversation := range c.conversations {
		gap := gapRecord{GapRestored, firstRound, max(firstRound, lastRound)}
		if contact := conversation.Contact; contact != nil {
			contact.Sessions, contact.NextResetRound = contact.Sessions.MarkReceiveOnly(), 0
			c.saveRecord(conversation)
		} else if gap.LastRound = c.getFirstLiveRound(lastRound); gap.LastRound <= firstRound {
			continue // The mailboxes have all of the group's posts.
		}
		if conversation.isListed() {
			c.addGap(conversation, gap)
		}
	}
}

// eraseRevokedLinks finishes the revocations that waited for unread requests.
func (c *Client) eraseRevokedLinks() {
	c.recovery.hasRevokedLinks = false
	for _, link := range c.links {
		if !link.IsRevoked {
			continue
		}
		if r := c.findLinkReader(link); r.hasPendingRecord(cmp.Or(link.RevokedRound, math.MaxUint64)) {
			c.recovery.hasRevokedLinks = true
		} else {
			c.revokeLink(link)
		}
	}
}

// isRequestUnanswered reports whether the log shows that another copy received the request and left it open.
func (c *Client) isRequestUnanswered(id identifier) bool {
	return c.store.Get(buildScopedKey(logOwnerID, id)) != nil
}
