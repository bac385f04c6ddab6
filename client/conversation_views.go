package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
)

// conversationViews lists conversations, members, requests and gaps as the API returns them.
type conversationViews struct {
	*environment.Environment
	conversations *conversations.Table
	authors       *conversations.Authors
	messages      *messages.Table
	readers       *readers.Table
	resends       *resends.Table
	timeline      *conversations.Timeline
	requests      *requests.Table
	admissions    *groupjoins.Admissions
	presenter     *presenter
}

func (v *conversationViews) listConversations() ([]Conversation, error) {
	conversations := []Conversation{}
	for _, stored := range v.conversations.ByID {
		if stored.IsListed() {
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
	if stored := cmp.Or(v.conversations.ByID[schema.ParseID(nameOrID)], v.conversations.FindByLocalName(nameOrID)); stored != nil &&
		!stored.IsHidden() {
		return v.presentConversation(stored), nil
	}
	// A fingerprint precedes display names: a contact could choose another's fingerprint as a name.
	member := schema.NormalizeFingerprint(nameOrID)
	var byMember, byName []*schema.Conversation
	for _, stored := range v.conversations.ByID {
		switch {
		case !stored.IsListed():
		case stored.Contact != nil && franking.FormatFingerprint(stored.Contact.MemberKey) == member:
			byMember = append(byMember, stored)
		case conversations.IsSameName(stored.DisplayName, nameOrID):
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
	return Conversation{}, fmt.Errorf("%w: several conversations are called %.40q; use a local name or one of the IDs %s",
		ErrInvalidArgument, nameOrID, strings.Join(ids, ", "))
}

func (v *conversationViews) presentConversation(stored *schema.Conversation) Conversation {
	conversation := Conversation{
		ID: stored.ID.String(), IsGroup: stored.Group != nil, State: stored.State, Name: stored.Name,
		DisplayName: stored.DisplayName, DisplayNameID: stored.DisplayNameID.String(), UnreadCount: stored.UnreadCount,
		UpdatedAt: time.UnixMilli(stored.UpdatedMs), IsPinned: stored.IsPinned, CanSend: v.Profile.CheckCanSend(stored) == nil,
		FailedCount: len(stored.FailedIDs), HeldCount: v.messages.CountHeldTexts(stored.ID), IsBehind: stored.IsBehind,
	}
	conversation.LacksResponses = v.presenter.lacksResponses(stored)
	if stored.State == ConversationPending && stored.Group != nil && stored.Group.HasWithdrawn() {
		conversation.State = v.findFormerState(stored)
	} else if stored.State == ConversationPending && stored.Group != nil && stored.Group.AreRequestsOverdue {
		conversation.State = ConversationReturned
	}
	conversation.IsMuted = v.conversations.IsMuted(stored)
	conversation.UnreadMentionCount = v.messages.CountUnreadMentions(stored)
	if stored.IsBehind {
		conversation.BacklogEndRound = v.readers.FindBacklogEndRound(stored.ID)
	}
	if contact := stored.Contact; contact != nil {
		conversation.Member, conversation.IsVerified = franking.FormatFingerprint(contact.MemberKey), contact.IsVerified
		conversation.IsBlocked = v.Profile.IsBlocked(contact.MemberKey)
		conversation.OwnTimerSeconds, conversation.PeerTimerSeconds = contact.OwnTimerSeconds, contact.GetPeerTimer()
		conversation.TimerChange = findTimerChange(contact)
		conversation.HasAcceptedOffer = stored.State == ConversationPending && contact.OfferedRound != 0
	} else if g := stored.Group; stored.State == ConversationActive {
		conversation.MemberCount, conversation.IsAdmin = len(g.State.Roster)-len(g.Departed), v.Profile.IsAdmin(stored)
		conversation.IsAnnouncementOnly, conversation.MayBeStale = g.State.IsAnnouncementOnly, g.MayBeStale
		conversation.PendingChangeCount, conversation.TimerSeconds = len(g.Intents), g.State.TimerSeconds
		conversation.IsNameUnshared = conversation.IsAdmin && v.isGroupNameUnshared(stored)
	}
	return conversation
}

// findFormerState returns how this member's last membership of a group ended.
func (v *conversationViews) findFormerState(conversation *schema.Conversation) ConversationState {
	span := store.SelectPrefix(schema.TableHistoryEvents.BuildKey(conversation.ID[:]))
	span.IsDescending = true
	for event := range database.ScanValues[schema.HistoryEvent](&v.DB, span) {
		if event.Subject.MemberKey == v.Profile.MemberKey && event.Kind == schema.HistoryRemoved {
			return ConversationRemoved
		} else if event.Subject.MemberKey == v.Profile.MemberKey && event.Kind == schema.HistoryAdded {
			break
		}
	}
	return ConversationLeft
}

// isGroupNameUnshared reports whether no admin would tell a new member the name of an active group.
// Only the admin who chose a name sends it, since it is reportable against its sender (I2).
func (v *conversationViews) isGroupNameUnshared(conversation *schema.Conversation) bool {
	if conversation.DisplayNameID.IsZero() {
		return conversation.DisplayName == ""
	}
	name := v.messages.FindMessage(conversation.DisplayNameID)
	if name == nil {
		return true
	}
	author, _ := conversation.Group.State.FindMember(name.Author)
	return !author.IsAdmin
}

func (v *conversationViews) listGroupMembers(groupID string) (members []GroupMember, _ error) {
	conversation, err := v.conversations.GetActiveGroup(groupID)
	if err != nil {
		return nil, err
	}
	for _, entry := range conversation.Group.ListMembers() {
		author, isSelf := v.authors.LoadAuthor(conversation.ID, entry.MemberKey), entry.MemberKey == v.Profile.MemberKey
		isAuthenticated := author.IsAuthenticated(entry.AuthorKey)
		switch {
		case isSelf:
			author = schema.Author{Name: v.Profile.Name}
		case !isAuthenticated:
			author = schema.Author{}
		}
		members = append(members, GroupMember{
			Member: franking.FormatFingerprint(entry.MemberKey), DisplayName: author.Name, DisplayNameID: author.NameID.String(),
			IsAdmin: entry.IsAdmin, IsSelf: isSelf, IsBlocked: v.Profile.IsBlocked(entry.MemberKey), IsUnauthenticated: !isAuthenticated,
		})
	}
	return members, nil
}

func (v *conversationViews) listRequests() ([]Request, error) {
	requests, isAutomatic := []Request{}, v.admissions.FindAutomaticRequests()
	for _, request := range v.requests.ListRequests() {
		if stored := v.messages.FindMessage(request.MessageID); stored != nil && !v.Profile.IsBlocked(stored.Author) {
			presented := v.presentRequest(stored, request)
			presented.IsAutomatic = isAutomatic[stored.ID]
			requests = append(requests, presented)
		}
	}
	slices.SortStableFunc(requests, func(a, b Request) int { return a.Time.Compare(b.Time) })
	return requests, nil
}

func (v *conversationViews) presentRequest(stored *schema.Message, record *requests.RequestRecord) Request {
	message := v.presenter.presentMessage(stored)
	request := Request{
		ID: message.ID, ConversationID: message.ConversationID, IsGroup: v.conversations.ByID[stored.ConversationID].Group != nil,
		Member: message.Sender, Name: message.SenderName, Note: message.Text, IsDeleted: message.IsDeleted, Time: message.Time,
	}
	request.WasRemoved = v.authors.WasRemoved(v.conversations.ByID[stored.ConversationID], stored.Author)
	for _, id := range record.EarlierIDs {
		if earlier := v.messages.FindMessage(id); earlier != nil {
			request.Earlier = append(request.Earlier, v.presenter.presentMessage(earlier))
		}
	}
	return request
}

func (v *conversationViews) listDismissedRequests() ([]Message, error) {
	messages := []Message{}
	for _, conversation := range v.conversations.ByID {
		for _, stored := range v.messages.ListUnacceptedMessages(conversation) {
			isOpen := v.requests.FindRequest(conversation.ID, stored.Author).HasMessage(stored.ID) && !v.Profile.IsBlocked(stored.Author)
			if !isOpen && !v.Clock.IsExpired(stored.Round) {
				messages = append(messages, v.presenter.presentMessage(stored))
			}
		}
	}
	slices.SortFunc(messages, func(a, b Message) int { return b.Time.Compare(a.Time) })
	return messages, nil
}

func (v *conversationViews) listGaps(conversationID string) ([]Gap, error) {
	conversation, err := v.conversations.GetConversation(conversationID)
	if err != nil {
		return nil, err
	}
	records := v.timeline.ListGaps(conversation)
	if unreadable := v.resends.ListUnreadable(conversation.ID); len(unreadable) > 0 {
		records = append(records, &schema.Gap{
			Kind: GapAwaitingResend, FirstRound: unreadable[0].Head.Round, LastRound: unreadable[len(unreadable)-1].Head.Round,
		})
	}
	gaps := []Gap{}
	for _, gap := range records {
		gaps = append(gaps, Gap{gap.Kind, v.Network.CloseTime(gap.FirstRound), v.Network.CloseTime(gap.LastRound)})
	}
	slices.SortStableFunc(gaps, func(a, b Gap) int { return a.Start.Compare(b.Start) })
	return gaps, nil
}

// findTimerChange returns Conversation.TimerChange.
func findTimerChange(contact *schema.Contact) Direction {
	switch {
	case contact.OwnTimerSeconds == contact.GetPeerTimer():
		return ""
	case contact.IsPeerTimerStale || contact.OwnTimerRound > contact.PeerTimerRound ||
		contact.PeerTimerRound == 0 && contact.PeerTimerSeconds == 0:
		return Outgoing
	}
	return Incoming
}
