package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// GroupChangeKind names the call that started a GroupChange.
type GroupChangeKind string

// The kinds of group change.
const (
	ChangeAdd                 GroupChangeKind = "add"
	ChangeRemove              GroupChangeKind = "remove"
	ChangeSetAdmin            GroupChangeKind = "set_admin"
	ChangeSetAnnouncementOnly GroupChangeKind = "set_announcement_only"
	ChangeRename              GroupChangeKind = "rename"
	ChangeLeave               GroupChangeKind = "leave"
)

var changeKinds = map[intentKind]GroupChangeKind{
	intentAdd: ChangeAdd, intentRemove: ChangeRemove, intentSetAdmin: ChangeSetAdmin,
	intentSetAnnouncementOnly: ChangeSetAnnouncementOnly, intentRename: ChangeRename, intentLeave: ChangeLeave,
}

// GroupChangeState is the progress of a GroupChange.
type GroupChangeState string

// The states of a group change.
const (
	ChangePending GroupChangeState = "pending"
	// ChangeApplied means that this member has read the change from the group's channel, as every other member does.
	ChangeApplied GroupChangeState = "applied"
	ChangeFailed  GroupChangeState = "failed"
)

// FailureCause explains ChangeFailed.
type FailureCause string

// The causes. Each results from another member's change that came first.
const (
	CauseNotAdmin  FailureCause = "not_admin"
	CauseOnlyAdmin FailureCause = "only_admin"
	// CauseNotMember means that GroupChange.Member is no longer in the group.
	CauseNotMember FailureCause = "not_member"
	CauseGroupFull FailureCause = "group_full"
)

// GroupChange is a change that this member asked for.
type GroupChange struct {
	Kind GroupChangeKind `json:"kind"`
	// Member is the fingerprint of the member to add, remove or update.
	Member string `json:"member,omitempty"`
	// IsEnabled is the argument of ChangeSetAdmin and ChangeSetAnnouncementOnly.
	IsEnabled bool             `json:"is_enabled,omitempty"`
	State     GroupChangeState `json:"state"`
	Cause     FailureCause     `json:"cause,omitempty"`
	// Time is when this member learned the outcome.
	Time time.Time `json:"time,omitzero"`
}

// ListGroupChanges returns this member's newest change of each kind and member: the finished ones, oldest first, and then the pending ones.
func (c *Client) ListGroupChanges(groupID string) ([]GroupChange, error) {
	return evaluateTransaction(c, func() ([]GroupChange, error) {
		conversation, err := c.getGroupConversation(groupID)
		if err != nil {
			return nil, err
		}
		changes := []GroupChange{}
		for _, outcome := range listValues[GroupChange](c, tableGroupOutcomes.buildKey(conversation.ID[:])) {
			changes = append(changes, *outcome)
		}
		slices.SortStableFunc(changes, func(a, b GroupChange) int { return a.Time.Compare(b.Time) })
		for _, i := range conversation.Group.Intents {
			if i.Kind != intentWelcome {
				changes = append(changes, i.presentChange())
			}
		}
		return changes, nil
	})
}

func (i intent) presentChange() GroupChange {
	change := GroupChange{Kind: changeKinds[i.Kind], IsEnabled: i.IsAnnouncementOnly || i.Kind == intentSetAdmin && i.Member.IsAdmin, State: ChangePending}
	if i.Member.MemberKey != [32]byte{} {
		change.Member = franking.FormatFingerprint(i.Member.MemberKey)
	}
	return change
}

func (i intent) buildOutcomeKey(conversation *conversationRecord) []byte {
	return tableGroupOutcomes.buildKey(conversation.ID[:], []byte{byte(i.Kind)}, i.Member.MemberKey[:])
}

// finishIntents ends the intents that match. They have taken effect if cause is empty, and otherwise failed.
func (c *Client) finishIntents(conversation *conversationRecord, cause FailureCause, isMatch func(intent) bool) {
	var finished, remaining []intent
	for _, i := range conversation.Group.Intents {
		if isMatch(i) {
			finished = append(finished, i)
		} else {
			remaining = append(remaining, i)
		}
	}
	if len(finished) == 0 {
		return
	}
	conversation.Group.Intents = remaining
	c.saveConversation(conversation)
	for _, i := range finished {
		if i.Kind != intentWelcome {
			c.recordOutcome(conversation, i, cause)
		}
	}
}

func (c *Client) recordOutcome(conversation *conversationRecord, i intent, cause FailureCause) {
	change := i.presentChange()
	if change.State, change.Cause, change.Time = ChangeApplied, cause, c.getNetworkTime(); cause != "" {
		change.State, conversation.Group.IsDeleted = ChangeFailed, conversation.Group.IsDeleted && i.Kind != intentLeave
		event := historyEventRecord{Kind: HistoryChangeFailed, Change: &change}
		if change.Member != "" {
			event.Subject = c.describeEntry(conversation, i.Member)
		}
		c.insertEvent(conversation, c.getCurrentRound(), event)
		c.addNotice(NoticeChangeFailed, conversation.ID, change.Time)
		if i.Kind == intentAdd {
			c.sendRefusal(conversation, i.Member.MemberKey, i.WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
		}
	}
	c.store.Put(i.buildOutcomeKey(conversation), store.Encode(change))
}
