package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// lifetimeOracle checks these rules, through the clients' exported methods and events:
//
//   - A delivered text is shown, or its recipient is told of a loss that includes it.
//   - Only a member who has not been current for the retention period is told of missed messages.
//   - No post is delivered under a roster with a member whose removal was stored an hour earlier.
//   - A text that was never read stays. One that was read is gone once its timer has ended, also after a restore.
type lifetimeOracle struct {
	simulation *simulation
	texts      []*lifetimeText
	removal    *lifetimeRemoval
	// currentRounds holds the last round in which each member had read everything, and copiedRounds that round for its backup.
	currentRounds, copiedRounds map[*member]uint64
	// isReplaying holds the members who have not settled since a restore, and hasMissed those who were told of missed messages.
	isReplaying, hasMissed, hasRestored map[*member]bool
}

type lifetimeText struct {
	Message
	author *member
	// storedTime is zero until the author has seen the text delivered.
	storedTime time.Time
	deliveries map[*member]*lifetimeDelivery
}

type lifetimeDelivery struct {
	// isOwed means that the member must get the text. isHeld means that its profile has it unread, and so must keep it.
	isOwed, isHeld bool
	// expiry ends the timer of the last reading, or is zero. isLogged means that the member has settled since that reading.
	expiry   time.Time
	isLogged bool
}

type lifetimeRemoval struct {
	admin, removed *member
	groupID        string
	// storedTime is zero until the admin's roster lacks the member.
	storedTime time.Time
}

func newLifetimeOracle(s *simulation) lifetimeOracle {
	return lifetimeOracle{
		simulation: s, currentRounds: map[*member]uint64{}, copiedRounds: map[*member]uint64{},
		isReplaying: map[*member]bool{}, hasMissed: map[*member]bool{}, hasRestored: map[*member]bool{},
	}
}

func (o *lifetimeOracle) getTime() time.Time {
	return o.simulation.network.CloseTime(o.simulation.round)
}

func (o *lifetimeOracle) findText(text string) *lifetimeText {
	return o.texts[slices.IndexFunc(o.texts, func(sent *lifetimeText) bool { return sent.Text == text })]
}

func (o *lifetimeOracle) recordSend(author *member, sent Message) {
	text := &lifetimeText{Message: sent, author: author, deliveries: map[*member]*lifetimeDelivery{}}
	for _, m := range o.simulation.members {
		if m != author && findModelConversation(m, sent.ConversationID).ID != "" {
			text.deliveries[m] = &lifetimeDelivery{isOwed: true}
		}
	}
	o.texts = append(o.texts, text)
}

func (o *lifetimeOracle) recordReading(m *member, shown []Message) {
	for _, message := range shown {
		if delivery := o.findText(message.Text).deliveries[m]; delivery != nil && message.IsUnread && message.TimerSeconds != 0 {
			*delivery = lifetimeDelivery{expiry: o.getTime().Add(modelTimer)}
		}
	}
}

func (o *lifetimeOracle) recordSettlement() {
	for _, m := range o.simulation.members {
		if m.isOffline {
			continue
		}
		o.currentRounds[m], o.isReplaying[m] = o.simulation.round, false
		for _, text := range o.texts {
			if delivery := text.deliveries[m]; delivery != nil {
				delivery.isLogged = !delivery.expiry.IsZero()
			}
		}
	}
}

func (o *lifetimeOracle) recordCopy(m *member) { o.copiedRounds[m] = o.currentRounds[m] }

// recordRestore lets a text return if the log may lack its reading, or its timer had not ended.
func (o *lifetimeOracle) recordRestore(m *member) {
	o.currentRounds[m], o.isReplaying[m], o.hasRestored[m] = o.copiedRounds[m], true, true
	histories := lifetimeHistories{}
	for _, text := range o.texts {
		switch delivery := text.deliveries[m]; {
		case delivery == nil:
		case delivery.expiry.IsZero():
			delivery.isOwed = delivery.isOwed || delivery.isHeld
			delivery.isHeld = delivery.isOwed && histories.hasText(m, text)
		case !delivery.isLogged || !delivery.expiry.Before(o.getTime()):
			*delivery = lifetimeDelivery{}
		}
	}
}

// observeEvents runs after each round.
func (o *lifetimeOracle) observeEvents() {
	if r := o.removal; r != nil && r.storedTime.IsZero() && !o.listsRemovedMember(r.admin) {
		r.storedTime = o.getTime()
	}
	for _, m := range o.simulation.members {
		for _, event := range m.events {
			if event.Message != nil {
				o.observeMessage(m, event)
			}
		}
		m.events = nil
		for _, notice := range testutil.RequireValue(m.ListNotices()) {
			o.observeNotice(m, notice)
			testutil.PanicOnError(m.DismissNotice(notice.ID))
		}
	}
}

func (o *lifetimeOracle) listsRemovedMember(m *member) bool {
	entries, _ := m.ListGroupMembers(o.removal.groupID) // A member outside the group sees none.
	return slices.ContainsFunc(entries, func(entry GroupMember) bool { return entry.Member == o.removal.removed.GetProfile().Member })
}

func (o *lifetimeOracle) observeMessage(m *member, event Event) {
	text, r := o.findText(event.Message.Text), o.removal
	if delivery := text.deliveries[m]; delivery != nil && event.Kind == EventMessageReceived {
		delivery.isHeld = delivery.isOwed
	}
	if m != text.author || event.Message.State != MessageDelivered || !text.storedTime.IsZero() {
		return
	}
	text.storedTime = o.simulation.network.CloseTime(event.Message.Round)
	if r != nil && text.ConversationID == r.groupID && m != r.removed && !r.storedTime.IsZero() &&
		text.storedTime.Sub(r.storedTime) > time.Hour && o.listsRemovedMember(m) {
		reportModelViolation("forbidden_read", "%s has posted %.4s to %s, who was removed", getModelName(m), text.Text, getModelName(r.removed))
	}
}

func (o *lifetimeOracle) observeNotice(m *member, notice Notice) {
	if notice.Kind == NoticeMissedMessages {
		if o.hasMissed[m] = true; o.getTime().Sub(o.simulation.network.OpenTime(o.currentRounds[m])) < directory.MessageLifetime {
			reportModelViolation("false_warning", "%s is told of missed messages, and was current in round %d", getModelName(m), o.currentRounds[m])
		}
	}
	for _, text := range o.texts {
		isExpired := notice.Kind == NoticeMissedMessages && !text.storedTime.IsZero() && text.storedTime.Before(notice.Time.Add(time.Hour))
		isUndecryptable := notice.Kind == NoticeUndecryptable && notice.ConversationID == text.ConversationID
		if delivery := text.deliveries[m]; delivery != nil && (isExpired || isUndecryptable) {
			delivery.isOwed = false
		}
	}
}

// lifetimeHistories caches the texts of each member's conversations.
type lifetimeHistories map[lifetimeChat][]string

type lifetimeChat struct {
	viewer         *member
	conversationID string
}

// hasText searches, because a listing would count as showing the texts.
func (h lifetimeHistories) hasText(m *member, text *lifetimeText) bool {
	chat := lifetimeChat{m, text.ConversationID}
	if _, isCached := h[chat]; !isCached {
		found, _ := m.SearchMessages(text.ConversationID, "m", 0) // The profile may lack the conversation.
		h[chat] = presentAll(found, func(message Message) string { return message.Text })
	}
	return slices.Contains(h[chat], text.Text)
}

// checkMembers runs after each action.
func (o *lifetimeOracle) checkMembers() {
	o.observeEvents()
	histories := lifetimeHistories{}
	for _, text := range o.texts {
		for _, m := range o.simulation.members {
			switch delivery := text.deliveries[m]; {
			case delivery == nil:
			case delivery.isHeld && !histories.hasText(m, text):
				reportModelViolation("erased_unread", "%s has never read %.4s, and no longer has it", getModelName(m), text.Text)
			case !delivery.expiry.IsZero() && delivery.expiry.Add(time.Second).Before(o.getTime()) && !o.isReplaying[m] &&
				histories.hasText(m, text):
				reportModelViolation("returned_text", "%s has %.4s, whose timer has ended", getModelName(m), text.Text)
			}
		}
	}
}

// checkDeliveries checks the members who have read everything, and who await no resend.
func (o *lifetimeOracle) checkDeliveries(isCurrent func(*member) bool) {
	for _, text := range o.texts {
		for _, m := range o.simulation.members {
			if delivery := text.deliveries[m]; delivery != nil && delivery.isOwed && !delivery.isHeld && !text.storedTime.IsZero() &&
				!o.isSeparatedByRemoval(m, text) && isCurrent(m) {
				reportModelViolation("silent_loss", "%.4s from %s is delivered, but %s does not see it, and was not told",
					text.Text, getModelName(text.author), getModelName(m))
			}
		}
	}
}

// isSeparatedByRemoval reports whether text is a post from or to the removed member, or to one who may have missed that change.
func (o *lifetimeOracle) isSeparatedByRemoval(m *member, text *lifetimeText) bool {
	r := o.removal
	return r != nil && text.ConversationID == r.groupID && (m == r.removed || text.author == r.removed || o.hasMissed[m])
}
