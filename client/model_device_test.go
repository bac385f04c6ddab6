package client

import (
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// modelSuspensionSteps are the points of a round at which a device can be suspended. The first is between two rounds.
var modelSuspensionSteps = []struct {
	description    string
	fault          fault
	isIndexMissing bool
}{
	{"between rounds", faultNone, false},
	{"before its submission leaves", faultRefused, true},
	{"after its receipt, and the replies expire", faultRepliesLost, true},
	{"after its receipt, and reads the replies on waking", faultRepliesDelayed, true},
	{"after the index, and reads the replies on waking", faultRepliesDelayed, false},
	{"after the replies, and before the index", faultNone, true},
}

// suspendDevice stops m and its monotonic clock until resumeDevice. A phone may also end the suspended process.
func (w *modelWorld) suspendDevice(m *member, parameter int) {
	if m.device.sleepRound != 0 {
		return
	}
	stepIndex, isEnded := parameter%len(modelSuspensionSteps), parameter/len(modelSuspensionSteps)%3 == 0
	step := modelSuspensionSteps[stepIndex]
	w.recordCall(nil, "%v is suspended %s (the process ends: %t)", getModelName(m), step.description, isEnded)
	if stepIndex > 0 && !m.isOffline {
		chooseFault := w.chooseFault
		w.chooseFault = func(other *member) fault {
			if other == m && !w.isOutage {
				return step.fault
			}
			return chooseFault(other)
		}
		m.isIndexRefused = step.isIndexMissing
		w.advanceRounds(1)
		w.chooseFault, m.isIndexRefused = chooseFault, false
	}
	if m.isOffline, m.device.sleepRound = true, w.round; isEnded {
		w.restartMember(m)
		w.oracle.runNumbers[m]++
	}
}

// resumeDevice leaves m offline, so it can act before it knows the time.
func (w *modelWorld) resumeDevice(m *member) {
	if m.device.sleepRound != 0 {
		w.recordCall(nil, "%v wakes", getModelName(m))
		w.wakeMember(m)
	}
}

// moveProfile moves m to another device. The oracle excuses no more than it does for a crash.
func (w *modelWorld) moveProfile(m *member) {
	w.recordCall(nil, "%v moves to another device", getModelName(m))
	w.profileCopies[m] = modelProfileCopy{items: m.listMoveItems()}
	m.delayedPages = nil
	w.restoreProfile(m, true)
	testutil.PanicOnError(m.ConfirmRestore())
	w.oracle.runNumbers[m]++
}

func (w *modelWorld) stepClock(m *member, parameter int) {
	wallError := []time.Duration{0, 0, 20 * time.Second, -20 * time.Second, 5 * time.Hour, -5 * time.Hour}[parameter%6]
	if wallError != m.device.wallError {
		w.recordCall(nil, "the clock of %v has an error of %v", getModelName(m), wallError)
		w.oracle.mayBeAhead[m] = w.oracle.mayBeAhead[m] || wallError > m.device.wallError
		w.setClockError(m, wallError)
		w.hasSteppedClock[m] = true
	}
}

// expandCollapsedTexts expands the texts that restored files wrote under a wrong clock, and could not seal again because
// another copy may have sent them. The oracle then judges them as shown. Without a block of its author, or for any other cause, a
// collapsed text counts as lost.
func (w *modelWorld) expandCollapsedTexts() {
	for _, message := range w.oracle.messages {
		if !w.hasSteppedClock[message.author] || !w.oracle.hasRestored[message.author] {
			continue
		}
		for _, m := range w.members {
			events, _ := m.ListHistoryEvents(message.conversationID, Page{}) // The profile may lack the conversation.
			for _, event := range events {
				if event.Kind == HistoryCollapsed && w.oracle.modifications.hasEverBlocked[modelPair{m, message.author}] &&
					testutil.RequireValue(m.GetMessage(event.MessageID)).Text == message.text {
					w.recordCall(getError(m.ExpandMessage(event.MessageID)), "%v expands %s", getModelName(m), message.label)
					w.oracle.observeMembers()
				}
			}
		}
	}
}
