package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/franking"
)

// conversationViews lists conversations, members, requests and gaps as the API returns them.
type conversationViews struct {
	*environment
	conversations *conversationTable
	authors       *authorTable
	messages      *messageTable
	resends       *resendTable
	timeline      *timeline
	requests      *requestTable
	presenter     *presenter
}

func (v *conversationViews) listConversations() ([]Conversation, error) {
	conversations := []Conversation{}
	for _, stored := range v.conversations.byID {
		if stored.isListed() {
			conversations = append(conversations, v.presentConversation(stored))
		}
	}
	slices.SortFunc(conversations, func(a, b Conversation) int {
		switch {
		case a.IsPinned == b.IsPinned:
			return cmp.Or(b.UpdatedAt.Compare(a.UpdatedAt), cmp.Compare(a.ID, b.ID))
		case a.IsPinned:
			return -1
		}
		return 1
	})
	return conversations, nil
}

func (v *conversationViews) findConversation(nameOrID string) (Conversation, error) {
	if stored := cmp.Or(v.conversations.byID[parseIdentifier(nameOrID)], v.conversations.findByLocalName(nameOrID)); stored != nil && !stored.isHidden() {
		return v.presentConversation(stored), nil
	}
	// A fingerprint precedes display names: a contact could choose another's fingerprint as a name.
	member := normalizeFingerprint(nameOrID)
	var byMember, byName []*conversationRecord
	for _, stored := range v.conversations.byID {
		switch {
		case !stored.isListed():
		case stored.Contact != nil && franking.FormatFingerprint(stored.Contact.MemberKey) == member:
			byMember = append(byMember, stored)
		case isSameName(stored.DisplayName, nameOrID):
			byName = append(byName, stored)
		}
	}
	matches := byMember
	if len(matches) == 0 {
		matches = byName
	}
	switch len(matches) {
	case 0:
		return Conversation{}, fmt.Errorf("conversation %.40q %w", nameOrID, ErrNotFound)
	case 1:
		return v.presentConversation(matches[0]), nil
	}
	var ids []string
	for _, match := range matches {
		if match.Contact != nil && len(byMember) == 0 {
			ids = append(ids, franking.FormatFingerprint(match.Contact.MemberKey))
		} else {
			ids = append(ids, match.ID.String())
		}
	}
	slices.Sort(ids)
	return Conversation{}, fmt.Errorf("%w: several conversations are called %.40q; use a local name or one of the IDs %s", ErrInvalidArgument, nameOrID, strings.Join(ids, ", "))
}

func (v *conversationViews) presentConversation(stored *conversationRecord) Conversation {
	conversation := Conversation{
		ID: stored.ID.String(), IsGroup: stored.Group != nil, State: stored.State, Name: stored.Name,
		DisplayName: stored.DisplayName, DisplayNameID: stored.DisplayNameID.String(), UnreadCount: stored.UnreadCount,
		UpdatedAt: time.UnixMilli(stored.UpdatedMs), IsPinned: stored.IsPinned, CanSend: v.profile.checkCanSend(stored) == nil,
		FailedCount: len(stored.FailedIDs), HeldCount: v.messages.countHeldTexts(stored.ID), IsBehind: stored.isBehind,
	}
	if contact := stored.Contact; contact != nil {
		conversation.Member, conversation.IsVerified = franking.FormatFingerprint(contact.MemberKey), contact.IsVerified
		conversation.IsBlocked = v.profile.isBlocked(contact.MemberKey)
		conversation.OwnTimerSeconds, conversation.PeerTimerSeconds = contact.OwnTimerSeconds, contact.getPeerTimer()
		conversation.TimerChange = contact.findTimerChange()
	} else if g := stored.Group; stored.State == ConversationActive {
		conversation.MemberCount, conversation.IsAdmin = len(g.state.Roster)-len(g.Departed), v.profile.isAdmin(stored)
		conversation.IsAnnouncementOnly, conversation.MayBeStale = g.state.IsAnnouncementOnly, g.MayBeStale
		conversation.PendingChangeCount = len(g.Intents)
		conversation.IsNameUnshared = conversation.IsAdmin && v.isGroupNameUnshared(stored)
	}
	return conversation
}

// isGroupNameUnshared reports whether no admin would tell a new member the name of an active group.
// Only the admin who chose a name sends it, since it is reportable against its sender (I2).
func (v *conversationViews) isGroupNameUnshared(conversation *conversationRecord) bool {
	if conversation.DisplayNameID.isZero() {
		return conversation.DisplayName == ""
	}
	name := v.messages.findMessage(conversation.DisplayNameID)
	if name == nil {
		return true
	}
	author, _ := conversation.Group.state.FindMember(name.Author)
	return !author.IsAdmin
}

func (v *conversationViews) listGroupMembers(groupID string) (members []GroupMember, _ error) {
	conversation, err := v.conversations.getActiveGroup(groupID)
	if err != nil {
		return nil, err
	}
	for _, entry := range conversation.Group.listMembers() {
		author, isSelf := v.authors.loadAuthor(conversation.ID, entry.MemberKey), entry.MemberKey == v.profile.MemberKey
		isAuthenticated := author.isAuthenticated(entry.AuthorKey)
		switch {
		case isSelf:
			author = authorRecord{Name: v.profile.Name}
		case !isAuthenticated:
			author = authorRecord{}
		}
		members = append(members, GroupMember{
			Member: franking.FormatFingerprint(entry.MemberKey), DisplayName: author.Name, DisplayNameID: author.NameID.String(),
			IsAdmin: entry.IsAdmin, IsSelf: isSelf, IsBlocked: v.profile.isBlocked(entry.MemberKey), IsUnauthenticated: !isAuthenticated,
		})
	}
	return members, nil
}

func (v *conversationViews) listRequests() ([]Request, error) {
	requests := []Request{}
	for _, request := range v.requests.listRequests() {
		if stored := v.messages.findMessage(request.MessageID); stored != nil && !v.profile.isBlocked(stored.Author) {
			requests = append(requests, v.presentRequest(stored, request))
		}
	}
	slices.SortStableFunc(requests, func(a, b Request) int { return a.Time.Compare(b.Time) })
	return requests, nil
}

func (v *conversationViews) presentRequest(stored *messageRecord, record *requestRecord) Request {
	message := v.presenter.presentMessage(stored)
	request := Request{
		ID: message.ID, ConversationID: message.ConversationID, IsGroup: v.conversations.byID[stored.ConversationID].Group != nil,
		Member: message.Sender, Name: message.SenderName, Note: message.Text, Time: message.Time,
	}
	request.WasRemoved = v.authors.wasRemoved(v.conversations.byID[stored.ConversationID], stored.Author)
	for _, id := range record.EarlierIDs {
		if earlier := v.messages.findMessage(id); earlier != nil {
			request.Earlier = append(request.Earlier, v.presenter.presentMessage(earlier))
		}
	}
	return request
}

func (v *conversationViews) listDismissedRequests() ([]Message, error) {
	messages := []Message{}
	for _, conversation := range v.conversations.byID {
		for _, stored := range v.messages.listUnacceptedMessages(conversation) {
			isOpen := v.requests.findRequest(conversation.ID, stored.Author).hasMessage(stored.ID) && !v.profile.isBlocked(stored.Author)
			if !isOpen && !v.clock.isExpired(stored.Round) {
				messages = append(messages, v.presenter.presentMessage(stored))
			}
		}
	}
	slices.SortFunc(messages, func(a, b Message) int { return b.Time.Compare(a.Time) })
	return messages, nil
}

func (v *conversationViews) listGaps(conversationID string) ([]Gap, error) {
	conversation, err := v.conversations.getConversation(conversationID)
	if err != nil {
		return nil, err
	}
	records := v.timeline.listGaps(conversation)
	if unreadable := v.resends.listUnreadable(conversation.ID); len(unreadable) > 0 {
		records = append(records, &gapRecord{GapAwaitingResend, unreadable[0].Head.Round, unreadable[len(unreadable)-1].Head.Round})
	}
	gaps := []Gap{}
	for _, gap := range records {
		gaps = append(gaps, Gap{gap.Kind, v.network.CloseTime(gap.FirstRound), v.network.CloseTime(gap.LastRound)})
	}
	slices.SortStableFunc(gaps, func(a, b Gap) int { return a.Start.Compare(b.Start) })
	return gaps, nil
}
