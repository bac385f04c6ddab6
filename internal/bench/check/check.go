// Package check decides whether the histories of a run keep the promises of docs/guarantees.md.
// It uses only what clients sent and got back, and no server's own account.
//
// It makes one pass over each file. Its memory grows with the number of members, reports, photos and rounds,
// and with the messages that are unfinished at one time, but not with the finished ones, unless
// the workload sets keep_histories.
//
// # Violations
//
//   - partial_round: a write with a receipt is missing from a committed round; or a round that did not commit stored or
//     answered one; or a client was told that a committed round aborted.
//   - conflicting_decisions: a round has two decisions, or their chain forks.
//   - late_decision: receipts continued for over 3 s, the propagation allowance, with more than three rounds undecided.
//   - wrong_round, false_refusal: a write was stored in a round that it was not submitted to, or that refused it; or a
//     refusal followed a receipt.
//   - missing_outcome: a client was never told that its round had ended.
//   - second_copy, second_tag: a fragment has two stored rounds that neither a rollback nor a day between its message's
//     fragments explains; or one round has two tags.
//   - duplicate_read, unread_message: a delivered message was not read exactly once by each entitled recipient. After a
//     rollback or the recipient's restore, the author must write a lost message again, unless it has since deleted the
//     chat, blocked the recipient, left the group or restored its profile. That loss needs a notice.
//   - vanished_message, wrong_order: a final history lacks a message that was read, or has one author's messages out of
//     order.
//   - wrong_edit, wrong_total: a final history lacks a message's last edit; or its totals are not those of each member's
//     last reaction or vote.
//   - false_caught_up: a client showed a message only after Sync had returned or its catch-up had ended, although that
//     message was delivered before the call of Sync or Run.
//   - forbidden_read: a member read what was sent while it blocked the author, or was not in the group.
//   - missed_deadline: three rounds after a receipt, and 3 s more, a fragment was not acknowledged and its message was
//     not retrying.
//   - false_online, false_warning: a sender was online and not stalled after 15 s without a committed round; or a notice
//     told of a loss that had no cause.
//   - wrong_text, wrong_author, wrong_recipient, unknown_message: a client showed something other than what was sent to
//     it.
//   - false_saved, false_delivered, state_changed: a state lacks its receipts or acknowledgements, or a final state
//     changed.
//   - false_failure: a failed message was read, or all of its fragments were stored.
//   - unfinished_message, failed_message: a message had no final state after the drain; or it failed, without
//     allow_failed_messages.
//   - unfinished_transfer, wrong_file: an upload or a download had not ended after the drain; or a download has other
//     bytes than the upload.
//   - wrong_verdict, unanswered_report, unknown_report: a genuine report was not verified, or another was not rejected.
//   - missing_case, wrong_case: a verified report has no case; or a case is repeated, has another text, or has no genuine
//     report.
//   - error, interrupted: a client call failed, a node exited by itself or did not recover from a random fault within a
//     minute, or a history has no end.
//
// A receipt covers its member's attempts in that round, except those that precede a refusal or a restart.
package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Result is the verdict on a run.
type Result struct {
	// Checked counts the events that were examined, by type.
	Checked        map[history.Type]int `json:"checked"`
	ViolationCount int                  `json:"violation_count"`
	// Violations is keyed by kind.
	Violations map[string]*Violation `json:"violations"`
}

// Violation counts the wrong or missing answers of one kind.
type Violation struct {
	Count   int    `json:"count"`
	Example string `json:"example"`
}

func (v *Violation) addOccurrences(count int, format string, arguments ...any) {
	if v.Count == 0 {
		v.Example = fmt.Sprintf(format, arguments...)
	}
	v.Count += count
}

// WriteText writes what was checked, and one line for each kind of violation.
func (r *Result) WriteText(output io.Writer) error {
	text := fmt.Sprintf("checked %d messages, %d attempts, %d reads, %d verdicts and %d cases, with %d actions, under %d faults and %d client restarts\n%d violations\n",
		r.Checked[history.TypeSend], r.Checked[history.TypeAttempt], r.Checked[history.TypeRead], r.Checked[history.TypeVerdict],
		r.Checked[history.TypeCase], (r.Checked[history.TypeAction]+actionStageCount-1)/actionStageCount, r.Checked[history.TypeFault], r.Checked[history.TypeRestart], r.ViolationCount)
	for _, kind := range slices.Sorted(maps.Keys(r.Violations)) {
		text += fmt.Sprintf("%s: %d, for example: %s\n", kind, r.Violations[kind].Count, r.Violations[kind].Example)
	}
	_, err := io.WriteString(output, text)
	return err
}

// CheckFiles checks the history files of one run.
func CheckFiles(paths ...string) (*Result, error) {
	checker := New()
	if err := history.VisitFiles(paths, checker); err != nil {
		return nil, err
	}
	return checker.FinishRun(), nil
}

// Checker is a history.Visitor. Only rounds are common to the files of a run.
type Checker struct {
	result    Result
	rounds    map[uint64]*round
	rollbacks []rollback
	// failedMessages are judged once all decisions are known.
	failedMessages []*message
	sliceState
}

// sliceState belongs to the current file.
type sliceState struct {
	load                      *workload.Workload
	roundInterval             time.Duration
	isComplete                bool
	lastEventAt, lastCommitAt time.Duration
	// firstUnansweredSendAt is the time of the first send after lastCommitAt, if it is the later of the two.
	firstUnansweredSendAt time.Duration
	members               map[int]*memberState
	// messages holds the unfinished messages. Numbers ascend, so any other up to lastMessage is finished.
	messages    map[uint64]*message
	lastMessage uint64
	// submissions holds the attempts that have no outcome yet.
	submissions map[submissionKey][]*attempt
	reports     map[uint64]report
	cases       caseList
	timeline    timeline
	transfers   transferState
}

// New returns a Checker that has seen no file.
func New() *Checker {
	return &Checker{result: Result{Checked: map[history.Type]int{}, Violations: map[string]*Violation{}}, rounds: map[uint64]*round{}}
}

// StartFile implements history.Visitor.
func (c *Checker) StartFile(header history.Header) error {
	load, err := workload.Parse(header.Workload)
	if err != nil {
		return err
	}
	network, err := directory.ParseNetwork(header.Genesis)
	if err != nil {
		return err
	}
	c.sliceState = sliceState{
		load:          load,
		roundInterval: network.RoundInterval,
		members:       map[int]*memberState{},
		cases:         caseList{},
		messages:      map[uint64]*message{},
		submissions:   map[submissionKey][]*attempt{},
		reports:       map[uint64]report{},
		transfers:     transferState{header.AwaitsDownloads, map[transferKey]int{}, map[renditionKey]string{}},
	}
	return nil
}

// AddEvent implements history.Visitor.
func (c *Checker) AddEvent(event history.Event) {
	c.result.Checked[event.Type]++
	if event.Type != history.TypeStart { // Its time is still to come.
		c.lastEventAt = max(c.lastEventAt, event.Time)
	}
	switch event.Type {
	case history.TypeMember:
		c.getMember(event.Member).fingerprint = event.Fingerprint
	case history.TypeStatus:
		c.getMember(event.Member).status = event
	case history.TypeSend:
		c.addSend(event)
		c.checkStatus(event)
	case history.TypeAttempt, history.TypeStored, history.TypeState, history.TypeRead:
		c.addMessageEvent(event)
	case history.TypeEdit, history.TypeResponse, history.TypeView:
		c.addModificationEvent(event)
	case history.TypeCaughtUp:
		member := c.getMember(event.Member)
		member.caughtUpThrough = max(member.caughtUpThrough, event.Time-event.Latency)
	case history.TypeReceipt:
		c.addReceipt(event)
		c.checkUndecidedRounds(event)
	case history.TypeOutcome:
		c.addOutcome(event)
	case history.TypeRestart:
		member := c.getMember(event.Member)
		member.restartTimes = append(member.restartTimes, event.Time)
		maps.DeleteFunc(c.submissions, func(key submissionKey, _ []*attempt) bool { return key.member == event.Member })
	case history.TypeDecision:
		c.addDecision(event)
		c.timeline.markDecided(event.Round)
	case history.TypeIndex:
		c.timeline.markDecided(event.Round)
	case history.TypeReport:
		c.addReport(event)
	case history.TypeVerdict:
		c.addVerdict(event)
	case history.TypeTransfer:
		c.addTransfer(event)
	case history.TypeCase:
		c.addCase(event)
	case history.TypeCasesListed:
		c.checkCases()
	case history.TypeAction:
		c.addAction(event)
	case history.TypeNotice:
		c.addNotice(event)
	case history.TypeHistory:
		c.addHistory(event)
	case history.TypeFault, history.TypeRecovery:
		if event.Round != 0 {
			c.addRollbackEvent(event)
		}
	case history.TypeError:
		c.addViolation("error", "%s", event.Detail)
	case history.TypeEnd:
		c.isComplete = true
	}
}

// FinishFile implements history.Visitor.
func (c *Checker) FinishFile() {
	if !c.isComplete {
		c.addViolation("interrupted", "a history has no end event")
	}
	for key := range c.submissions {
		c.addViolation("missing_outcome", "member %d was never told how round %d ended", key.member, key.round)
	}
	for _, message := range c.messages {
		c.finishMessage(message)
	}
	c.finishReports()
	c.finishTransfers()
}

// FinishRun returns the result. Call it once, after the last file.
func (c *Checker) FinishRun() *Result {
	c.finishRounds()
	return &c.result
}

func (c *Checker) addViolation(kind, format string, arguments ...any) {
	c.addViolations(kind, 1, format, arguments...)
}

func (c *Checker) addViolations(kind string, count int, format string, arguments ...any) {
	if count == 0 {
		return
	}
	if c.result.Violations[kind] == nil {
		c.result.Violations[kind] = new(Violation)
	}
	c.result.Violations[kind].addOccurrences(count, format, arguments...)
	c.result.ViolationCount += count
}
