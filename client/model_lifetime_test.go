package client

import (
	"fmt"
	"maps"
	"strings"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// The other mixes end before a record expires or a timer ends, and their oracle relies on that. The mixes of this file have
// absences across the retention period, very short runs, short timers, and reading during a catch-up. See lifetimeOracle.

const (
	modelTimer = time.Minute
	modelDay   = 24 * time.Hour
)

var modelLifetimeMixes = map[string]map[string]int{
	"expiry": {
		"send": 8, "post": 12, "toggleOffline": 6, "shortRun": 12, "skipDays": 6, "longAbsence": 5, "run": 6, "settle": 4,
		"settleAll": 1, "crash": 1, "list": 2, "markListed": 2,
	},
	"reading": {
		"send": 4, "post": 4, "catchUp": 6, "list": 12, "markListed": 14, "run": 12, "settleAll": 6, "shortRun": 1, "crash": 1,
		"skipTimer": 6, "skipMonth": 2, "copyProfile": 5, "restoreBackup": 5,
	},
}

func init() { maps.Copy(modelMixes, modelLifetimeMixes) }

// lifetimeWorld drives a modelWorld with a lifetimeOracle in place of its own. Every chat has modelTimer.
type lifetimeWorld struct {
	*modelWorld
	lifetimeOracle
	// listings holds what each member has last listed, and has yet to mark as read.
	listings map[*member][]Message
}

func (w *modelWorld) runLifetimeSchedule(schedule []modelAction) {
	l := &lifetimeWorld{w, newLifetimeOracle(w.simulation), map[*member][]Message{}}
	for _, m := range w.members {
		for _, other := range w.members {
			if other != m {
				testutil.PanicOnError(m.SetTimer(w.oracle.chatIDs[modelPair{m, other}], modelTimer))
			}
		}
	}
	testutil.PanicOnError(w.members[0].SetGroupTimer(w.oracle.groupID, modelTimer))
	l.applyAction(modelAction{kind: "settleAll"})
	for _, action := range append(schedule[:len(schedule):len(schedule)], modelAction{kind: "skipTimer"}, modelAction{kind: "settleAll"}) {
		l.applyAction(action)
	}
}

func (l *lifetimeWorld) applyAction(action modelAction) {
	actor, target, parameter := l.members[action.actor], l.members[action.target], action.parameter
	chatID, groupID, name := l.oracle.chatIDs[modelPair{actor, target}], l.oracle.groupID, getModelName(actor)
	eitherID := []string{chatID, groupID}[parameter%2]
	switch action.kind {
	case "send":
		l.sendText(actor, chatID, parameter)
	case "post":
		l.sendText(actor, groupID, parameter)
	case "toggleOffline":
		l.setOffline(actor, !actor.isOffline)
	case "crash":
		l.recordCall(nil, "%v crashes", name)
		l.restartProcess(actor)
	case "shortRun":
		l.runBriefly(actor, parameter%3)
	case "run":
		l.recordCall(nil, "run %d rounds", 1+parameter%6)
		l.runObservedRounds(1 + parameter%6)
	case "settle":
		l.settleOnlineMembers()
	case "settleAll":
		l.settleEveryMember()
	case "skipTimer":
		l.skipWithExpiry(2 * modelTimer)
	case "skipDays":
		l.skipDays([]int{1, 8, 14}[parameter%3])
	case "skipMonth": // Everyone stays current, and every copy of a profile becomes older than the log.
		l.settleEveryMember()
		l.skipDays(33)
	case "longAbsence":
		l.runLongAbsence(actor, target, eitherID, parameter/2)
	case "catchUp":
		l.startCatchUp(target, actor, eitherID, parameter/2)
	case "list":
		l.listTexts(actor, eitherID)
	case "markListed":
		l.markListedTexts(actor, parameter)
	case "copyProfile":
		l.copyProfile(actor, true)
		l.recordCopy(actor)
	case "restoreBackup":
		l.recordCall(nil, "%v restores its backup", name)
		l.restoreProfile(actor, true)
		l.confirmRestore(actor)
		l.recordRestore(actor)
		delete(l.listings, actor)
	default:
		panic("unknown action " + action.kind)
	}
	l.checkMembers()
}

// sendText sends a unique text of 1 or 8 fragments.
func (l *lifetimeWorld) sendText(author *member, conversationID string, parameter int) {
	label := fmt.Sprint("m", len(l.texts))
	sent, err := author.Send(conversationID, label+strings.Repeat(" ", 3300*(parameter%5/4)))
	if l.recordCall(err, "%v sends %s to %s", getModelName(author), label, l.oracle.describeConversation(author, conversationID)) {
		l.recordSend(author, sent)
	}
}

// removeMember lets the first admin remove the last member.
func (l *lifetimeWorld) removeMember() {
	admin, removed := l.members[0], l.members[modelMemberCount-1]
	if l.recordCall(admin.RemoveGroupMember(l.oracle.groupID, removed.GetProfile().Member), "A removes %v", getModelName(removed)) {
		l.removal = &lifetimeRemoval{admin: admin, removed: removed, groupID: l.oracle.groupID}
	}
}

func (l *lifetimeWorld) setOffline(m *member, isOffline bool) {
	l.recordCall(nil, "%v is offline: %t", getModelName(m), isOffline)
	m.isOffline, m.env.Connection.Status.SyncRound = isOffline, l.round
}

// restartProcess ends the member's listing too, as the program that held it has ended.
func (l *lifetimeWorld) restartProcess(m *member) {
	l.restartMember(m)
	delete(l.listings, m)
}

// runBriefly is a run that receives the digests, and ends after roundCount rounds with one slot.
func (l *lifetimeWorld) runBriefly(m *member, roundCount int) {
	l.recordCall(nil, "%v runs for its digests and %d rounds", getModelName(m), roundCount)
	m.isOffline = true
	l.runObservedRounds(1)
	l.restartProcess(m)
	l.deliverIndexes(m)
	m.isOffline, m.slotCount = false, 1
	l.runObservedRounds(roundCount)
	l.restartProcess(m)
	m.isOffline, m.slotCount = true, 2
}

// runLongAbsence keeps reader away for about the retention period, apart from one short run.
func (l *lifetimeWorld) runLongAbsence(reader, author *member, conversationID string, parameter int) {
	l.setOffline(reader, true)
	l.setOffline(author, false)
	for index := range 1 + parameter%4 {
		l.sendText(author, conversationID, index)
	}
	if parameter%2 == 0 && reader != l.members[0] {
		l.setOffline(l.members[0], false)
		l.removeMember()
	}
	l.settleOnlineMembers()
	firstDayCount := []int{20, 29, 1}[parameter/12]
	l.skipDays(firstDayCount)
	l.runBriefly(reader, parameter%3/2)
	l.skipDays([]int{31, 33, 40, 33, 29}[parameter%5] - firstDayCount)
	l.sendText(reader, l.oracle.groupID, 0)
	l.setOffline(reader, false)
	l.settleOnlineMembers()
}

// startCatchUp gives reader a backlog, and lists its newest texts.
func (l *lifetimeWorld) startCatchUp(author, reader *member, conversationID string, parameter int) {
	l.setOffline(reader, true)
	l.setOffline(author, false)
	for index := range 16 + parameter/2 {
		l.sendText(author, conversationID, index%16/15*4)
	}
	l.settleOnlineMembers()
	l.skipWithExpiry(20 * time.Second)
	l.setOffline(reader, false)
	reader.slotCount = 1
	l.runObservedRounds(3 + parameter%4)
	reader.slotCount = 2
	l.listTexts(reader, conversationID)
	if parameter%3 != 0 { // A slow program marks its listing after further texts have arrived.
		l.runObservedRounds(parameter % 3 / 2 * 8)
		l.markListedTexts(reader, parameter/3)
	}
}

func (l *lifetimeWorld) listTexts(m *member, conversationID string) {
	l.listings[m], _ = m.ListMessages(conversationID, Page{}) // A removed member may lack the group.
	l.recordCall(nil, "%v lists %d texts of %s", getModelName(m), len(l.listings[m]), l.oracle.describeConversation(m, conversationID))
}

// markListedTexts marks the whole listing as a program does, or its newer half as a page does.
func (l *lifetimeWorld) markListedTexts(m *member, parameter int) {
	shown := l.listings[m]
	if delete(l.listings, m); len(shown) == 0 {
		return
	}
	var err error
	if id := shown[0].ConversationID; parameter%2 == 0 {
		err = m.MarkRead(id, shown[len(shown)-1].ID)
	} else {
		shown = shown[len(shown)/2:]
		err = m.MarkShownRead(id, shown)
	}
	if l.recordCall(err, "%v marks %.4q to %.4q as read (variant %d)", getModelName(m), shown[0].Text, shown[len(shown)-1].Text, parameter%2) {
		l.recordReading(m, shown)
	}
}

func (l *lifetimeWorld) runObservedRounds(roundCount int) {
	for range roundCount {
		l.runRound()
		l.observeEvents()
	}
}

// skipDays keeps the online members current.
func (l *lifetimeWorld) skipDays(dayCount int) {
	for ; dayCount > 0; dayCount -= 11 {
		l.skipWithExpiry(time.Duration(min(dayCount, 11)) * modelDay)
		l.settleOnlineMembers()
	}
}

func (l *lifetimeWorld) skipWithExpiry(duration time.Duration) {
	l.recordCall(nil, "skip %v", duration)
	l.skipTime(duration)
	l.deleteExpiredMailboxes()
}

// settleOnlineMembers runs until the online members are idle. A post can wait for an offline admin, so it may end earlier.
func (l *lifetimeWorld) settleOnlineMembers() {
	const requiredIdleRounds, maxRoundCount = 4, 200
	l.recordCall(nil, "settle")
	idleCount := 0
	for roundCount := 0; idleCount < requiredIdleRounds && roundCount < maxRoundCount; roundCount++ {
		if l.runObservedRounds(1); l.isIdle() {
			idleCount++
		} else {
			idleCount = 0
		}
	}
	if idleCount == requiredIdleRounds {
		l.recordSettlement()
	}
	l.checkDeliveries(func(m *member) bool { return !m.isOffline && len(l.hasRestored) == 0 })
}

func (l *lifetimeWorld) settleEveryMember() {
	for _, m := range l.members {
		if m.isOffline {
			l.setOffline(m, false)
		}
	}
	l.settleOnlineMembers()
	l.skipWithExpiry(2 * time.Hour) // Each request to resend, and each version check, is due again.
	l.settleOnlineMembers()
	l.checkDeliveries(func(*member) bool { return true })
}
