package client

import (
	"encoding/base32"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"hushmarket.example/hush/franking"
)

// blockInterval is the range of rounds from FirstRound to just before EndRound in which a member was
// blocked. What the member stored in it is never shown, however late this client reads.
type blockInterval struct{ FirstRound, EndRound uint64 }

// openEndRound is the EndRound of a block that has not ended.
const openEndRound = math.MaxUint64

// blockHistory maps a fingerprint to its intervals, oldest first.
type blockHistory map[string][]blockInterval

// SetBlocked blocks or unblocks the member with the given fingerprint, who is not told. The messages, requests and
// group posts that a member sends while blocked are never shown. Earlier messages stay reportable.
func (c *Client) SetBlocked(member string, isBlocked bool) error {
	member = normalizeFingerprint(member)
	return c.runTransaction(func() error {
		ownFingerprint := franking.FormatFingerprint(c.profile.MemberKey)
		if _, err := base32.StdEncoding.DecodeString(strings.ToUpper(member)); err != nil || len(member) != len(ownFingerprint) || member == ownFingerprint {
			return fmt.Errorf("%w: %.40q is not the fingerprint of another member", ErrInvalidArgument, member)
		}
		c.setBlocked(member, isBlocked, max(c.network.RoundAt(c.getNetworkTime()), c.getCurrentRound()+1))
		return nil
	})
}

// setBlocked starts or ends the block of the member with the given fingerprint in round.
func (c *Client) setBlocked(member string, isBlocked bool, round uint64) {
	if slices.Contains(c.profile.BlockedMembers, member) == isBlocked {
		return
	}
	c.profile.BlockedMembers = slices.DeleteFunc(c.profile.BlockedMembers, func(other string) bool { return other == member })
	if isBlocked {
		c.profile.BlockedMembers = append(c.profile.BlockedMembers, member)
	}
	c.profile.BlockHistory.recordChange(member, isBlocked, round, c.getFirstLiveRound(c.progress.IndexRound))
	c.saveRecord(&c.profile)
	for _, conversation := range c.conversations {
		if contact := conversation.Contact; contact == nil {
			c.saveConversation(conversation)
		} else if franking.FormatFingerprint(contact.MemberKey) == member {
			c.saveConversation(conversation)
			if isBlocked {
				c.cancelTexts(conversation)
			} else {
				c.resynchronizeContact(conversation)
			}
		}
	}
}

// recordChange also drops the intervals that ended before firstLiveRound.
func (h *blockHistory) recordChange(member string, isBlocked bool, round, firstLiveRound uint64) {
	if *h == nil {
		*h = blockHistory{}
	}
	maps.DeleteFunc(*h, func(_ string, intervals []blockInterval) bool {
		return intervals[len(intervals)-1].EndRound < firstLiveRound
	})
	intervals := slices.DeleteFunc((*h)[member], func(interval blockInterval) bool { return interval.EndRound < firstLiveRound })
	switch last := len(intervals) - 1; {
	case isBlocked:
		intervals = append(intervals, blockInterval{round, openEndRound})
	case last >= 0 && intervals[last].EndRound == openEndRound:
		intervals[last].EndRound = round
	default:
		intervals = append(intervals, blockInterval{0, round}) // The block is older than BlockHistory.
	}
	(*h)[member] = intervals
}

// clampBlockHistory corrects the rounds that a fast local clock put after openRound while the client was offline.
func (c *Client) clampBlockHistory(openRound uint64) {
	for _, intervals := range c.profile.BlockHistory {
		for index, interval := range intervals {
			clamped := blockInterval{min(interval.FirstRound, openRound), interval.EndRound}
			if interval.EndRound != openEndRound {
				clamped.EndRound = min(interval.EndRound, openRound)
			}
			if clamped != interval {
				intervals[index] = clamped
				c.saveRecord(&c.profile)
			}
		}
	}
}

// ListBlocked returns the fingerprints of the blocked members.
func (c *Client) ListBlocked() ([]string, error) {
	return evaluateTransaction(c, func() ([]string, error) { return append([]string{}, c.profile.BlockedMembers...), nil })
}

func (c *Client) isBlocked(memberKey [32]byte) bool {
	return len(c.profile.BlockedMembers) > 0 && slices.Contains(c.profile.BlockedMembers, franking.FormatFingerprint(memberKey))
}

// wasBlocked reports whether the member is blocked now, or was in round.
func (c *Client) wasBlocked(memberKey [32]byte, round uint64) bool {
	return c.isBlocked(memberKey) || c.findBlockEnd(memberKey, round) != 0
}

// findBlockEnd returns the EndRound of the member's block that contains round, or 0.
func (c *Client) findBlockEnd(memberKey [32]byte, round uint64) uint64 {
	if len(c.profile.BlockHistory) == 0 && len(c.profile.BlockedMembers) == 0 {
		return 0
	}
	intervals := c.profile.BlockHistory[franking.FormatFingerprint(memberKey)]
	if len(intervals) == 0 && c.isBlocked(memberKey) {
		return openEndRound // The block is older than BlockHistory.
	}
	for _, interval := range intervals {
		if interval.FirstRound <= round && round < interval.EndRound {
			return interval.EndRound
		}
	}
	return 0
}

// findReaderBlockEnd is findBlockEnd for the only writer of r's channel. It returns 0 unless that is a contact.
func (c *Client) findReaderBlockEnd(r *reader, round uint64) uint64 {
	if r.kind != channelContact {
		return 0
	}
	return c.findBlockEnd(c.conversations[r.ownerID].Contact.MemberKey, round)
}

// isReaderBlocked reports whether r reads a blocked contact. It then keeps its cursors, and reads nothing.
func (c *Client) isReaderBlocked(r *reader) bool {
	return len(c.profile.BlockedMembers) > 0 && r.kind == channelContact && c.isBlocked(c.conversations[r.ownerID].Contact.MemberKey)
}
