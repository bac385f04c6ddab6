package client

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// The oracle checks this rule: a message marked delivered is shown to each running recipient who is entitled
// to it and has not blocked its author, or one of the two is told that it was not. It reads the clients only
// through their exported methods, events and trace, and derives entitlement from the schedule.

// modelDeadlineRounds is the promised number. It is not imported, so that a change to the client's shows.
const modelDeadlineRounds = 3

// modelLossNotices need a loss of data that explains them. A resynchronized group has lost no post, so that notice excuses none.
var modelLossNotices = []NoticeKind{
	"missed_messages", "undecryptable", "restored", "outdated", "rollback", "resynchronized", "group_diverged",
}

const modelCauseBlocked = "it was sent and delivered during a block"

type modelPair struct{ first, second *member }

type modelMessage struct {
	id, label, text, conversationID string
	author                          *member
	// state, round and tag are the last ones that the author saw.
	state MessageState
	round uint64
	tag   []byte
	// savedRoundCount is the number of rounds that the running author has seen MessageSaved while the mailbox lacked a fragment.
	savedRoundCount int
	// storedRounds has the round of each fragment that the mailbox has acknowledged and still holds, and otherwise 0.
	storedRounds []uint64
	// wasPending means that the contact had yet to accept the author, and may do so too late for the message.
	wasPending bool
	// isAbandoned means that the author has deleted the message, or restored a profile that may lack it.
	isAbandoned bool
	// isExposed means that a profile or the servers lost data after the message was sent. Only group_diverged excuses the loss of any other.
	isExposed bool
	// isMissingAtAuthor means that the author's restored profile lacks the message, and has not said so.
	isMissingAtAuthor bool
	// isUnlogged means that the servers have lost the message, and with it the profile log's evidence of its run.
	isUnlogged bool
	// isAtAuthor means that no deletion or restore in the schedule has taken the message from its author, or that it has returned.
	isAtAuthor bool
	// deleters holds the members who have deleted the chat since the message was sent. A restore repeats that.
	deleters []*member
	// mayPrecedeLead means that copied files sent the message before they settled, and so perhaps before they had read
	// that the lost profile's clock was stepped forward. See TestTextBeforeTheReplayFollowsThoseOfAFastClock.
	mayPrecedeLead bool
	// authorRestore is the author's last restore since the message was sent, or nil.
	authorRestore *modelRestore
	// runNumber is that of the author's process when it sent the message.
	runNumber  int
	deliveries map[*member]*modelDelivery
}

// modelDelivery is the relation of a message to one member other than its author.
type modelDelivery struct {
	// isOwed means that the member is entitled to the message, and that nobody was told of its loss.
	isOwed bool
	// wasSettledMember means that the member was in the group when the post was sent, and that this has not changed since.
	wasSettledMember bool
	// isShown means that the member's current history must hold the message. wasShown stays true.
	isShown, wasShown bool
	// isResendAnnounced means that the member or the author has had the notice of a rollback since the message was sent.
	isResendAnnounced bool
	// blockedRoundCount counts the rounds since the message was delivered, if the member has blocked
	// the author ever since it was sent. It is negative otherwise.
	blockedRoundCount int
	// forbiddenCause, if not empty, says why the member must never see the message.
	forbiddenCause string
	// restores holds the member's last restore since the message was sent, and the author's later ones.
	restores []*modelRestore
}

// modelBlock is a member's last choice. isSettled means that the member has been online and idle since.
// isUncertain means that a restore preceded that, so the profile log may or may not hold the choice.
type modelBlock struct {
	isBlocked, isSettled, isUncertain bool
	// previous is the choice to which a restore returns. It is nil once a round or a copy of the profile may hold this one.
	previous *modelBlock
}

type modelOracle struct {
	// hasBlocked holds the pairs whose first member has blocked the second, and so may have ignored a request to resend.
	hasBlocked    map[modelPair]bool
	blocks        map[modelPair]*modelBlock
	network       *simulation
	chatIDs       map[modelPair]string
	groupID       string
	messages      []*modelMessage
	runNumbers    map[*member]int
	writes        []modelWrite
	modifications modelModifications
	// unmatchedAcknowledgements holds those since observeMembers whose MessageID no message had.
	unmatchedAcknowledgements []Attempt
	// isChanging holds the members whose removal, departure or admission may not yet have reached everyone,
	// hasChanged all who ever had one, and hasEnded all who ever had a removal or a departure.
	isChanging, hasChanged, hasEnded map[*member]bool
	// removals holds each admin and the member whom it was allowed to remove, until either outcome is seen.
	removals map[modelPair]bool
	// hasRestored holds the members whose profile has returned to a copy, and hasRemoved those who have tried to remove another.
	hasRestored, hasRemoved map[*member]bool
	// mayBeAhead holds the members whose clock has been stepped forward.
	// mayLackLead holds those of them who have since returned to copied files, and have not settled.
	mayBeAhead, mayLackLead map[*member]bool
	// hasRolledBack follows any loss by the servers, hasRestricted a change of the announcement-only flag, and hasSkippedDay
	// an absence of all members.
	hasRolledBack, hasRestricted, hasSkippedDay bool
}

func newModelOracle(network *simulation) *modelOracle {
	return &modelOracle{
		network: network, hasBlocked: map[modelPair]bool{}, blocks: map[modelPair]*modelBlock{}, chatIDs: map[modelPair]string{},
		runNumbers: map[*member]int{}, isChanging: map[*member]bool{}, hasChanged: map[*member]bool{}, removals: map[modelPair]bool{},
		hasRestored: map[*member]bool{}, hasRemoved: map[*member]bool{}, mayBeAhead: map[*member]bool{}, mayLackLead: map[*member]bool{},
		hasEnded: map[*member]bool{},
		modifications: modelModifications{
			map[string][]*modelModification{}, map[string]string{}, map[*member]bool{}, map[modelPair]bool{}, nil, false,
		},
	}
}

// hasLostData reports whether the servers or one of members have lost data.
func (o *modelOracle) hasLostData(members ...*member) bool {
	return o.hasRolledBack || slices.ContainsFunc(members, func(m *member) bool { return o.hasRestored[m] })
}

// getModelName omits the suffix of a rename.
func getModelName(m *member) string { return m.GetProfile().Name[:1] }

func isModelBlocking(m, other *member) bool {
	return slices.Contains(testutil.RequireValue(m.ListBlocked()), other.GetProfile().Member)
}

// findModelConversation returns the zero value if the member's list lacks the conversation.
func findModelConversation(m *member, id string) Conversation {
	conversation, _ := m.FindConversation(id)
	return conversation
}

// listModelRoster returns the fingerprints that m sees in the group, with a suffix for an admin.
func listModelRoster(m *member, groupID string) (roster []string) {
	entries, _ := m.ListGroupMembers(groupID) // A member outside the group sees none.
	for _, entry := range entries {
		roster = append(roster, entry.Member+map[bool]string{true: " (admin)"}[entry.IsAdmin])
	}
	slices.Sort(roster)
	return roster
}

func (o *modelOracle) isInRoster(viewer, m *member) bool {
	return slices.ContainsFunc(listModelRoster(viewer, o.groupID), func(entry string) bool {
		return strings.HasPrefix(entry, m.GetProfile().Member)
	})
}

func (o *modelOracle) describeConversation(m *member, conversationID string) string {
	for _, other := range o.network.members {
		if conversationID != "" && o.chatIDs[modelPair{m, other}] == conversationID {
			return getModelName(other)
		}
	}
	return map[bool]string{true: "the group", false: "no conversation"}[conversationID == o.groupID]
}

func (o *modelOracle) recordChat(first, second *member, conversationID string) {
	o.chatIDs[modelPair{first, second}], o.chatIDs[modelPair{second, first}] = conversationID, conversationID
}

func (o *modelOracle) recordSend(author *member, sent Message) {
	conversationID, text := sent.ConversationID, sent.Text
	message := &modelMessage{
		id: sent.ID, label: strings.TrimSpace(text), text: text, conversationID: conversationID, author: author,
		deliveries: map[*member]*modelDelivery{},
	}
	message.wasPending = findModelConversation(author, conversationID).State == ConversationPending
	message.runNumber, message.isAtAuthor, message.mayPrecedeLead = o.runNumbers[author], true, o.mayLackLead[author]
	o.messages = append(o.messages, message)
	for _, m := range o.network.members {
		delivery := new(modelDelivery)
		switch {
		case m == author:
			continue
		case conversationID == o.groupID:
			delivery.isOwed = !o.isChanging[m] && o.isInRoster(author, m) && o.isInRoster(m, m)
			delivery.wasSettledMember = delivery.isOwed
		case conversationID == o.chatIDs[modelPair{author, m}]:
			delivery.isOwed = true
		default:
			delivery.forbiddenCause = "it is for another member"
		}
		message.deliveries[m] = delivery
	}
}

// recordDeletion follows a deleted chat or a declined request. The member gives up all that was sent until now.
func (o *modelOracle) recordDeletion(m *member, conversationID string) {
	for _, message := range o.messages {
		if delivery := message.deliveries[m]; message.conversationID == conversationID && delivery != nil {
			delivery.isOwed, delivery.isShown = false, false
		} else if message.conversationID == conversationID && message.author == m {
			message.isAbandoned, message.isMissingAtAuthor, message.isAtAuthor = true, false, false
		}
	}
}

// recordChatDeletion is recordDeletion for a deleted chat.
func (o *modelOracle) recordChatDeletion(m *member, conversationID string) {
	for _, message := range o.messages {
		if message.conversationID == conversationID {
			message.deleters = append(message.deleters, m)
		}
	}
	o.recordDeletion(m, conversationID)
}

// recordWithdrawal follows the deletion of a pending chat that the recipient lacks. The author knew that its
// texts were not accepted, and no longer has them. The recipient may accept only a later request.
func (o *modelOracle) recordWithdrawal(author, recipient *member) {
	if slices.ContainsFunc(testutil.RequireValue(recipient.ListRequests()),
		func(request Request) bool { return request.ConversationID == o.chatIDs[modelPair{author, recipient}] }) {
		return
	}
	for _, message := range o.messages {
		if message.author == author && message.wasPending && message.conversationID == o.chatIDs[modelPair{author, recipient}] {
			message.deliveries[recipient].isOwed = false
		}
	}
}

// recordRemoval keeps the removed member's entitlement to the posts that are already delivered.
func (o *modelOracle) recordRemoval(admin, removed *member) {
	o.hasChanged[removed], o.hasEnded[removed], o.hasRemoved[admin] = true, true, true
	o.isChanging[removed], o.removals[modelPair{admin, removed}] = true, true
	for _, message := range o.messages {
		if delivery := message.deliveries[removed]; delivery != nil && message.conversationID == o.groupID && message.state != MessageDelivered {
			delivery.isOwed = false
		}
	}
}

// recordMembershipChange follows the member's own departure or request to join.
func (o *modelOracle) recordMembershipChange(m *member) {
	o.isChanging[m], o.hasChanged[m] = true, true
	for _, other := range o.network.members {
		delete(o.removals, modelPair{other, m})
	}
	for _, message := range o.messages {
		if delivery := message.deliveries[m]; delivery != nil && message.conversationID == o.groupID {
			delivery.isOwed, delivery.wasSettledMember = false, false
		}
	}
}

// recordBlock follows m's choice to block or unblock other.
func (o *modelOracle) recordBlock(m, other *member, isBlocked bool) {
	pair := modelPair{m, other}
	o.hasBlocked[pair], o.modifications.hasEverBlocked[pair] = true, true
	o.blocks[pair] = &modelBlock{isBlocked: isBlocked, previous: o.blocks[pair]}
}

// persistBlocks follows a copy of m's profile, or a round in which m could log its choices.
func (o *modelOracle) persistBlocks(m *member) {
	for pair, block := range o.blocks {
		if pair.first == m {
			block.previous = nil
		}
	}
}

// listOwnMessages returns the messages of m that its profile holds.
func (o *modelOracle) listOwnMessages(m *member) []*modelMessage {
	return slices.DeleteFunc(slices.Clone(o.messages), func(message *modelMessage) bool { return message.author != m || !message.isAtAuthor })
}

// recordRestore owes the member again whatever its restored history lacks. A client cannot detect files that
// were copied during its last run, so it must say that it lacks its own messages only from firstDetectableRun on.
func (o *modelOracle) recordRestore(m *member, firstDetectableRun int, copiedMessages []*modelMessage) {
	restore := o.newRestore(m, firstDetectableRun)
	o.runNumbers[m]++
	o.hasRestored[m], o.mayLackLead[m] = true, o.mayBeAhead[m] && !restore.isBackup
	maps.Copy(o.isChanging, o.hasChanged) // The restored profile has yet to read those changes.
	for _, other := range o.network.members {
		pair := modelPair{m, other}
		for o.blocks[pair] != nil && o.blocks[pair].previous != nil {
			o.blocks[pair] = o.blocks[pair].previous
		}
		if block := o.blocks[pair]; block != nil && !block.isSettled {
			block.isUncertain = true
		}
		delete(o.removals, pair)
	}
	for _, message := range o.messages {
		history := o.listOriginals(m, message.conversationID)
		isInHistory := slices.ContainsFunc(history, func(shown Message) bool { return shown.Text == message.text })
		delivery := message.deliveries[m]
		if message.isExposed = true; delivery == nil {
			message.isAtAuthor = slices.Contains(copiedMessages, message) && !slices.Contains(message.deleters, m)
			message.authorRestore = restore
			for _, other := range message.deliveries {
				other.restores = append(other.restores, restore)
			}
			message.isMissingAtAuthor = message.runNumber >= firstDetectableRun && (!message.isUnlogged || firstDetectableRun == 0) &&
				!isInHistory && (message.isMissingAtAuthor || !message.isAbandoned && message.state == MessageDelivered)
			if message.isAbandoned = true; message.isUnlogged && !isInHistory {
				message.clearDeliveries()
			}
			continue
		}
		delivery.isOwed, delivery.restores = delivery.isOwed || delivery.isShown, []*modelRestore{restore}
		delivery.isShown, delivery.blockedRoundCount, delivery.forbiddenCause = isInHistory, -1, ""
	}
}

func (o *modelOracle) recordRollback(lastKeptRound uint64) {
	o.hasRolledBack = true
	o.modifications.losses = append(o.modifications.losses,
		&modelLoss{RoundRange: schema.RoundRange{FirstRound: lastKeptRound + 1, LastRound: o.network.round}})
	for _, message := range o.messages {
		message.isExposed = true
		for index, round := range message.storedRounds {
			if round > lastKeptRound {
				message.storedRounds[index] = 0
				message.isUnlogged, message.isMissingAtAuthor = true, false
				if message.isAbandoned && getError(message.author.GetMessage(message.id)) != nil {
					message.clearDeliveries()
				}
			}
		}
	}
}

// clearDeliveries follows the loss of the message by both the servers and its author.
func (message *modelMessage) clearDeliveries() {
	for _, delivery := range message.deliveries {
		delivery.isOwed = false
	}
}

// A text can be resealed and stored in one round, before the oracle has read the event with its new ID.
func (o *modelOracle) recordAcknowledgement(stored Attempt) {
	if !o.applyAcknowledgement(stored) {
		o.unmatchedAcknowledgements = append(o.unmatchedAcknowledgements, stored)
	}
}

func (o *modelOracle) applyAcknowledgement(stored Attempt) (isMatched bool) {
	index := slices.IndexFunc(o.messages, func(message *modelMessage) bool { return message.id == stored.MessageID })
	if index >= 0 {
		message := o.messages[index]
		message.storedRounds = append(message.storedRounds, make([]uint64, stored.FragmentCount-len(message.storedRounds))...)
		message.storedRounds[stored.FragmentIndex] = stored.Round
	}
	return index >= 0
}

// observeMembers reads and dismisses what each client has shown since the previous call.
func (o *modelOracle) observeMembers() {
	for _, m := range o.network.members {
		events := m.events
		m.events = nil
		for _, event := range events {
			if event.Message != nil {
				event.Message = new(o.restoreOriginalText(*event.Message))
				o.observeMessage(m, event)
			}
		}
		for _, notice := range testutil.RequireValue(m.ListNotices()) {
			o.observeNotice(m, notice)
			testutil.PanicOnError(m.DismissNotice(notice.ID))
		}
		o.observeBlocks(m)
	}
	for _, stored := range o.unmatchedAcknowledgements {
		o.applyAcknowledgement(stored)
	}
	o.unmatchedAcknowledgements = nil
}

func (o *modelOracle) observeMessage(m *member, event Event) {
	index := slices.IndexFunc(o.messages, func(message *modelMessage) bool { return message.text == event.Message.Text })
	if index < 0 {
		reportModelViolation("unknown_message", "%s sees %.20q, which nobody sent", getModelName(m), event.Message.Text)
	}
	message := o.messages[index]
	delivery := message.deliveries[m]
	switch {
	case event.Message.Sender != message.author.GetProfile().Member || event.Message.ConversationID != message.conversationID:
		reportModelViolation("wrong_author", "%s sees %s with another author or conversation", getModelName(m), message.label)
	case event.Kind == EventAttachment, event.Kind == EventMessageChanged:
	case delivery == nil:
		message.state, message.round, message.tag, message.isMissingAtAuthor = event.Message.State, event.Message.Round, event.Message.Tag, false
		message.id, message.isAtAuthor = event.Message.ID, true // A resealed text has another ID.
	case event.Kind != EventMessageReceived:
	case delivery.forbiddenCause != "":
		reportModelViolation("forbidden_read", "%s sees %s, although %s", getModelName(m), message.label, delivery.forbiddenCause)
	case delivery.isShown:
		reportModelViolation("duplicate_read", "%s sees %s twice", getModelName(m), message.label)
	default:
		delivery.isShown, delivery.wasShown = true, true
	}
}

// observeNotice excuses only messages that were sent before the notice, in the conversation that it names.
func (o *modelOracle) observeNotice(m *member, notice Notice) {
	if notice.ConversationID == o.groupID {
		for _, other := range o.network.members {
			delete(o.removals, modelPair{m, other})
		}
	}
	if notice.Kind == "other_copy" {
		reportModelViolation("false_warning", "%s is warned of another copy, but only one has run at a time", getModelName(m))
	}
	if !slices.Contains(modelLossNotices, notice.Kind) {
		return
	}
	if !o.isNoticeJustified(m, notice) {
		reportModelViolation("false_warning", "%s has the notice %s about %s, without a loss of data that explains it",
			getModelName(m), notice.Kind, o.describeConversation(m, notice.ConversationID))
	}
	for _, message := range o.messages {
		mayBeLost := notice.Kind == "group_diverged" || notice.Kind != "resynchronized" && message.isExposed
		if !mayBeLost || notice.ConversationID != "" && notice.ConversationID != message.conversationID {
			continue
		}
		message.isMissingAtAuthor = message.isMissingAtAuthor && m != message.author
		for recipient, delivery := range message.deliveries {
			if isTold := m == recipient || m == message.author; isTold && notice.Kind == "rollback" {
				delivery.isResendAnnounced = true
				delivery.isOwed = delivery.isOwed && o.isResendPromised(message, recipient)
			} else if isTold {
				delivery.isOwed = false
			}
		}
	}
}

// isNoticeJustified reports whether there has been a loss of the kind that notice tells m of.
func (o *modelOracle) isNoticeJustified(m *member, notice Notice) bool {
	switch notice.Kind {
	case "restored", "outdated":
		return o.hasRestored[m]
	case "rollback", "group_diverged":
		return o.hasRolledBack
	case "undecryptable":
		return slices.ContainsFunc(o.network.members, func(other *member) bool {
			return o.chatIDs[modelPair{m, other}] == notice.ConversationID && o.hasLostData(m, other)
		})
	}
	return o.hasLostData(m)
}

// isResendPromised reports whether the notice of a rollback says that message is sent again, and so tells of no loss.
func (o *modelOracle) isResendPromised(message *modelMessage, recipient *member) bool {
	if message.conversationID == o.groupID {
		return !message.isAbandoned && !o.isResendPrevented(recipient)
	}
	return !message.isAbandoned
}

// isResendPrevented reports whether recipient's membership may have ended before a post was sent again. If its author
// cannot send it, the post must stop being delivered.
func (o *modelOracle) isResendPrevented(recipient *member) bool { return o.hasEnded[recipient] }

func (o *modelOracle) observeBlocks(m *member) {
	blocked := testutil.RequireValue(m.ListBlocked())
	for _, message := range o.messages {
		switch delivery := message.deliveries[m]; {
		case delivery == nil:
		case len(blocked) > 0 && slices.Contains(blocked, message.author.GetProfile().Member):
			if choice := o.blocks[modelPair{m, message.author}]; choice != nil && !choice.isBlocked {
				delivery.blockedRoundCount = -1 // A restored profile has yet to read that the block has ended.
				delivery.isOwed = delivery.isOwed && !choice.isUncertain
			} else {
				delivery.isOwed = false
			}
		default:
			delivery.blockedRoundCount = -1
		}
	}
}

// checkDeadlines runs once after each round.
func (o *modelOracle) checkDeadlines() {
	for _, message := range o.messages {
		if isStored := len(message.storedRounds) > 0 && !slices.Contains(message.storedRounds, 0); isStored ||
			message.state != MessageSaved || message.isAbandoned {
			message.savedRoundCount = 0
		} else if !message.author.isOffline {
			if message.savedRoundCount++; message.savedRoundCount > modelDeadlineRounds+1 { // The first is the receipt's round.
				reportModelViolation("missed_deadline", "%s is saved, and not in the mailbox, after %d rounds", message.label, modelDeadlineRounds+1)
			}
		}
		for _, delivery := range message.deliveries {
			if message.state == MessageDelivered && delivery.blockedRoundCount >= 0 {
				if delivery.blockedRoundCount++; delivery.blockedRoundCount > 1 {
					delivery.forbiddenCause = modelCauseBlocked
				}
			}
		}
	}
}

// checkSettledMembers requires that the online members have nothing left to send or to read.
func (o *modelOracle) checkSettledMembers() {
	for _, message := range o.messages {
		if !message.author.isOffline {
			o.checkMessage(message)
			message.isUnlogged = false
		}
	}
	for _, m := range o.network.members {
		o.checkHistories(m)
		o.mayLackLead[m] = o.mayLackLead[m] && m.isOffline
	}
	for pair, block := range o.blocks {
		if block.isUncertain && !pair.first.isOffline {
			block.isBlocked, block.isUncertain = isModelBlocking(pair.first, pair.second), false
		}
		if block.isSettled = block.isSettled || !pair.first.isOffline; !pair.first.isOffline &&
			isModelBlocking(pair.first, pair.second) != block.isBlocked {
			reportModelViolation("undone_block", "%s chose %t for its block of %s", getModelName(pair.first),
				block.isBlocked, getModelName(pair.second))
		}
	}
	if o.isEveryoneOnline() {
		o.checkGroup()
		o.checkPins()
		o.checkSharedLinks()
		o.checkTimers()
		o.checkModifications()
		clear(o.isChanging)
	}
}

func (o *modelOracle) isEveryoneOnline() bool {
	return !slices.ContainsFunc(o.network.members, func(m *member) bool { return m.isOffline })
}

func (o *modelOracle) checkMessage(message *modelMessage) {
	isPost := message.conversationID == o.groupID
	switch {
	case message.isMissingAtAuthor && !o.hasGap(message.author, message) && o.isEveryoneOnline() &&
		!o.isLossUndetectable(message, message.authorRestore):
		reportModelViolation("silent_restore", "the restored profile of %s lacks its own %s, and does not say so",
			getModelName(message.author), message.label)
	case message.isAbandoned:
	case !message.state.IsFinal():
		reportModelViolation("unfinished_message", "%s is %s", message.label, message.state)
	case message.state == MessageFailed && !o.mayFail(message):
		reportModelViolation("needless_failure", "%s failed, although its author may send it", message.label)
	}
	for m, delivery := range message.deliveries {
		if (message.state == MessageFailed || message.state == MessageCancelled) && delivery.wasShown &&
			(!message.isAbandoned || !o.hasLostData(o.network.members...)) {
			reportModelViolation("false_failure", "%s failed, but %s saw it", message.label, getModelName(m))
		}
		if message.state != MessageDelivered || !delivery.isOwed || delivery.isShown || m.isOffline ||
			!isPost && o.isAwaitingAcceptance(message, m) {
			continue
		}
		if isPost && delivery.isResendAnnounced && o.isResendPrevented(m) { // The change may have preceded the resend.
			continue
		}
		if o.isLossUndetectable(message, delivery.restores...) {
			continue
		}
		// While its author has it and answers, only a loss of data may turn a message into a gap.
		isAuthorUnreachable := o.hasBlocked[modelPair{message.author, m}]
		if !message.isExposed && !message.isAbandoned && !isAuthorUnreachable || !o.hasGap(m, message) {
			reportModelViolation("silent_loss", "%s from %s to %s is delivered, but %s does not see it, and neither was told",
				message.label, getModelName(message.author), o.describeConversation(message.author, message.conversationID), getModelName(m))
		}
	}
}

// mayFail reports whether the author may have lost the right to send message, or was accepted over a day after sending it.
// An admin's posts also fail with the removal that they waited for.
func (o *modelOracle) mayFail(message *modelMessage) bool {
	if message.conversationID == o.groupID {
		return o.hasRestricted || o.hasChanged[message.author] || o.hasRemoved[message.author]
	}
	return message.wasPending && o.hasSkippedDay
}

// hasGap reports whether m's history is marked as incomplete at the time of message.
func (o *modelOracle) hasGap(m *member, message *modelMessage) bool {
	gaps, _ := m.ListGaps(message.conversationID) // The profile may lack the conversation.
	return slices.ContainsFunc(gaps, func(gap Gap) bool {
		return o.isRoundInGap(message.round, gap) || m != message.author && o.isGapAtCopy(gap, message)
	})
}

// isAwaitingAcceptance reports whether the recipient sees an unanswered request, or the author sees that it is not accepted.
func (o *modelOracle) isAwaitingAcceptance(message *modelMessage, recipient *member) bool {
	isListed := slices.ContainsFunc(testutil.RequireValue(recipient.ListRequests()), func(request Request) bool {
		return request.ConversationID == message.conversationID
	})
	authorState := findModelConversation(message.author, message.conversationID).State
	return isListed ||
		authorState != ConversationActive && findModelConversation(recipient, message.conversationID).State != ConversationActive
}

// checkHistories requires that each history holds what was shown, once, in each author's order, with the author's tag.
func (o *modelOracle) checkHistories(m *member) {
	type authorKey struct {
		conversationID string
		author         *member
	}
	histories, lastIndexes := map[string][]Message{}, map[authorKey]int{}
	for _, message := range o.messages {
		delivery := message.deliveries[m]
		if delivery == nil || !delivery.isShown {
			continue
		}
		if histories[message.conversationID] == nil {
			histories[message.conversationID] = o.listOriginals(m, message.conversationID) // A missing conversation is reported below.
		}
		history, key := histories[message.conversationID], authorKey{message.conversationID, message.author}
		isMatch := func(shown Message) bool { return shown.Text == message.text }
		switch index := slices.IndexFunc(history, isMatch); {
		case index < 0 && o.hasRestored[m] && slices.Contains(message.deleters, m):
			delivery.isShown, delivery.isOwed = false, false
		case index < 0:
			reportModelViolation("vanished_message", "%s saw %s, but its history lacks it", getModelName(m), message.label)
		case slices.ContainsFunc(history[index+1:], isMatch):
			reportModelViolation("duplicate_read", "%s has %s twice", getModelName(m), message.label)
		case index < lastIndexes[key] && !message.mayPrecedeLead:
			reportModelViolation("wrong_order", "%s has %s before its author's earlier %.4s", getModelName(m),
				message.label, history[lastIndexes[key]].Text)
		case message.state == MessageDelivered && !o.mayHaveCopy(m, message) && !bytes.Equal(history[index].Tag, message.tag):
			reportModelViolation("second_tag", "%s has %s with another tag than its author", getModelName(m), message.label)
		default:
			lastIndexes[key] = max(lastIndexes[key], index)
		}
	}
}

// mayHaveCopy reports whether m may show a copy of message, which follows a loss or is for a new member.
func (o *modelOracle) mayHaveCopy(m *member, message *modelMessage) bool {
	return o.hasLostData(m, message.author) ||
		message.conversationID == o.groupID && o.hasChanged[m] && !message.deliveries[m].wasSettledMember
}

// checkGroup requires that those who see themselves in the group agree on who is in it, and have an admin.
func (o *modelOracle) checkGroup() {
	for _, viewer := range o.network.members {
		roster := listModelRoster(viewer, o.groupID)
		if len(roster) == 0 {
			continue
		}
		if !slices.ContainsFunc(roster, func(entry string) bool { return strings.HasSuffix(entry, "(admin)") }) {
			reportModelViolation("no_admin", "%s sees no admin", getModelName(viewer))
		}
		for _, m := range o.network.members {
			isListed, ownRoster := o.isInRoster(viewer, m), listModelRoster(m, o.groupID)
			switch {
			case isListed && len(ownRoster) == 0:
				reportModelViolation("false_member", "%s lists %s, whose state is %s", getModelName(viewer), getModelName(m),
					findModelConversation(m, o.groupID).State)
			case len(ownRoster) > 0 && !slices.Equal(roster, ownRoster):
				reportModelViolation("split_group", "%s sees %.12q, and %s sees %.12q", getModelName(viewer), roster, getModelName(m), ownRoster)
			case isListed && o.removals[modelPair{viewer, m}]:
				reportModelViolation("false_removal", "%s removed %s, who is still a member, and was not told", getModelName(viewer), getModelName(m))
			}
		}
	}
	clear(o.removals)
}

// hasFalseTimer reports whether m is promised disappearing messages, and contact does not apply that timer.
func (o *modelOracle) hasFalseTimer(m, contact *member) bool {
	id := o.chatIDs[modelPair{m, contact}]
	own, peer := findModelConversation(m, id), findModelConversation(contact, id)
	isPromised := own.CanSend && own.OwnTimerSeconds != 0 && own.OwnTimerSeconds == own.PeerTimerSeconds
	return isPromised && peer.State == ConversationActive && !peer.IsBlocked &&
		(peer.OwnTimerSeconds != own.OwnTimerSeconds || peer.PeerTimerSeconds != own.OwnTimerSeconds)
}

// checkTimers requires that a member who is promised disappearing messages has a contact who applies that timer.
func (o *modelOracle) checkTimers() {
	for pair, id := range o.chatIDs {
		if peer := findModelConversation(pair.second, id); o.hasFalseTimer(pair.first, pair.second) {
			reportModelViolation("false_timer", "%s sees an agreed timer, but %s has %d and %d s", getModelName(pair.first),
				getModelName(pair.second), peer.OwnTimerSeconds, peer.PeerTimerSeconds)
		}
	}
}
