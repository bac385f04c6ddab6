package load

import (
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/onion"
)

// flooder is a member who only files reports. It is a session.Handler and not a client.Client, because
// it uses every slot at once, without the random delays that protect an honest reporter.
type flooder struct {
	participant
	session *session.Session

	mutex sync.Mutex
	// queuedReports holds the reports that have had no slot, and reports the others without a verdict. Both are oldest first.
	queuedReports, reports []*floodReport
	// slotsByRound holds the slots that await their outcome.
	slotsByRound map[classRound][]floodSlot
}

type floodReport struct {
	number   uint64
	filing   reportwire.Filing
	isSealed bool
	// startedAt is when the first fragment got a slot.
	startedAt time.Time
	// unsent holds the fragments that are neither acknowledged nor in flight.
	unsent        []onion.Operation
	inFlightCount int
	// answerRound is the first round in which the answer can be visible.
	answerRound uint64
	answerIndex uint64
	isAnswered  bool
}

type floodSlot struct {
	report    *floodReport
	operation onion.Operation
}

func (f *flooder) addReport(number uint64, encoded []byte) {
	filing := reportwire.Filing{Secret: reportwire.NewSecret(), Category: reportwire.CategorySpam, Report: encoded}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queuedReports = append(f.queuedReports, &floodReport{number: number, filing: filing})
}

type classRound struct {
	class onion.Class
	round uint64
}

func (r *floodReport) buildProbe() onion.Operation {
	return onion.Operation{Kind: onion.OperationRead, Address: r.filing.Secret.DeriveAnswerSecret().DeriveAddress(), StartIndex: r.answerIndex}
}

// startNewestReport requires a queued report. Each report stands for an independent reporter, so a new one must not
// wait behind the backlog of an outage. The backlog gets all remaining slots.
func (f *flooder) startNewestReport() {
	last := len(f.queuedReports) - 1
	f.queuedReports[last].startedAt = time.Now()
	f.reports = append(f.reports, f.queuedReports[last])
	f.queuedReports = slices.Delete(f.queuedReports, last, last+1)
}

// FillSlots writes fragments and reads answers for the started reports, and then starts further ones.
func (f *flooder) FillSlots(offer session.Offer) (slots session.Slots, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasSlot := func(class onion.Class) bool { return len(slots[class]) < offer.SlotCounts[class] }
	addSlot := func(class onion.Class, report *floodReport, operation onion.Operation) {
		report.inFlightCount++
		slots[class] = append(slots[class], session.Slot{Operation: operation})
		key := classRound{class, offer.Round}
		f.slotsByRound[key] = append(f.slotsByRound[key], floodSlot{report, operation})
	}
	for index := 0; index < len(f.reports) || len(f.queuedReports) > 0 && hasSlot(onion.ClassWrite); index++ {
		if index == len(f.reports) {
			f.startNewestReport()
		}
		report := f.reports[index]
		if !hasSlot(onion.ClassWrite) && (!hasSlot(onion.ClassRead) || !report.isSealed) {
			break
		}
		if !report.isSealed {
			if report.unsent, err = report.filing.Seal(f.generator.Network, offer.Keys); err != nil {
				return slots, err
			}
			report.isSealed = true
		}
		for ; len(report.unsent) > 0 && hasSlot(onion.ClassWrite); report.unsent = report.unsent[1:] {
			addSlot(onion.ClassWrite, report, report.unsent[0])
		}
		switch {
		case report.inFlightCount+len(report.unsent) > 0:
		case offer.Round > report.answerRound && hasSlot(onion.ClassRead):
			addSlot(onion.ClassRead, report, report.buildProbe())
		case offer.Round >= report.answerRound && hasSlot(onion.ClassWrite) && offer.AcceptsReads:
			addSlot(onion.ClassWrite, report, report.buildProbe())
		}
	}
	return slots, nil
}

// HandleOutcome retries every write that was not acknowledged.
func (f *flooder) HandleOutcome(outcome session.Outcome) error {
	f.recordOutcome(outcome.Class, outcome.Round, outcome.Kind.String())
	key := classRound{outcome.Class, outcome.Round}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, slot := range f.slotsByRound[key] {
		var result onion.Result
		if outcome.Kind == session.OutcomeReplied {
			result = outcome.Results[index]
		}
		slot.report.inFlightCount--
		switch {
		case slot.operation.Kind == onion.OperationRead:
			f.handleAnswers(slot.report, result.Records)
		case result.Kind == onion.ResultStored:
			f.recordError("verify an acknowledgement", reportwire.VerifyAcknowledgement(f.generator.Network, slot.operation, result.Round, result.Signature))
			slot.report.answerRound = max(slot.report.answerRound, reportwire.ComputeAnswerRound(f.generator.Network, result.Round))
		default:
			slot.report.unsent = append(slot.report.unsent, slot.operation)
		}
	}
	delete(f.slotsByRound, key)
	f.reports = slices.DeleteFunc(f.reports, func(report *floodReport) bool { return report.isAnswered })
	return nil
}

// handleAnswers sends a report again only after "unavailable", so that one which is lost shows as unanswered.
func (f *flooder) handleAnswers(report *floodReport, records []onion.Record) {
	for _, record := range records {
		report.answerIndex = record.Index + 1
		answer, err := reportwire.OpenAnswer(f.generator.Network, report.filing.Secret.DeriveAnswerSecret(), report.filing.Report, record.Body)
		if err != nil {
			f.recordError("open an answer", err)
			continue
		}
		f.recordVerdict(report.number, answer.Verdict.String(), time.Since(report.startedAt))
		if answer.Verdict != franking.VerdictUnavailable {
			report.isAnswered = true
			f.finishReport()
			return
		}
		report.filing.Attempt++
		report.isSealed = false
	}
}

func (f *flooder) HandleReceipt(receipt session.Receipt) error {
	f.recordReceipt(receipt.Round, receipt.SlotCount, receipt.Latency, false)
	return nil
}

func (f *flooder) HandleOverdue(uint64) error { return nil }

func (f *flooder) HandleDecision(decision *hushpb.Decision) error {
	f.generator.recordDecision(decision.Round, decision.PreviousRound, decision.Committed)
	return nil
}

func (f *flooder) HandleStatus(status session.Status) error {
	if status.IsBudgetSpent { // The boost ends, and the background schedule has only one slot in 40 s.
		f.generator.startJob(func() { f.session.SetBackground(false) })
	}
	f.recordStatus(connectionStatus{state: status.State.String(), cause: status.Cause, isOverloaded: status.IsOverloaded})
	return nil
}

func (f *flooder) HandleIndex(index session.Index) error {
	f.generator.recordIndex(index.LastRound)
	return nil
}

func (f *flooder) HandleMembership(session.Membership) error { return nil }
