package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

// modelWorld starts with all members in one group, whose admins are the first two.
type modelWorld struct {
	*simulation
	oracle     *modelOracle
	transcript []string
	// profileCopies and serverCopyRound are what a restore and a rollback return to.
	profileCopies     map[*member]modelProfileCopy
	serverCopyRound   uint64
	isLossy, isOutage bool
	absenceCount      int
	// linkCodes holds each member's newest contact link, which may be used or revoked.
	linkCodes       map[*member]string
	hasSteppedClock map[*member]bool
}

type modelProfileCopy struct {
	items       []backupItem
	runNumber   int
	ownMessages []*modelMessage
}

func newModelWorld(areContacts bool) *modelWorld {
	w := &modelWorld{simulation: newSimulation(modelTester{}), profileCopies: map[*member]modelProfileCopy{}, linkCodes: map[*member]string{}}
	w.oracle, w.hasSteppedClock = newModelOracle(w.simulation), map[*member]bool{}
	for index := range modelMemberCount {
		added := w.addMember(string(rune('A' + index)))
		for _, other := range w.members[:index] {
			if areContacts {
				w.oracle.recordChat(other, added, w.connectContacts(other, added))
			}
		}
	}
	w.oracle.groupID = w.createGroup(w.members[0], w.members[1:]...)
	testutil.PanicOnError(w.members[0].SetGroupAdmin(w.oracle.groupID, w.members[1].GetProfile().Member, true))
	w.runUntilIdle()
	for _, m := range w.members {
		w.copyProfile(m, false)
	}
	w.runUntilIdle()
	w.serverCopyRound, w.transcript = w.round, nil
	random := rand.New(rand.NewPCG(0, 0))
	w.chooseFault = func(*member) fault {
		switch {
		case w.isOutage:
			return faultAborted
		case w.isLossy:
			return []fault{faultNone, faultNone, faultRefused, faultAborted, faultRepliesLost, faultRepliesDelayed}[random.IntN(6)]
		}
		return faultNone
	}
	return w
}

// recordCall adds a line to the transcript, and reports whether err is nil. A client may refuse any call.
func (w *modelWorld) recordCall(err error, format string, arguments ...any) bool {
	if err != nil && !errors.Is(err, ErrNotAllowed) && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrExists) {
		reportModelViolation("error", "%s: %v", fmt.Sprintf(format, arguments...), err)
	}
	if err == nil {
		w.transcript = append(w.transcript, fmt.Sprintf("round %d: ", w.round)+fmt.Sprintf(format, arguments...))
	}
	return err == nil
}

// modelNetworkActions have no actor, and so wake no device.
var modelNetworkActions = []string{
	"run", "settle", "settleAll", "skip", "absence", "outage", "toggleLoss", "copyServers", "rollBackServers", "acceptLoss",
	"loseChunks", "rollBackBriefly", "abortBriefly",
}

func (w *modelWorld) applyAction(action modelAction) {
	actor, target, o := w.members[action.actor], w.members[action.target], w.oracle
	chatID, fingerprint := o.chatIDs[modelPair{actor, target}], target.GetProfile().Member
	if !slices.Contains(modelNetworkActions, action.kind) && action.kind != "suspend" && action.kind != "stepClock" {
		w.resumeDevice(actor)
	}
	switch action.kind {
	case "suspend":
		w.suspendDevice(actor, action.parameter)
	case "stepClock":
		w.stepClock(actor, action.parameter)
	case "run":
		roundCount := []int{1, 1, 2, 3, 6}[action.parameter%5]
		w.recordCall(nil, "run %d rounds", roundCount)
		w.advanceRounds(roundCount)
	case "settle":
		w.settleMembers()
	case "settleAll":
		w.settleAllMembers()
	case "skip":
		duration := []time.Duration{90 * time.Second, 11 * time.Minute, 25 * time.Hour}[action.parameter%3]
		w.recordCall(nil, "skip %v", duration)
		w.skipTime(duration)
		o.hasSkippedDay = o.hasSkippedDay || duration > 24*time.Hour
	case "absence": // Two of them stay below the retention period.
		if w.absenceCount++; w.absenceCount <= 2 {
			w.recordCall(nil, "skip 9 days")
			w.skipTime(9 * 24 * time.Hour)
			o.hasSkippedDay = true
		}
	case "oneShot":
		w.runOneShot(actor)
	case "toggleOffline":
		actor.isOffline, actor.env.Connection.Status.SyncRound = !actor.isOffline, w.round
		w.recordCall(nil, "%v is offline: %t", getModelName(actor), actor.isOffline)
	case "crash":
		w.recordCall(nil, "%v crashes", getModelName(actor))
		w.restartMember(actor)
		o.runNumbers[actor]++
	case "move":
		w.moveProfile(actor)
	case "outage":
		roundCount := []int{5, 60}[action.parameter%2]
		w.recordCall(nil, "%d rounds abort", roundCount)
		w.isOutage = true
		w.advanceRounds(roundCount)
		w.isOutage = false
	case "toggleLoss":
		w.isLossy = !w.isLossy
		w.recordCall(nil, "the network loses submissions and replies: %t", w.isLossy)

	case "send":
		w.sendMessage(actor, chatID, action.parameter)
	case "post":
		w.sendMessage(actor, o.groupID, action.parameter)
	case "sendFile":
		w.sendFile(actor, []string{chatID, o.groupID}[action.parameter%2], action.parameter/2)
	case "loseChunks":
		w.loseChunks()
	case "leaveBehind":
		w.leaveBehind(actor, target, action.parameter)
	case "backlog": // It exceeds messages.MaxReorderDistance, and the backlog that a change waits for.
		if len(o.messages) < messages.MaxReorderDistance {
			for range messages.MaxReorderDistance + 1 {
				w.sendMessage(actor, []string{chatID, o.groupID}[action.parameter%2], 0)
			}
		}

	case "rename":
		name := fmt.Sprint(getModelName(actor), len(w.transcript))
		w.recordCall(actor.SetDisplayName(name), "%v is renamed to %s", getModelName(actor), name)

	case "toggleBlock":
		isBlocked := !isModelBlocking(actor, target)
		w.recordCall(actor.SetBlocked(fingerprint, isBlocked), "%v blocks %v: %t", getModelName(actor), getModelName(target), isBlocked)
		o.recordBlock(actor, target, isBlocked)
	case "deleteChat":
		isUnknown := findModelConversation(actor, chatID).State == ConversationPending && findModelConversation(target, chatID).ID == ""
		if w.recordCall(actor.DeleteConversation(chatID), "%v deletes the chat with %v", getModelName(actor), getModelName(target)) {
			if o.recordChatDeletion(actor, chatID); isUnknown {
				o.recordWithdrawal(actor, target)
			}
		}
	case "addContact":
		w.addContact(actor, target, action.parameter%2 == 0, action.parameter%3 != 0)
	case "answerRequests":
		w.answerRequests(actor, action.parameter%4 != 0)
	case "revokeLinks":
		for _, link := range testutil.RequireValue(actor.ListLinks()) {
			w.recordCall(actor.RevokeLink(link.ID), "%v revokes a link", getModelName(actor))
		}
	case "setTimer": // A run lasts less than either timer.
		timer := []time.Duration{0, MaxTimer, MaxTimer, MaxTimer / 2}[action.parameter%4]
		w.recordCall(actor.SetTimer(chatID, timer), "%v sets the timer with %v to %v", getModelName(actor), getModelName(target), timer)

	case "remove":
		if w.recordCall(actor.RemoveGroupMember(o.groupID, fingerprint), "%v removes %v", getModelName(actor), getModelName(target)) {
			o.recordRemoval(actor, target)
		}
	case "leave":
		if w.recordCall(actor.LeaveGroup(o.groupID), "%v leaves", getModelName(actor)) {
			o.recordMembershipChange(actor)
			o.hasEnded[actor] = true
		}
	case "join":
		w.requestMembership(actor, target, action.parameter%2 == 0, 1+action.parameter%3/2)
	case "joinThroughAll": // Each admin has a link, and may approve.
		for _, admin := range w.members {
			if admin != actor {
				w.requestMembership(actor, admin, action.parameter%2 == 0, 1)
			}
		}
	case "answerAll":
		for _, m := range w.members {
			w.answerRequests(m, true)
		}
	case "toggleAdmin":
		o.modifications.hasRoleChange = true
		isAdmin := !findModelConversation(target, o.groupID).IsAdmin
		w.recordCall(actor.SetGroupAdmin(o.groupID, fingerprint, isAdmin), "%v makes %v an admin: %t", getModelName(actor),
			getModelName(target), isAdmin)
	case "toggleAnnouncement":
		isOn := !findModelConversation(actor, o.groupID).IsAnnouncementOnly
		if w.recordCall(actor.SetAnnouncementOnly(o.groupID, isOn), "%v sets announcements only: %t", getModelName(actor), isOn) {
			o.hasRestricted = true
		}

	case "poll", "edit", "deleteForEveryone", "react", "vote", "setGroupTimer", "toggleMute", "markRead":
		w.applyModificationAction(action, actor, chatID)
	case "rejoin":
		w.rejoinGroup(actor, target, action.parameter)
	case "describe":
		w.describeGroup(actor, action.parameter)
	case "joinShared":
		w.joinThroughSharedLink(actor, target, action.parameter)
	case "togglePin":
		w.togglePin(actor, action.parameter)

	case "flood": // The backlog lets a change overtake the posts.
		if findModelConversation(actor, o.groupID).State == ConversationActive {
			w.recordCall(nil, "%v floods the group", getModelName(actor))
			w.startGarbageFlood(2*readpolicy.MaxBacklogCount, w.buildPostGarbage(actor.findPostReader(o.groupID)))
			w.advanceRounds(1)
			w.listForeignWrites = nil
		}

	case "copyProfile":
		w.copyProfile(actor, action.parameter%2 == 0)
	case "restoreBackup", "restoreFiles":
		w.recordCall(nil, "%v: %s", getModelName(actor), action.kind)
		w.restoreProfile(actor, action.kind == "restoreBackup")
		o.recordRestore(actor, map[bool]int{false: w.profileCopies[actor].runNumber + 1}[action.kind == "restoreBackup"],
			w.profileCopies[actor].ownMessages)
	case "confirmRestore":
		w.confirmRestore(actor)
	case "copyServers":
		w.recordCall(nil, "the servers are copied")
		w.serverCopyRound = w.round
	case "rollBackServers", "rollBackBriefly":
		outage := map[bool]time.Duration{false: time.Minute, true: 4 * time.Second}[action.kind == "rollBackBriefly"]
		w.recordCall(nil, "the servers return to round %d within %v", w.serverCopyRound, outage)
		w.rollBackServers(w.serverCopyRound)
		o.recordRollback(w.serverCopyRound)
		w.skipTime(outage)
	case "abortBriefly":
		w.recordCall(nil, "no round commits for 2s")
		w.skipTime(2 * time.Second)
		w.advanceRounds(1)
	case "acceptLoss":
		shardMask := []byte{0x80, 1}[action.parameter%2]
		w.recordCall(nil, "the shards of mask %d lose the records after round %d", shardMask, w.serverCopyRound)
		w.acceptLoss(w.serverCopyRound, shardMask)
		o.recordRollback(w.serverCopyRound)
	default:
		panic("unknown action " + action.kind)
	}
	o.observeMembers()
}

func (w *modelWorld) confirmRestore(m *member) {
	w.recordCall(m.ConfirmRestore(), "%v confirms a restore", getModelName(m))
}

func (w *modelWorld) advanceRounds(roundCount int) {
	for _, m := range w.members {
		if m.trace.Stored = w.oracle.recordAcknowledgement; !m.isOffline {
			w.oracle.persistBlocks(m)
		}
	}
	for range roundCount {
		w.oracle.runRecordedRound()
		w.oracle.observeMembers()
		w.oracle.checkDeadlines()
	}
}

// runOneShot runs m as a command does: in a new process, until its outbox is empty, and then no longer.
func (w *modelWorld) runOneShot(m *member) {
	const maxRoundCount = 30
	w.recordCall(nil, "%v runs one command", getModelName(m))
	w.restartMember(m)
	w.oracle.runNumbers[m]++
	m.isOffline, m.env.Connection.Status.SyncRound = false, w.round
	for roundCount := 0; roundCount == 0 || roundCount < maxRoundCount && m.GetStatus().OutboxSize > 0; roundCount++ {
		w.advanceRounds(1)
	}
	m.isOffline = true
}

// settleMembers runs a healthy network until the online members are idle, and then checks them.
func (w *modelWorld) settleMembers() {
	w.recordCall(nil, "settle")
	wasLossy := w.isLossy
	w.isLossy = false
	w.advanceUntilIdle()
	w.isLossy = wasLossy
	w.expandCollapsedTexts()
	w.oracle.checkSettledMembers()
}

func (w *modelWorld) advanceUntilIdle() {
	const requiredIdleRounds, maxRoundCount = 4, 1500
	for idleCount, roundCount := 0, 0; idleCount < requiredIdleRounds; roundCount++ {
		if roundCount == maxRoundCount {
			reportModelViolation("never_idle", "the members are busy after %d rounds", roundCount)
		}
		if w.advanceRounds(1); w.isIdle() {
			idleCount++
		} else {
			idleCount = 0
		}
	}
}

func (w *modelWorld) settleAllMembers() {
	w.recordCall(nil, "everyone is online")
	for _, m := range w.members {
		w.resumeDevice(m)
		m.isOffline = false
	}
	w.settleMembers()
}

// finishRun ends every block and accepts every request. Then each conversation must carry new messages.
func (w *modelWorld) finishRun() {
	w.settleAllMembers()
	w.recordCall(nil, "final check: no blocks, all requests accepted, a message in each conversation")
	for _, m := range w.members {
		w.confirmRestore(m)
		for _, blocked := range testutil.RequireValue(m.ListBlocked()) {
			testutil.PanicOnError(m.SetBlocked(blocked, false))
		}
	}
	clear(w.oracle.blocks)
	w.oracle.observeMembers()
	acceptAllRequests := func() {
		w.settleMembers()
		for _, m := range w.members {
			w.answerRequests(m, true)
		}
		w.settleMembers()
	}
	acceptAllRequests()
	transcriptLength := len(w.transcript)
	for _, m := range w.members {
		for _, conversation := range testutil.RequireValue(m.ListConversations()) {
			w.sendMessage(m, conversation.ID, 0)
		}
	}
	w.transcript = w.transcript[:transcriptLength]
	acceptAllRequests()
	w.skipTime(2 * time.Hour) // A request for a message that a block kept from being answered is due again.
	clear(w.oracle.hasBlocked)
	acceptAllRequests()
	for _, m := range w.members {
		for _, conversation := range testutil.RequireValue(m.ListConversations()) {
			w.expectReportable(m, conversation.ID)
		}
	}
}

// sendMessage sends a unique text of 1, 2 or 8 fragments.
func (w *modelWorld) sendMessage(author *member, conversationID string, parameter int) {
	label := fmt.Sprintf("m%d", len(w.oracle.messages))
	text := label + strings.Repeat(" ", []int{0, 0, 0, 500, 3300}[parameter%5])
	sent, err := author.Send(conversationID, text)
	if w.recordCall(err, "%v sends %s (%d bytes) to %s", getModelName(author), label, len(text),
		w.oracle.describeConversation(author, conversationID)) {
		w.oracle.recordSend(author, sent)
	}
}

func (w *modelWorld) addContact(requester, owner *member, isSingleUse, isNewLink bool) {
	description := "the same link"
	if isNewLink || w.linkCodes[owner] == "" {
		w.linkCodes[owner] = testutil.RequireValue(owner.CreateLink(LinkOptions{IsSingleUse: isSingleUse})).Code
		description = fmt.Sprintf("a new link (single use: %t)", isSingleUse)
	}
	conversation, err := requester.AddContact(w.linkCodes[owner], "", "")
	if w.recordCall(err, "%v adds %v with %s", getModelName(requester), getModelName(owner), description) {
		w.oracle.recordChat(requester, owner, conversation.ID)
	}
}

func (w *modelWorld) requestMembership(joiner, admin *member, isSingleUse bool, pasteCount int) {
	link, err := admin.CreateLink(LinkOptions{GroupID: w.oracle.groupID, IsSingleUse: isSingleUse})
	for ; err == nil && pasteCount > 0; pasteCount-- {
		if w.recordCall(getError(joiner.JoinGroup(link.Code, "", "")), "%v asks %v to join (single use: %t)",
			getModelName(joiner), getModelName(admin), isSingleUse) {
			w.oracle.recordMembershipChange(joiner)
		}
	}
}

func (w *modelWorld) answerRequests(m *member, isAccepted bool) {
	for _, request := range testutil.RequireValue(m.ListRequests()) {
		if isAccepted {
			if !w.recordCall(getError(m.AcceptRequest(request.ID, "")), "%v accepts %s (group: %t)", getModelName(m),
				request.Name, request.IsGroup) {
				continue
			}
			for _, requester := range w.members {
				if pair := (modelPair{m, requester}); request.IsGroup && getModelName(requester) == request.Name[:1] {
					delete(w.oracle.removals, pair) // The admin's later choice replaces its removal.
				}
			}
		} else if w.recordCall(m.DeclineRequest(request.ID), "%v declines %s (group: %t)", getModelName(m), request.Name, request.IsGroup) &&
			!request.IsGroup {
			w.oracle.recordDeletion(m, request.ConversationID)
		}
	}
}

func (w *modelWorld) copyProfile(m *member, isRunning bool) {
	w.recordCall(nil, "%v copies its profile (running: %t)", getModelName(m), isRunning)
	w.oracle.persistBlocks(m)
	if w.profileCopies[m] = (modelProfileCopy{m.takeBackup(), w.oracle.runNumbers[m], w.oracle.listOwnMessages(m)}); !isRunning {
		w.restartMember(m)
		w.oracle.runNumbers[m]++
	}
}

// restoreProfile replaces the member's store with its copy.
func (w *modelWorld) restoreProfile(m *member, isBackup bool) {
	m.backend, m.delayedOutcome = store.NewMemory(), nil
	m.Client = testutil.RequireValue(newClient(w.buildOptions(m), m.backend, func(c *Client, shared *session.Shared) error {
		if isBackup {
			return c.env.DB.Run(func() error { return c.importBackup(w.profileCopies[m].items, shared) })
		}
		for _, item := range w.profileCopies[m].items {
			m.backend.Put(item.Key, item.Value)
		}
		return loadClient(c, shared)
	}))
}
