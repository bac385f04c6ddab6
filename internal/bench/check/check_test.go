package check

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

const testWorkload = "version = 1\nmembers.count = 3\n[[phase]]\nduration = '10s'\n"

// The indexes of buildHistory's events. Round 5 aborts, the reply of round 6 is lost, and the retry in
// round 7 returns the acknowledgement.
const (
	member = iota
	send
	attempt5
	receipt5
	saved
	decision5
	outcome5
	attempt6
	receipt6
	decision6
	outcome6
	attempt7
	receipt7
	decision7
	outcome7
	stored
	read
	beforeDelivered
	delivered
	filing
	verdict
	afterVerdict
	end
)

func buildHistory() []history.Event {
	return []history.Event{
		member:    {Type: history.TypeMember, Member: 1, Fingerprint: "sender"},
		send:      {Type: history.TypeSend, Member: 1, Message: 1, Recipients: []int{2}, Hash: "hash"},
		attempt5:  {Type: history.TypeAttempt, Member: 1, Message: 1, Round: 5, FragmentCount: 1},
		receipt5:  {Type: history.TypeReceipt, Member: 1, Round: 5},
		saved:     {Type: history.TypeState, Member: 1, Message: 1, State: "saved"},
		decision5: {Type: history.TypeDecision, Round: 5, PreviousRound: 3},
		outcome5:  {Type: history.TypeOutcome, Member: 1, Round: 5, State: "aborted"},
		attempt6:  {Type: history.TypeAttempt, Member: 1, Message: 1, Round: 6, FragmentCount: 1},
		receipt6:  {Type: history.TypeReceipt, Member: 1, Round: 6},
		decision6: {Type: history.TypeDecision, Round: 6, PreviousRound: 5, IsCommitted: true},
		outcome6:  {Type: history.TypeOutcome, Member: 1, Round: 6, State: "unknown"},
		attempt7:  {Type: history.TypeAttempt, Member: 1, Message: 1, Round: 7, FragmentCount: 1},
		receipt7:  {Type: history.TypeReceipt, Member: 1, Round: 7},
		decision7: {Type: history.TypeDecision, Round: 7, PreviousRound: 6, IsCommitted: true},
		outcome7:  {Type: history.TypeOutcome, Member: 1, Round: 7, State: "replied"},
		stored:    {Type: history.TypeStored, Member: 1, Message: 1, Round: 6, FragmentCount: 1},
		read:      {Type: history.TypeRead, Member: 2, Message: 1, Hash: "hash", Fingerprint: "sender", Round: 6, Tag: "tag"},
		delivered: {Type: history.TypeState, Member: 1, Message: 1, State: "delivered", Round: 6, Tag: "tag"},
		filing:    {Type: history.TypeReport, Member: 2, Report: 1, Kind: history.ReportSampled},
		verdict:   {Type: history.TypeVerdict, Member: 2, Report: 1, State: "verified"},
		end:       {Type: history.TypeEnd},
	}
}

func startFile(checker *Checker, workloadText string) {
	network := testutil.RequireValue(directory.NewNetwork(time.Unix(0, 0), slices.Repeat([]ed25519.PublicKey{make([]byte, 32)}, 7), directory.NewDefaultParameters()))
	testutil.PanicOnError(checker.StartFile(history.Header{Workload: workloadText, Genesis: network.Genesis}))
}

func requireViolations(t *testing.T, expected []string, files ...[]history.Event) {
	t.Helper()
	requireWorkloadViolations(t, testWorkload, expected, files...)
}

func requireWorkloadViolations(t *testing.T, workloadText string, expected []string, files ...[]history.Event) {
	t.Helper()
	checker := New()
	for _, events := range files {
		startFile(checker, workloadText)
		for _, event := range events {
			checker.AddEvent(event)
		}
		checker.FinishFile()
	}
	if kinds := slices.Sorted(maps.Keys(checker.FinishRun().Violations)); !slices.Equal(kinds, expected) {
		t.Errorf("violations are %v, expected %v", kinds, expected)
	}
}

func removeEvents(events []history.Event, indexes ...int) {
	for _, index := range indexes {
		events[index] = history.Event{}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	type events = []history.Event
	storeInRound := func(e events, round uint64) { e[stored].Round, e[read].Round, e[delivered].Round = round, round, round }
	for name, test := range map[string]struct {
		expected []string
		plantBug func(events)
	}{
		"none":                                 {nil, func(events) {}},
		"no decision reached a member":         {nil, func(e events) { removeEvents(e, decision5, decision6, decision7) }},
		"a write without a receipt is dropped": {nil, func(e events) { storeInRound(e, 7); removeEvents(e, receipt6) }},
		"cover replaced a late write": {nil, func(e events) {
			storeInRound(e, 7)
			e[outcome6].State = "refused"
			e[receipt6], e[outcome6] = e[outcome6], e[receipt6]
		}},

		"a committed round drops a write":     {[]string{"partial_round"}, func(e events) { storeInRound(e, 7) }},
		"an aborted round stores a write":     {[]string{"partial_round"}, func(e events) { storeInRound(e, 5) }},
		"an undecided round has both results": {[]string{"partial_round"}, func(e events) { storeInRound(e, 5); removeEvents(e, decision5) }},
		"a skipped round stores a write":      {[]string{"partial_round"}, func(e events) { e[decision7].PreviousRound = 5; removeEvents(e, decision6) }},
		"an aborted round has replies":        {[]string{"partial_round"}, func(e events) { e[outcome5].State = "replied" }},
		"a commit is reported as an abort":    {[]string{"partial_round"}, func(e events) { e[outcome6].State = "aborted" }},
		"a write moves to another round":      {[]string{"wrong_round"}, func(e events) { storeInRound(e, 3) }},
		"a refusal follows a receipt":         {[]string{"false_refusal"}, func(e events) { e[outcome5].State = "refused" }},
		"a refused write is stored":           {[]string{"false_refusal"}, func(e events) { e[outcome6].State = "refused"; removeEvents(e, receipt6) }},
		"a sender is not told":                {[]string{"missing_outcome"}, func(e events) { removeEvents(e, outcome5) }},
		"a round is decided twice":            {[]string{"conflicting_decisions"}, func(e events) { e[afterVerdict] = e[decision5]; e[afterVerdict].IsCommitted = true }},
		"the decisions fork":                  {[]string{"conflicting_decisions"}, func(e events) { e[decision7].PreviousRound = 5 }},

		"a retry is stored again":         {[]string{"partial_round", "second_copy", "second_tag"}, func(e events) { e[stored].Round, e[delivered].Round, e[delivered].Tag = 7, 7, "other" }},
		"a replay mints a tag":            {[]string{"second_tag"}, func(e events) { e[read].Tag = "other" }},
		"a message is shown twice":        {[]string{"duplicate_read"}, func(e events) { e[beforeDelivered] = e[read] }},
		"a finished one is shown again":   {[]string{"duplicate_read"}, func(e events) { e[afterVerdict] = e[read] }},
		"an acknowledged write is lost":   {[]string{"unread_message"}, func(e events) { removeEvents(e, read) }},
		"one reader of a group misses it": {[]string{"unread_message"}, func(e events) { e[send].Recipients = []int{2, 3} }},
		"the text changes":                {[]string{"wrong_text"}, func(e events) { e[read].Hash = "other" }},
		"the author changes":              {[]string{"wrong_author"}, func(e events) { e[read].Fingerprint = "other" }},
		"another member reads it":         {[]string{"unread_message", "wrong_recipient"}, func(e events) { e[read].Member = 3 }},
		"an unsent message is shown":      {[]string{"unknown_message", "unread_message"}, func(e events) { e[read].Message = 9 }},
		"saved without a receipt":         {[]string{"false_saved"}, func(e events) { removeEvents(e, receipt5) }},
		"delivered without a fragment":    {[]string{"false_delivered"}, func(e events) { e[stored].FragmentCount = 2 }},
		"no final state":                  {[]string{"unfinished_message"}, func(e events) { removeEvents(e, delivered) }},
		"failed after delivered":          {[]string{"state_changed"}, func(e events) { e[afterVerdict] = e[delivered]; e[afterVerdict].State = "failed" }},
		"failed but read":                 {[]string{"false_failure"}, func(e events) { e[delivered].State = "failed" }},
		"failed on a timeout":             {[]string{"failed_message", "false_failure"}, func(e events) { e[delivered].State = "failed"; removeEvents(e, stored, read) }},
		"failed after aborts only":        {[]string{"failed_message"}, func(e events) { e[delivered].State = "failed"; removeEvents(e, attempt6, attempt7, stored, read) }},

		"a genuine report is rejected":  {[]string{"wrong_verdict"}, func(e events) { e[verdict].State = "rejected" }},
		"a verdict changes":             {[]string{"wrong_verdict"}, func(e events) { e[afterVerdict] = e[verdict]; e[afterVerdict].State = "expired" }},
		"a forged report is verified":   {[]string{"wrong_verdict"}, func(e events) { e[filing].Kind = history.ReportForged }},
		"an altered report is verified": {[]string{"wrong_verdict"}, func(e events) { e[filing].Kind = history.ReportAltered }},
		"a report is ignored":           {[]string{"unanswered_report"}, func(e events) { e[verdict].State = "unavailable" }},
		"a verdict has no report":       {[]string{"unknown_report"}, func(e events) { removeEvents(e, filing) }},
		"a node exits":                  {[]string{"error"}, func(e events) { e[afterVerdict].Type = history.TypeError }},
		"the history is truncated":      {[]string{"interrupted"}, func(e events) { removeEvents(e, end) }},
	} {
		t.Run(name, func(t *testing.T) {
			events := buildHistory()
			test.plantBug(events)
			requireViolations(t, test.expected, events)
		})
	}
}

func TestRoundsAreCheckedAcrossFiles(t *testing.T) {
	events := buildHistory()
	removeEvents(events, decision6)
	other := []history.Event{{Type: history.TypeDecision, Round: 6, PreviousRound: 5}, {Type: history.TypeEnd}}
	requireViolations(t, []string{"partial_round"}, events, other)
	requireViolations(t, []string{"conflicting_decisions"}, buildHistory(), other)
}

func TestAtMostThreeRoundsAreUndecided(t *testing.T) {
	for undecidedCount, expected := range map[uint64][]string{3: nil, 8: {"late_decision"}} {
		var events []history.Event
		for round := range undecidedCount {
			events = append(events, history.Event{Time: time.Duration(round) * time.Second, Type: history.TypeReceipt, Round: 1 + round})
		}
		requireViolations(t, expected, append(events,
			history.Event{Time: time.Minute, Type: history.TypeIndex, Round: 8},
			history.Event{Time: time.Minute, Type: history.TypeReceipt, Round: 61},
			history.Event{Time: time.Hour, Type: history.TypeReceipt, Round: 3601},
			history.Event{Type: history.TypeEnd}))
	}
}

func TestFinishedMessagesAreReleased(t *testing.T) {
	checker := New()
	startFile(checker, testWorkload)
	for _, event := range buildHistory() {
		checker.AddEvent(event)
	}
	if len(checker.messages)+len(checker.submissions) != 0 {
		t.Errorf("%d messages and %d submissions are held, expected 0", len(checker.messages), len(checker.submissions))
	}
}
