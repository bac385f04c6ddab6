package client

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// This file has the model's actions and checks for edits, deletions, reactions, votes, mentions, mute and a group's timer.

func init() {
	modifications := map[string]int{"poll": 6, "edit": 10, "deleteForEveryone": 4, "react": 10, "vote": 12, "settle": 8, "run": 24}
	settings := map[string]int{"setGroupTimer": 2, "toggleMute": 2, "markRead": 2}
	for name, base := range map[string]string{
		"NewestFirst": "newestFirst", "Losses": "groupRollbacks", "Restores": "restoresAndRollbacks",
	} {
		addModelMix("modifications"+name, base, modifications, settings)
	}
	addModelMix("modificationsRejoins", "groups", modifications, settings, map[string]int{"rejoin": 8, "leave": 1, "remove": 2, "skip": 2})
	addModelMix("modificationsGroupRestores", "groupRestores", modifications, settings,
		map[string]int{"copyServers": 3, "rollBackServers": 2, "acceptLoss": 1, "rejoin": 3})
	addModelMix("allFeatures", "memberRestores", modifications, settings, map[string]int{"togglePin": 10, "joinShared": 4, "sendFile": 10})
}

// modelModification is one action of a member on a message.
type modelModification struct {
	actor *member
	// value is the text of an edit, an emoji, an option's number, or "deleted". It is empty for a withdrawal.
	id, kind, value string
	// isVoid means that its actor has seen it fail.
	isVoid bool
}

// modelModifications is the oracle's state for this file.
type modelModifications struct {
	// byTarget holds the modifications of each message ID, oldest first, and originalTexts that message's first version.
	byTarget       map[string][]*modelModification
	originalTexts  map[string]string
	isMuted        map[*member]bool
	hasEverBlocked map[modelPair]bool
	losses         []*modelLoss
	hasRoleChange  bool
}

// modelLoss is a range of rounds that the servers have lost. settledRound is the first since in which all members were settled, or 0.
type modelLoss struct {
	schema.RoundRange
	settledRound uint64
}

// restoreOriginalText makes shown comparable with the modelMessage that it is a version of.
func (o *modelOracle) restoreOriginalText(shown Message) Message {
	if shown.IsDeleted || shown.EditID != "" {
		shown.Text = o.modifications.originalTexts[shown.ID]
	}
	return shown
}

// listOriginals returns m's history, with the first version of each text. The profile may lack the conversation.
func (o *modelOracle) listOriginals(m *member, conversationID string) []Message {
	history, _ := m.ListMessages(conversationID, Page{})
	return presentAll(history, o.restoreOriginalText)
}

func (w *modelWorld) applyModificationAction(action modelAction, actor *member, chatID string) {
	o, name := w.oracle, getModelName(actor)
	conversationID := []string{o.groupID, o.groupID, cmp.Or(chatID, o.groupID)}[action.parameter%3]
	switch action.kind {
	case "poll":
		poll, err := actor.CreatePoll(conversationID, fmt.Sprintf("m%d", len(o.messages)), []string{"1", "2", "3"})
		if w.recordCall(err, "%v sends the poll %s to %s", name, poll.Text, o.describeConversation(actor, conversationID)) {
			o.recordSend(actor, poll)
		}
	case "setGroupTimer": // A run lasts less than either timer.
		timer := []time.Duration{0, MaxTimer, MaxTimer / 2}[action.parameter%3]
		w.recordCall(actor.SetGroupTimer(o.groupID, timer), "%v sets the group's timer to %v", name, timer)
	case "toggleMute":
		isMuted := !findModelConversation(actor, o.groupID).IsMuted
		if w.recordCall(actor.SetMuted(o.groupID, isMuted), "%v mutes the group: %t", name, isMuted) {
			o.modifications.isMuted[actor] = isMuted
		}
	case "markRead":
		w.recordCall(actor.MarkRead(o.groupID, ""), "%v reads the group", name)
	default:
		w.modifyMessage(actor, conversationID, action.kind, action.parameter/3)
	}
}

// modifyMessage selects one of the three newest messages that allow an action of kind, so that actions often meet.
func (w *modelWorld) modifyMessage(actor *member, conversationID, kind string, parameter int) {
	o := w.oracle
	targets := slices.DeleteFunc(o.listOriginals(actor, conversationID), func(target Message) bool {
		return target.Round == 0 || target.IsDeleted || kind == "vote" && target.Poll == nil ||
			kind == "edit" && (target.Direction == Incoming || target.Poll != nil)
	})
	if len(targets) == 0 {
		return
	}
	target, value := targets[max(len(targets)-1-parameter%3, 0)], "deleted"
	var sent Message
	var err error
	switch kind {
	case "edit":
		value = fmt.Sprintf("e%d @%c%s", len(w.transcript), 'A'+parameter%modelMemberCount, strings.Repeat(" ", 3300*(parameter%5/4)))
		sent, err = actor.EditMessage(target.ID, value)
	case "deleteForEveryone":
		sent, err = actor.DeleteForEveryone(target.ID)
	case "react":
		value = []string{"", "👍", "🔥", "✊"}[parameter%4]
		sent, err = actor.React(target.ID, value)
	case "vote":
		value = []string{"", "1", "2", "3"}[parameter%4]
		sent, err = actor.Vote(target.ID, parameter%4)
	}
	if w.recordCall(err, "%v: %s %.6q on %.4s", getModelName(actor), kind, value, target.Text) {
		o.modifications.originalTexts[target.ID] = target.Text
		o.modifications.byTarget[target.ID] = append(o.modifications.byTarget[target.ID], &modelModification{actor, sent.ID, kind, value, false})
	}
}

// listAllowedValues returns what viewer may show for actor's modifications of kind: the last delivered one, or a later one
// that may be stored.
func (o *modelOracle) listAllowedValues(viewer, actor *member, target Message, kind string) []string {
	values := []string{""}
	for _, modification := range o.modifications.byTarget[target.ID] {
		if modification.actor != actor || modification.kind != kind {
			continue
		}
		action, _ := actor.GetMessage(modification.id) // The actor may have replaced it, or lost it in a restore.
		modification.isVoid = modification.isVoid || action.State == MessageFailed && !o.hasLostData(actor)
		if action.State == MessageDelivered && !o.mayLackModification(viewer, actor, target, action, kind) {
			values = nil
		}
		if !modification.isVoid {
			values = append(values, modification.value)
		}
	}
	return values
}

// findLastRound returns a round that no fragment of the first transmission of a delivered action follows.
func (o *modelOracle) findLastRound(action Message) uint64 {
	if len(action.Text) < 100 {
		return action.Round
	}
	return o.network.round
}

// mayLackModification reports whether viewer need not show action, a delivered modification of kind by actor: it has blocked actor, it
// is told that target is incomplete, or the servers have lost action and actor has lost the role for it.
func (o *modelOracle) mayLackModification(viewer, actor *member, target, action Message, kind string) bool {
	hasBlocked := o.modifications.hasEverBlocked[modelPair{viewer, actor}]
	if target.ConversationID == o.groupID {
		mayLackRole := o.hasEnded[actor] || kind != "react" && kind != "vote" &&
			(o.hasRestricted || target.Sender != actor.GetProfile().Member && o.modifications.hasRoleChange)
		isRevoked := mayLackRole && slices.ContainsFunc(o.modifications.losses, func(lost *modelLoss) bool {
			lastRound := lost.LastRound
			if kind == "react" || kind == "vote" { // Its author may have lacked a lost change.
				lastRound = cmp.Or(lost.settledRound, action.Round)
			}
			return action.Round <= lastRound && lost.FirstRound <= o.findLastRound(action)
		})
		return hasBlocked && (kind == "edit" || kind == "react") || target.LacksActions || isRevoked
	}
	gaps, _ := viewer.ListGaps(target.ConversationID)
	return hasBlocked || o.modifications.hasEverBlocked[modelPair{actor, viewer}] ||
		slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Kind == GapLost })
}

// checkModifications requires that every member is online and settled.
func (o *modelOracle) checkModifications() {
	for _, lost := range o.modifications.losses {
		lost.settledRound = cmp.Or(lost.settledRound, o.network.round)
	}
	for _, viewer := range o.network.members {
		for _, conversation := range testutil.RequireValue(viewer.ListConversations()) {
			var unreadCount, mentionCount int
			for _, shown := range testutil.RequireValue(viewer.ListMessages(conversation.ID, Page{})) {
				if shown.IsUnread {
					if unreadCount++; shown.MentionsMe && !shown.HasUnreadEdit {
						mentionCount++
					}
				}
				o.checkModifiedMessage(viewer, shown)
				o.checkPostTimer(viewer, shown)
				o.checkActionsAgree(viewer, shown)
			}
			o.checkOrder(viewer, conversation)
			if unreadCount != conversation.UnreadCount || mentionCount != conversation.UnreadMentionCount {
				reportModelViolation("wrong_count", "%s has %d unread messages and %d mentions, and counts %d and %d", getModelName(viewer),
					unreadCount, mentionCount, conversation.UnreadCount, conversation.UnreadMentionCount)
			}
		}
		isMuted := findModelConversation(viewer, o.groupID).IsMuted
		if isMuted != o.modifications.isMuted[viewer] && !o.hasRestored[viewer] {
			reportModelViolation("undone_mute", "%s has IsMuted %t, against its choice", getModelName(viewer), isMuted)
		}
	}
}

func (o *modelOracle) checkModifiedMessage(viewer *member, shown Message) {
	if len(o.modifications.byTarget[shown.ID]) == 0 {
		return
	}
	label, isDeletionAllowed := strings.TrimSpace(o.modifications.originalTexts[shown.ID]), false
	responses, voteCounts := testutil.RequireValue(viewer.ListResponses(shown.ID)), map[int]int{}
	for _, actor := range o.network.members {
		values := map[string]string{"edit": "", "react": "", "vote": ""}
		if shown.EditID != "" && shown.Sender == actor.GetProfile().Member {
			values["edit"] = shown.Text
		}
		for _, response := range responses {
			if isCounted := response.Sender == actor.GetProfile().Member && !response.IsReplaced; isCounted && response.Option != 0 {
				values["vote"] = fmt.Sprint(response.Option)
				voteCounts[response.Option]++
			} else if isCounted {
				values["react"] = response.Emoji
			}
		}
		deletions := o.listAllowedValues(viewer, actor, shown, "deleteForEveryone")
		if isDeletionAllowed = isDeletionAllowed || slices.Contains(deletions, "deleted"); !shown.IsDeleted && !slices.Contains(deletions, "") {
			reportModelViolation("missed_deletion", "%s shows %s, which %s has deleted", getModelName(viewer), label, getModelName(actor))
		}
		for _, kind := range slices.Sorted(maps.Keys(values)) {
			if allowed := o.listAllowedValues(viewer, actor, shown, kind); !shown.IsDeleted && !slices.Contains(allowed, values[kind]) {
				reportModelViolation("wrong_"+kind, "%s shows %.8q from %s on %s, expected one of %.8q", getModelName(viewer), values[kind],
					getModelName(actor), label, allowed)
			}
		}
	}
	if shown.IsDeleted && !isDeletionAllowed {
		reportModelViolation("false_deletion", "%s hides %s, which nobody has deleted", getModelName(viewer), label)
	}
	for index, option := range cmp.Or(shown.Poll, &Poll{}).Options {
		if option.VoteCount != voteCounts[index+1] {
			reportModelViolation("wrong_total", "%s counts %d votes for option %d of %s, and lists %d", getModelName(viewer), option.VoteCount,
				index+1, label, voteCounts[index+1])
		}
	}
	if shown.LacksActions && shown.ConversationID == o.groupID && !o.hasChanged[viewer] && !o.hasLostData(viewer) {
		reportModelViolation("false_warning", "%s has always been a member, and is told that it lacks actions on %s", getModelName(viewer), label)
	}
	if shown.LacksResponses && !shown.LacksActions && findModelConversation(viewer, shown.ConversationID).State == ConversationActive {
		reportModelViolation("incomplete_total", "%s has read everything, and its total of %s is incomplete", getModelName(viewer), label)
	}
}

// listCompleteCopies returns post as each member shows it who has it as delivered, and is not told that it is incomplete.
func (o *modelOracle) listCompleteCopies(post Message) map[*member]Message {
	copies := map[*member]Message{}
	for _, m := range o.network.members {
		if copied, _ := m.GetMessage(post.ID); copied.State == MessageDelivered && copied.ConversationID == o.groupID &&
			!copied.LacksActions {
			copies[m] = copied
		}
	}
	return copies
}

// checkActionsAgree requires that members show the same text and count the same votes, whatever the servers have lost. An action that
// its author has yet to retry counts for that author, and for those who read it before a loss.
func (o *modelOracle) checkActionsAgree(viewer *member, shown Message) {
	copies := o.listCompleteCopies(shown)
	if copies[viewer].ID == "" || slices.ContainsFunc(o.modifications.byTarget[shown.ID], func(m *modelModification) bool {
		return o.hasRestored[m.actor] || o.modifications.hasEverBlocked[modelPair{viewer, m.actor}]
	}) {
		return
	}
	for _, other := range o.network.members {
		copied, isComplete := copies[other]
		if !isComplete || copied.UnsentAction != nil || shown.UnsentAction != nil ||
			slices.ContainsFunc(o.network.members, func(m *member) bool { return o.modifications.hasEverBlocked[modelPair{other, m}] }) {
			continue
		}
		if copied.Text != shown.Text || !slices.Equal(cmp.Or(copied.Poll, &Poll{}).Options, cmp.Or(shown.Poll, &Poll{}).Options) {
			reportModelViolation("split_actions", "%s shows %.8q with %v, and %s shows %.8q with %v", getModelName(viewer), shown.Text,
				shown.Poll, getModelName(other), copied.Text, copied.Poll)
		}
	}
}

// checkPostTimer requires that a delivered post has its author's timer, however often it has been written.
func (o *modelOracle) checkPostTimer(viewer *member, shown Message) {
	for _, author := range o.network.members {
		own, _ := author.GetMessage(shown.ID)
		if shown.ConversationID == o.groupID && own.Direction == Outgoing && own.State == MessageDelivered &&
			own.TimerSeconds != shown.TimerSeconds && (!o.hasRolledBack || !o.hasRestored[author]) {
			reportModelViolation("split_timer", "%s has a timer of %d s for %.4s, and its author has %d s", getModelName(viewer),
				shown.TimerSeconds, shown.Text, own.TimerSeconds)
		}
	}
}

// checkOrder requires that the members who have never left show the group's delivered posts in one order, and that a member who has
// joined shows those of its membership so.
func (o *modelOracle) checkOrder(viewer *member, conversation Conversation) {
	if conversation.ID != o.groupID {
		return
	}
	for _, other := range o.network.members {
		listShared := func(m, peer *member) (labels []string) {
			for _, post := range o.listOriginals(m, o.groupID) {
				index := slices.IndexFunc(o.messages, func(message *modelMessage) bool { return message.text == post.Text })
				copies := o.listCompleteCopies(post)
				if index >= 0 && copies[m].ID != "" && copies[peer].ID != "" && o.isOrderPromised(o.messages[index], m, peer) {
					labels = append(labels, o.messages[index].label)
				}
			}
			return labels
		}
		if expected, actual := listShared(other, viewer), listShared(viewer, other); !slices.Equal(actual, expected) {
			reportModelViolation("split_order", "%s shows %v, and %s shows %v", getModelName(viewer), actual, getModelName(other), expected)
		}
	}
}

// isOrderPromised reports whether both viewers have every post of the author of message, whose later posts can move it. A restored
// author no longer knows the round of a post that the servers have lost.
func (o *modelOracle) isOrderPromised(message *modelMessage, viewers ...*member) bool {
	return !o.hasRestored[message.author] && !slices.ContainsFunc(o.messages, func(other *modelMessage) bool {
		return other.author == message.author && other.conversationID == o.groupID &&
			slices.Index(o.messages, other) >= slices.Index(o.messages, message) && (other.state == MessageHeld ||
			other.state == MessageDelivered && slices.ContainsFunc(viewers, func(m *member) bool { return getError(m.GetMessage(other.id)) != nil }))
	})
}

// rejoinGroup has joiner leave, and ask admin again after the others have had a few rounds to act.
func (w *modelWorld) rejoinGroup(joiner, admin *member, parameter int) {
	w.applyAction(modelAction{"leave", slices.Index(w.members, joiner), slices.Index(w.members, admin), 0})
	w.settleMembers()
	w.modifyMessage(admin, w.oracle.groupID, []string{"edit", "vote", "react", "deleteForEveryone"}[parameter%4], parameter/4)
	w.requestMembership(joiner, admin, false, 1)
	w.settleMembers()
	w.answerRequests(admin, true)
}
