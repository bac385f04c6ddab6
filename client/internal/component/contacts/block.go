package contacts

import (
	"encoding/base32"
	"fmt"
	"maps"
	"slices"
	"strings"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// Blocks starts and ends blocks. The registers hold them.
type Blocks struct {
	*environment.Environment
	conversations *conversations.Table
	resends       *resends.Table
	outbox        *outbox.Outbox
	contacts      *Sync
}

// ChangeBlock is Client.SetBlocked.
func (l *Blocks) ChangeBlock(member string, isBlocked bool) error {
	ownFingerprint := franking.FormatFingerprint(l.Profile.MemberKey)
	if _, err := base32.StdEncoding.DecodeString(strings.ToUpper(member)); err != nil || len(member) != len(ownFingerprint) ||
		member == ownFingerprint {
		return fmt.Errorf("%w: %.40q is not the fingerprint of another member", schema.ErrInvalidArgument, member)
	}
	l.Account.AppendChoice(account.Key{Kind: account.KindBlock, Subject: member}, isBlocked)
	return nil
}

// ApplyBlocks makes the profile match the registers of the member with the given fingerprint.
func (l *Blocks) ApplyBlocks(member string) {
	var intervals []projection.Interval
	for _, block := range l.Account.ListBlocks(member) {
		interval := projection.Interval{FirstRound: l.Account.GetRound(block.First), EndRound: projection.OpenEndRound}
		if block.End != account.OpenEnd {
			interval.EndRound = l.Account.GetRound(block.End)
		}
		intervals = append(intervals, interval)
	}
	if l.Profile.BlockHistory == nil {
		l.Profile.BlockHistory = schema.BlockHistory{}
	}
	l.Profile.BlockHistory[member] = intervals
	firstLiveRound := l.Clock.GetFirstLiveRound(l.Clock.IndexRound)
	maps.DeleteFunc(l.Profile.BlockHistory, func(_ string, other []projection.Interval) bool {
		return len(other) == 0 || other[len(other)-1].EndRound < firstLiveRound
	})
	l.DB.SaveRecord(&l.Profile)
	l.setBlocked(member, len(intervals) > 0 && intervals[len(intervals)-1].EndRound == projection.OpenEndRound)
}

// setBlocked starts or ends the effects of a block.
func (l *Blocks) setBlocked(member string, isBlocked bool) {
	if slices.Contains(l.Profile.BlockedMembers, member) == isBlocked {
		return
	}
	l.Profile.BlockedMembers = slices.DeleteFunc(l.Profile.BlockedMembers, func(other string) bool { return other == member })
	if isBlocked {
		l.Profile.BlockedMembers = append(l.Profile.BlockedMembers, member)
	}
	for _, conversation := range schema.ScanByID(l.conversations.ByID) {
		if contact := conversation.Contact; contact == nil {
			if !isBlocked {
				l.contacts.messages.ApplyDeferredUpdates(conversation)
			}
			l.conversations.SaveConversation(conversation)
		} else if franking.FormatFingerprint(contact.MemberKey) == member {
			contact.RecoversBeforeBlock = isBlocked && conversation.IsListed() && l.Profile.RestoredRound != 0 &&
				!l.Clock.IsExpired(l.Profile.RestoredRound)
			l.conversations.SaveConversation(conversation)
			if !isBlocked {
				l.contacts.resynchronizeContact(conversation)
				l.resends.RepeatRequest(conversation.ID)
			}
		}
	}
}
