package check

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

type eventList = []history.Event

// buildMessage returns a message from member 1 to member 2 that is sent at second, and delivered within it.
func buildMessage(number uint64, group int, second time.Duration) eventList {
	round, at := uint64(second)*2, second*time.Second
	return eventList{
		{Time: at, Type: history.TypeSend, Member: 1, Message: number, Group: group, Recipients: []int{2}},
		{Time: at, Type: history.TypeState, Member: 1, Message: number, State: "queued"},
		{Time: at, Type: history.TypeAttempt, Member: 1, Message: number, Round: round, FragmentCount: 1},
		{Time: at, Type: history.TypeReceipt, Member: 1, Round: round},
		{Time: at, Type: history.TypeOutcome, Member: 1, Round: round, State: "replied"},
		{Time: at, Type: history.TypeStored, Member: 1, Message: number, Round: round, FragmentCount: 1},
		{Time: at, Type: history.TypeState, Member: 1, Message: number, State: "delivered", Round: round, Tag: "tag"},
	}
}

func buildRead(number uint64, sendSecond, second time.Duration) eventList {
	return eventList{{Time: second * time.Second, Type: history.TypeRead, Member: 2, Message: number, Round: uint64(sendSecond) * 2, Tag: "tag"}}
}

// buildAction returns an action whose stages are at 10, 20, 30 and 40 s.
func buildAction(kind workload.ActionKind, member, peer, group int) (events eventList) {
	for index, stage := range []string{history.StageStarted, history.StageApplied, history.StageUndoing, history.StageFinished} {
		events = append(events, history.Event{Time: time.Duration(index+1) * 10 * time.Second, Type: history.TypeAction, Member: member, Kind: string(kind), State: stage, Peer: peer, Group: group})
	}
	return events
}

func buildListing(numbers ...uint64) eventList {
	return eventList{{Time: time.Hour, Type: history.TypeHistory, Member: 2, Messages: numbers}}
}

func buildNotice(peer int, second time.Duration) eventList {
	return eventList{{Time: second * time.Second, Type: history.TypeNotice, Member: 2, Peer: peer, Kind: "undecryptable"}}
}

func buildCaughtUp(callSecond, second time.Duration) eventList {
	return eventList{{Time: second * time.Second, Type: history.TypeCaughtUp, Member: 2, Latency: (second - callSecond) * time.Second}}
}

func TestPlantedBugsInMembersViewsAreCaught(t *testing.T) {
	block, deletion := buildAction(workload.ActionBlock, 2, 1, 0), buildAction(workload.ActionDeleteChat, 2, 1, 0)
	removal, restore := buildAction(workload.ActionRemove, 2, 3, 7), buildAction(workload.ActionRestoreBackup, 2, 1, 0)
	rollback := eventList{{Time: 20 * time.Second, Type: history.TypeFault, Round: 40}, {Time: 30 * time.Second, Type: history.TypeRecovery, Round: 60}}
	failedPost := append(buildMessage(1, 7, 15)[:6], history.Event{Time: 16 * time.Second, Type: history.TypeState, Member: 1, Message: 1, State: "failed"})
	lateMessage := buildMessage(1, 0, 5)
	lateMessage[5].Time, lateMessage[6].Time = 11*time.Second, 11*time.Second
	retrying := eventList{{Time: 7 * time.Second, Type: history.TypeState, Member: 1, Message: 1, State: "retrying"}}
	shown := slices.Concat(buildRead(1, 5, 12), buildListing(1))
	earlySend := buildMessage(1, 0, 4)[:2]
	earlyRetry := eventList{{Time: 5*time.Second - 2, Type: history.TypeState, Member: 1, Message: 1, State: "retrying"}, {Time: 5*time.Second - 1, Type: history.TypeState, Member: 1, Message: 1, State: "queued"}}
	authorDeletion := buildAction(workload.ActionDeleteChat, 1, 2, 0)
	authorNotice := eventList{{Time: 45 * time.Second, Type: history.TypeNotice, Member: 1, Peer: 2, Kind: "undecryptable"}}
	redelivery := eventList{{Time: 37 * time.Second, Type: history.TypeState, Member: 1, Message: 1, State: "delivered", Round: 140, Tag: "third"}}
	otherTagRead := buildRead(1, 25, 26)
	otherTagRead[0].Tag = "other"
	erasedFailure := append(buildMessage(1, 7, 25)[:6], history.Event{Time: 26 * time.Second, Type: history.TypeState, Member: 1, Message: 1, State: "failed"})
	requeuing := eventList{{Time: 35 * time.Second, Type: history.TypeState, Member: 1, Message: 1, State: "queued"}}
	online, stalled := eventList{{Type: history.TypeStatus, Member: 1, State: "online"}}, eventList{{Type: history.TypeStatus, Member: 1, State: "online", IsStalled: true}}
	afterOutage := slices.Concat(buildMessage(1, 0, 25), buildRead(1, 25, 26), buildListing(1))
	verified := eventList{{Type: history.TypeReport, Report: 1, Message: 1, Kind: history.ReportSampled}, {Type: history.TypeVerdict, Report: 1, State: "verified"}}
	openCase := eventList{{Type: history.TypeCase, Message: 1, Size: 20, Hash: history.HashText(new(workload.Workload).BuildText(1, 20))}}
	casesListed := eventList{{Time: time.Hour, Type: history.TypeCasesListed}}

	for name, test := range map[string]struct {
		expected string
		parts    []eventList
	}{
		"a block hides a message":           {"", []eventList{block, buildMessage(1, 0, 25)}},
		"a block hides an earlier message":  {"unread_message", []eventList{block, buildMessage(1, 0, 5)}},
		"a block hides a later message":     {"unread_message", []eventList{block, buildMessage(1, 0, 45)}},
		"a block hides another member":      {"unread_message", []eventList{buildAction(workload.ActionBlock, 2, 3, 0), buildMessage(1, 0, 25)}},
		"a block erases a shown message":    {"vanished_message", []eventList{block, buildMessage(1, 0, 15), buildRead(1, 15, 16)}},
		"unblocking shows a hidden message": {"forbidden_read", []eventList{block, buildMessage(1, 0, 25), buildRead(1, 25, 41), buildListing(1)}},

		"a deletion erases the history":    {"", []eventList{deletion, buildMessage(1, 0, 5), buildRead(1, 5, 6)}},
		"a deleted chat swallows messages": {"unread_message", []eventList{deletion, buildMessage(1, 0, 25)}},
		"a deletion raises a warning":      {"false_warning", []eventList{deletion, buildNotice(1, 41)}},

		"a removed member misses a post":      {"", []eventList{removal, buildMessage(1, 7, 25)}},
		"a removed member reads a post":       {"forbidden_read", []eventList{removal, buildMessage(1, 7, 25), buildRead(1, 25, 26)}},
		"a removal affects another group":     {"unread_message", []eventList{removal, buildMessage(1, 8, 25)}},
		"a removed author's post fails":       {"", []eventList{buildAction(workload.ActionRemove, 1, 3, 7), failedPost}},
		"a removed author's post is not read": {"unread_message", []eventList{buildAction(workload.ActionRemove, 1, 3, 7), buildMessage(1, 7, 15)}},

		"a restore recovers a message":       {"", []eventList{restore, buildMessage(1, 0, 25), buildRead(1, 25, 26), buildRead(1, 25, 45), buildListing(1)}},
		"a restore repeats an older message": {"duplicate_read", []eventList{restore, buildMessage(1, 0, 5), buildRead(1, 5, 6), buildRead(1, 5, 45), buildListing(1)}},
		"a restore loses a message silently": {"vanished_message", []eventList{restore, buildMessage(1, 0, 25), buildRead(1, 25, 26)}},
		"a restore announces its loss":       {"", []eventList{restore, authorDeletion, buildMessage(1, 0, 25), buildRead(1, 25, 26), buildNotice(1, 45)}},
		"the author could send it again":     {"vanished_message", []eventList{restore, buildMessage(1, 0, 25), buildRead(1, 25, 26), buildNotice(1, 45)}},
		"the backup had the lost message":    {"vanished_message", []eventList{restore, authorDeletion, buildMessage(1, 0, 5), buildRead(1, 5, 6), buildNotice(1, 45)}},
		"only the author is told":            {"vanished_message", []eventList{restore, authorDeletion, buildMessage(1, 0, 25), buildRead(1, 25, 26), authorNotice}},
		"the notice names another chat":      {"vanished_message", []eventList{restore, authorDeletion, buildMessage(1, 0, 25), buildRead(1, 25, 26), buildNotice(3, 45)}},
		"a restore loses a later message":    {"unread_message", []eventList{restore, buildMessage(1, 0, 45), buildNotice(1, 46)}},

		"a rollback loses a message silently": {"unread_message", []eventList{rollback, buildMessage(1, 0, 25)}},
		"a rollback is only announced":        {"unread_message", []eventList{rollback, buildMessage(1, 0, 25), buildNotice(0, 35)}},
		"a lost message is written again":     {"", []eventList{rollback, buildMessage(1, 0, 25), buildNotice(0, 35), buildRead(1, 65, 36), buildListing(1)}},
		"the author has deleted the chat":     {"", []eventList{rollback, buildMessage(1, 0, 19), authorDeletion, buildNotice(0, 35)}},
		"a rollback loses an older message":   {"unread_message", []eventList{rollback, buildMessage(1, 0, 15), authorDeletion, buildNotice(0, 35)}},
		"one rollback has a third copy":       {"second_copy", []eventList{rollback, buildMessage(1, 0, 25), buildRead(1, 65, 36), redelivery, buildListing(1)}},
		"an erased round has two tags":        {"second_tag", []eventList{rollback, buildMessage(1, 0, 25), otherTagRead, buildListing(1)}},
		"a failed message changes its state":  {"state_changed", []eventList{rollback, buildAction(workload.ActionRemove, 1, 3, 7), erasedFailure, requeuing}},
		"a rollback loses a later message":    {"unread_message", []eventList{rollback, buildMessage(1, 0, 45), buildNotice(0, 46)}},

		"a late message is listed in order": {"", []eventList{buildMessage(1, 0, 5), buildMessage(2, 0, 6), buildRead(2, 6, 7), buildRead(1, 5, 8), buildListing(1, 2)}},
		"an author's order changes":         {"wrong_order", []eventList{buildMessage(1, 0, 5), buildMessage(2, 0, 6), buildRead(2, 6, 7), buildRead(1, 5, 8), buildListing(2, 1)}},

		"a late message is retrying":    {"", []eventList{lateMessage, retrying, shown}},
		"a late message stays saved":    {"missed_deadline", []eventList{lateMessage, shown}},
		"it retried before its receipt": {"missed_deadline", []eventList{earlySend, earlyRetry, lateMessage[2:], shown}},
		"an outage is shown":            {"", []eventList{stalled, afterOutage}},
		"an outage is not shown":        {"false_online", []eventList{online, afterOutage}},

		"the catch-up precedes a delivery": {"", []eventList{buildMessage(1, 0, 5), buildCaughtUp(4, 8), shown}},
		"the catch-up follows the read":    {"", []eventList{buildMessage(1, 0, 5), buildCaughtUp(6, 13), shown}},
		"the catch-up ends early":          {"false_caught_up", []eventList{buildMessage(1, 0, 5), buildCaughtUp(6, 8), shown}},

		"a verified report has a case":  {"", []eventList{verified, openCase, casesListed}},
		"a verified report has no case": {"missing_case", []eventList{verified, casesListed}},
		"a message has two cases":       {"wrong_case", []eventList{verified, openCase, openCase, casesListed}},
		"a case has no report":          {"wrong_case", []eventList{openCase, casesListed}},
		"a case has another text":       {"wrong_case", []eventList{verified, {{Type: history.TypeCase, Message: 1, Size: 20}}, casesListed}},
	} {
		t.Run(name, func(t *testing.T) {
			events := slices.Concat(test.parts...)
			slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.Time, b.Time) })
			var expected []string
			if test.expected != "" {
				expected = []string{test.expected}
			}
			requireWorkloadViolations(t, "keep_histories = true\n"+testWorkload, expected, append(events, history.Event{Type: history.TypeEnd}))
		})
	}
}
