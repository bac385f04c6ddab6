package load

import (
	"slices"
	"sync"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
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
	// reports holds the reports without a verdict, oldest first.
	reports []*floodReport
	// slotsByRound holds the slots that await their outcome.
	slotsByRound map[uint64][]floodSlot
}

type floodReport struct {
	number   uint64
	filing   reportwire.Filing
	isSealed bool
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
	f.reports = append(f.reports, &floodReport{number: number, filing: filing})
}

// FillSlots writes fragments and reads answers, for the oldest reports first.
func (f *flooder) FillSlots(round uint64, keys *directory.Directory, slotCount int) (slots []session.Slot, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	addSlot := func(report *floodReport, operation onion.Operation) {
		report.inFlightCount++
		slots = append(slots, session.Slot{Operation: operation})
		f.slotsByRound[round] = append(f.slotsByRound[round], floodSlot{report, operation})
	}
	for _, report := range f.reports {
		if len(slots) == slotCount {
			break
		}
		if !report.isSealed {
			if report.unsent, err = report.filing.Seal(f.generator.Network, keys); err != nil {
				return nil, err
			}
			report.isSealed = true
		}
		for ; len(report.unsent) > 0 && len(slots) < slotCount; report.unsent = report.unsent[1:] {
			addSlot(report, report.unsent[0])
		}
		if report.inFlightCount == 0 && round >= report.answerRound {
			addSlot(report, onion.Operation{Kind: onion.OperationRead, Address: report.filing.Secret.DeriveAnswerSecret().DeriveAddress(), StartIndex: report.answerIndex})
		}
	}
	return slots, nil
}

// HandleOutcome retries every write that was not acknowledged.
func (f *flooder) HandleOutcome(outcome session.Outcome) error {
	f.recordOutcome(outcome.Round, outcome.Kind.String())
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, slot := range f.slotsByRound[outcome.Round] {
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
	delete(f.slotsByRound, outcome.Round)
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
		f.recordVerdict(report.number, answer.Verdict.String())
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
	f.recordStatus(connectionStatus{state: status.State.String(), cause: status.Cause, isOverloaded: status.IsOverloaded})
	return nil
}

func (f *flooder) HandleIndex(index session.Index) error {
	f.generator.recordIndex(index.LastRound)
	return nil
}

func (f *flooder) HandleMembership(session.Membership) error { return nil }
