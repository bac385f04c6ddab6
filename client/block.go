package client

import (
	"encoding/base32"
	"fmt"
	"maps"
	"slices"
	"strings"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/franking"
)

// blockList starts and ends blocks. The registers hold them.
type blockList struct {
	*environment
	conversations *conversationTable
	resends       *resendTable
	outbox        *outbox
	contacts      *contactSync
}

// changeBlock is Client.SetBlocked.
func (l *blockList) changeBlock(member string, isBlocked bool) error {
	ownFingerprint := franking.FormatFingerprint(l.profile.MemberKey)
	if _, err := base32.StdEncoding.DecodeString(strings.ToUpper(member)); err != nil || len(member) != len(ownFingerprint) || member == ownFingerprint {
		return fmt.Errorf("%w: %.40q is not the fingerprint of another member", ErrInvalidArgument, member)
	}
	l.account.appendChoice(account.Key{Kind: account.KindBlock, Subject: member}, isBlocked)
	return nil
}

// applyBlocks makes the profile match the registers of the member with the given fingerprint.
func (l *blockList) applyBlocks(member string) {
	var intervals []blockInterval
	for _, block := range l.account.ListBlocks(member) {
		interval := blockInterval{l.account.getRound(block.First), openEndRound}
		if block.End != account.OpenEnd {
			interval.EndRound = l.account.getRound(block.End)
		}
		intervals = append(intervals, interval)
	}
	if l.profile.BlockHistory == nil {
		l.profile.BlockHistory = blockHistory{}
	}
	l.profile.BlockHistory[member] = intervals
	firstLiveRound := l.clock.getFirstLiveRound(l.clock.IndexRound)
	maps.DeleteFunc(l.profile.BlockHistory, func(_ string, other []blockInterval) bool {
		return len(other) == 0 || other[len(other)-1].EndRound < firstLiveRound
	})
	l.db.SaveRecord(&l.profile)
	l.setBlocked(member, len(intervals) > 0 && intervals[len(intervals)-1].EndRound == openEndRound)
}

// setBlocked starts or ends the effects of a block.
func (l *blockList) setBlocked(member string, isBlocked bool) {
	if slices.Contains(l.profile.BlockedMembers, member) == isBlocked {
		return
	}
	l.profile.BlockedMembers = slices.DeleteFunc(l.profile.BlockedMembers, func(other string) bool { return other == member })
	if isBlocked {
		l.profile.BlockedMembers = append(l.profile.BlockedMembers, member)
	}
	for _, conversation := range scanByID(l.conversations.byID) {
		if contact := conversation.Contact; contact == nil {
			if !isBlocked {
				l.contacts.messages.applyDeferredUpdates(conversation)
			}
			l.conversations.saveConversation(conversation)
		} else if franking.FormatFingerprint(contact.MemberKey) == member {
			contact.RecoversBeforeBlock = isBlocked && conversation.isListed() && l.profile.RestoredRound != 0 && !l.clock.isExpired(l.profile.RestoredRound)
			l.conversations.saveConversation(conversation)
			if !isBlocked {
				l.contacts.resynchronizeContact(conversation)
				l.resends.repeatRequest(conversation.ID)
			}
		}
	}
}
