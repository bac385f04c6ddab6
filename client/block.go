package client

import (
	"encoding/base32"
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/franking"
)

// blockList starts and ends blocks. The profileRecord holds them.
type blockList struct {
	*environment
	conversations *conversationTable
	resends       *resendTable
	outbox        *outbox
	contacts      *contactSync
}

// changeBlock applies the member's choice. If mayBeOutdated holds, the log may have the opposite of the current state.
// A choice of that state is then recorded as two changes in one round, which mergeBlockIntervals keeps.
func (l *blockList) changeBlock(member string, isBlocked, mayBeOutdated bool) error {
	ownFingerprint := franking.FormatFingerprint(l.profile.MemberKey)
	if _, err := base32.StdEncoding.DecodeString(strings.ToUpper(member)); err != nil || len(member) != len(ownFingerprint) || member == ownFingerprint {
		return fmt.Errorf("%w: %.40q is not the fingerprint of another member", ErrInvalidArgument, member)
	}
	round := l.clock.getOpenRound()
	if slices.Contains(l.profile.BlockedMembers, member) != isBlocked {
		l.setBlocked(member, isBlocked, round)
	} else if mayBeOutdated {
		for _, isStart := range []bool{!isBlocked, isBlocked} {
			l.profile.BlockHistory.recordChange(member, isStart, round, l.clock.getFirstLiveRound(l.clock.IndexRound))
		}
		l.db.SaveRecord(&l.profile)
	}
	return nil
}

// setBlocked starts or ends the block of the member with the given fingerprint in round.
func (l *blockList) setBlocked(member string, isBlocked bool, round uint64) {
	if slices.Contains(l.profile.BlockedMembers, member) == isBlocked {
		return
	}
	l.profile.BlockedMembers = slices.DeleteFunc(l.profile.BlockedMembers, func(other string) bool { return other == member })
	if isBlocked {
		l.profile.BlockedMembers = append(l.profile.BlockedMembers, member)
	}
	l.profile.BlockHistory.recordChange(member, isBlocked, round, l.clock.getFirstLiveRound(l.clock.IndexRound))
	l.db.SaveRecord(&l.profile)
	for _, conversation := range scanByID(l.conversations.byID) {
		if contact := conversation.Contact; contact == nil {
			if !isBlocked {
				l.contacts.messages.applyDeferredName(conversation, member)
				l.contacts.messages.applyDeferredPosts(conversation, member)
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
