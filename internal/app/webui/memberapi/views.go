package memberapi

import (
	"errors"
	"slices"

	"hushmarket.example/hush/client"
)

// pageSize is the most messages on each side of an anchor, the most search results on a page, and the most requests listed.
const pageSize = 100

// marginRowCount is the number of messages on each side of the screen. Laying out many at once makes a phone's scrolling stutter.
const marginRowCount = 30

// maxEventCount is the most events in a history's window. It covers a change of a whole roster.
const maxEventCount = 2 * client.MaxGroupSize

type conversationView struct {
	client.Conversation
	RouteKey      string          `json:"route_key"`
	LastMessage   *client.Message `json:"last_message,omitempty"`
	FirstUnreadID string          `json:"first_unread_id,omitempty"`
	// HasUnreadEdit is that of the first unread message.
	HasUnreadEdit bool `json:"has_unread_edit,omitempty"`
}

// overview is all that the page shows outside a conversation. A partial one omits the lists and conversations that its call does not name.
type overview struct {
	Profile client.Profile `json:"profile"`
	Blocked []string       `json:"blocked"`
	// ConversationIDs gives the order of all conversations.
	ConversationIDs []string           `json:"conversation_ids"`
	Conversations   []conversationView `json:"conversations"`
	Requests        []client.Request   `json:"requests,omitzero"`
	RequestCount    *int               `json:"request_count,omitzero"`
	Notices         []client.Notice    `json:"notices,omitzero"`
	Links           []client.Link      `json:"links,omitzero"`
	Reports         []client.Report    `json:"reports,omitzero"`
}

type messageView struct {
	client.Message
	Quoted *client.Message `json:"quoted,omitempty"`
}

// history is a window of a conversation. Its size does not depend on the length of the conversation.
type history struct {
	Messages   []messageView         `json:"messages"`
	HasEarlier bool                  `json:"has_earlier"`
	HasLater   bool                  `json:"has_later"`
	Gaps       []client.Gap          `json:"gaps"`
	Events     []client.HistoryEvent `json:"events"`
	Pins       client.GroupPins      `json:"pins,omitzero"`
}

// loadList stores the result of list in target, as a slice that is never null in JSON.
func loadList[T any](target *[]T, list func() ([]T, error)) error {
	items, err := list()
	*target = append([]T{}, items...)
	return err
}

func getOverview(c call) (any, error) {
	view := overview{Profile: c.GetProfile(), ConversationIDs: []string{}, Conversations: []conversationView{}}
	conversations, err := c.ListConversations()
	for _, conversation := range conversations {
		view.ConversationIDs = append(view.ConversationIDs, conversation.ID)
		if !c.IsPartial || slices.Contains(c.ConversationIDs, conversation.ID) {
			view.Conversations = append(view.Conversations, c.buildConversationView(conversation))
		}
	}
	err = errors.Join(err, loadList(&view.Blocked, c.ListBlocked))
	for name, load := range map[string]func() error{
		"requests": func() error { return loadList(&view.Requests, c.ListRequests) },
		"notices":  func() error { return loadList(&view.Notices, c.ListNotices) },
		"links":    func() error { return loadList(&view.Links, c.ListLinks) },
		"reports":  func() error { return loadList(&view.Reports, c.ListReports) },
	} {
		if !c.IsPartial || slices.Contains(c.Lists, name) {
			err = errors.Join(err, load())
		}
	}
	if view.Requests != nil {
		view.Requests = slices.DeleteFunc(view.Requests, func(request client.Request) bool { return request.IsAutomatic })
		view.RequestCount, view.Requests = new(len(view.Requests)), view.Requests[:min(len(view.Requests), pageSize)]
	}
	return view, err
}

func (c call) buildConversationView(conversation client.Conversation) conversationView {
	view := conversationView{Conversation: conversation, RouteKey: c.page.deriveRouteKey(conversation.ID)}
	// These fail only for a conversation that was deleted meanwhile, which causes another load.
	if newest, _ := c.ListMessages(conversation.ID, client.Page{Limit: 1}); len(newest) > 0 {
		view.LastMessage = &newest[0]
	}
	if conversation.UnreadCount > 0 {
		unread, _ := c.FindFirstUnread(conversation.ID)
		view.FirstUnreadID, view.HasUnreadEdit = unread.ID, unread.HasUnreadEdit
	}
	return view
}

// getHistory returns the messages around the first anchor that still exists. If none does, the first unread message
// replaces them. Without anchors, or without that message, it returns the newest ones.
func getHistory(c call) (any, error) {
	for _, anchorID := range c.AnchorIDs {
		if view, err := c.loadWindow(anchorID); !errors.Is(err, client.ErrNotFound) {
			return view, err
		}
	}
	if unread, err := c.FindFirstUnread(c.ConversationID); err == nil && len(c.AnchorIDs) > 0 {
		if view, err := c.loadWindow(unread.ID); !errors.Is(err, client.ErrNotFound) {
			return view, err
		}
	}
	return c.loadWindow("")
}

func (c call) loadWindow(anchorID string) (view history, err error) {
	// The anchor is the screen's first message. Without one, the screen shows the newest.
	earlierCount, laterCount := marginRowCount, min(max(c.ScreenRowCount, 0)+marginRowCount, pageSize)
	if anchorID == "" {
		earlierCount = laterCount
	}
	messages, err := c.ListMessages(c.ConversationID, client.Page{BeforeID: anchorID, Limit: earlierCount + 1})
	if err != nil {
		return view, err
	}
	if view.Gaps, err = c.ListGaps(c.ConversationID); err != nil {
		return view, err
	}
	view.Pins, _ = c.GetGroupPins(c.ConversationID) // Only a group that this member is in has any.
	eventPage := client.Page{Limit: maxEventCount}
	if view.HasEarlier = len(messages) > earlierCount; view.HasEarlier {
		eventPage.AfterID, messages = messages[0].ID, messages[1:]
	}
	if anchorID != "" {
		anchor, anchorErr := c.GetMessage(anchorID)
		later, err := c.ListMessages(c.ConversationID, client.Page{AfterID: anchorID, Limit: laterCount + 1})
		if err = errors.Join(anchorErr, err); err != nil {
			return view, err
		}
		if view.HasLater = len(later) > laterCount; view.HasLater {
			eventPage.BeforeID = later[laterCount].ID
		}
		messages = slices.Concat(messages, []client.Message{anchor}, later[:min(len(later), laterCount)])
	}
	if view.Events, err = c.ListHistoryEvents(c.ConversationID, eventPage); err != nil {
		return view, err
	}
	view.Messages = make([]messageView, len(messages))
	for index, message := range messages {
		view.Messages[index].Message = message
		if message.ReplyTo == "" {
			continue
		}
		if quoted, err := c.GetQuotedMessage(message); err == nil {
			view.Messages[index].Quoted = &quoted
		}
	}
	return view, nil
}

// searchMessages returns the page of matches with PageIndex, or the last page if there are fewer.
func searchMessages(c call) (any, error) {
	matches, err := c.SearchMessages("", c.Text, 0)
	pageIndex := max(min(c.PageIndex, (len(matches)-1)/pageSize), 0)
	firstIndex := pageIndex * pageSize
	return map[string]any{
		"messages": matches[firstIndex:min(firstIndex+pageSize, len(matches))], "page_index": pageIndex, "first_index": firstIndex, "total_count": len(matches),
	}, err
}

func findDeletedMessages(c call) (any, error) {
	return slices.DeleteFunc(c.MessageIDs, func(id string) bool {
		_, err := c.GetMessage(id)
		return err == nil
	}), nil
}

func getDetails(c call) (any, error) {
	view := struct {
		SafetyNumber string               `json:"safety_number,omitempty"`
		Members      []client.GroupMember `json:"members,omitempty"`
		Changes      []client.GroupChange `json:"changes,omitempty"`
		Names        []client.Message     `json:"names"`
	}{}
	conversation, err := c.FindConversation(c.ConversationID)
	if err != nil {
		return nil, err
	}
	names, err := c.ListNames(conversation.ID)
	if err != nil {
		return nil, err
	}
	view.Names = slices.DeleteFunc(names, func(name client.Message) bool { return name.Direction == client.Outgoing })
	if !conversation.IsGroup {
		view.SafetyNumber, err = c.GetSafetyNumber(conversation.ID)
	} else if conversation.State == client.ConversationActive {
		if view.Members, err = c.ListGroupMembers(conversation.ID); err == nil {
			view.Changes, err = c.ListGroupChanges(conversation.ID)
		}
	}
	return view, err
}

// listKnownNames returns each fingerprint and name that a group's roster or history has had, so that the page can find confusable ones.
func listKnownNames(c call) (any, error) {
	names, err := c.ListNames(c.ConversationID)
	pairs := [][2]string{}
	for _, name := range names {
		if name.Kind == "display_name" {
			pairs = append(pairs, [2]string{name.Sender, name.Text})
		}
	}
	members, _ := c.ListGroupMembers(c.ConversationID) // A former member has no roster.
	for _, member := range members {
		pairs = append(pairs, [2]string{member.Member, member.DisplayName})
	}
	return pairs, err
}
