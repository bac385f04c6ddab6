package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// participant is what chatting and flooding members have in common.
type participant struct {
	generator *Generator
	number    int
	presence  workload.Presence
	// outstandingCount is the number of final states, reads, uploads and verdicts that are still expected.
	outstandingCount atomic.Int64
	// downloadCount is the number of photos that are still to be downloaded. A boost does not speed those up.
	downloadCount atomic.Int64
	status        atomic.Pointer[connectionStatus]
	statusChanged notify.Signal
	// recordedTypes, if not nil, gets the type of each event while it has a waiting receiver.
	recordedTypes chan history.Type
}

type connectionStatus struct {
	state, cause            string
	isOverloaded, isStalled bool
}

func (p *participant) recordEvent(event history.Event) { p.recordEventAt(time.Now(), event) }

func (p *participant) recordEventAt(at time.Time, event history.Event) {
	event.Member = p.number
	p.generator.History.RecordEventAt(at, event)
	select {
	case p.recordedTypes <- event.Type:
	default:
	}
}

// recordError does nothing if err is nil.
func (p *participant) recordError(operation string, err error) {
	if err != nil {
		p.recordEvent(history.Event{Type: history.TypeError, Detail: fmt.Sprintf("%s: %v", operation, err)})
	}
}

func (p *participant) recordReceipt(round uint64, slotCount int, latency time.Duration, isIndexLate bool) {
	p.generator.onionCount.Add(int64(slotCount))
	p.recordEvent(history.Event{Type: history.TypeReceipt, Round: round, SlotCount: slotCount, Latency: latency, IsIndexLate: isIndexLate})
}

func (p *participant) recordOutcome(class onion.Class, round uint64, kind string) {
	eventType := history.TypeOutcome
	if class == onion.ClassRead {
		eventType = history.TypePages
	}
	p.recordEvent(history.Event{Type: eventType, Round: round, State: kind})
}

func (p *participant) recordStatus(status connectionStatus) {
	if previous := p.status.Swap(&status); previous == nil || *previous != status {
		p.recordEvent(history.Event{Type: history.TypeStatus, State: status.state, IsOverloaded: status.isOverloaded, IsStalled: status.isStalled, Detail: status.cause})
		p.statusChanged.Broadcast()
	}
}

// recordReport returns the number of a new report.
func (p *participant) recordReport(scheduled time.Time, kind string, messageNumber uint64) uint64 {
	number := uint64(p.generator.Plan.Slice.ComputeNumber(int(p.generator.reportCount.Add(1) - 1)))
	p.outstandingCount.Add(1)
	if kind != history.ReportForged && kind != history.ReportAltered {
		p.generator.reportedMessages.Store(messageNumber, nil)
	}
	p.recordEventAt(scheduled, history.Event{Type: history.TypeReport, Report: number, Kind: kind, Message: messageNumber})
	return number
}

func (p *participant) recordVerdict(reportNumber uint64, verdict string, sinceFirstSlot time.Duration) {
	p.recordEvent(history.Event{Type: history.TypeVerdict, Report: reportNumber, State: verdict, Latency: sinceFirstSlot})
}

func (p *participant) finishReport() {
	p.generator.verdictCount.Add(1)
	p.outstandingCount.Add(-1)
}

// startConnection calls run until the generator closes or disconnect is called.
func (p *participant) startConnection(run func(context.Context) error) (disconnect func()) {
	ctx, cancel := context.WithCancel(p.generator.lifetime)
	p.generator.running.Go(func() {
		if err := run(ctx); ctx.Err() == nil {
			p.recordError("run", err)
		}
	})
	return cancel
}

func (p *participant) waitUntilOnline(ctx context.Context) error {
	var status connectionStatus
	err := p.statusChanged.WaitUntil(ctx, func() bool {
		if current := p.status.Load(); current != nil {
			status = *current
		}
		return status.state == session.StateOnline.String()
	})
	if err != nil {
		return fmt.Errorf("state is %q, cause %q: %w", status.state, status.cause, err)
	}
	p.generator.connectedCount.Add(1)
	return nil
}

// isAwaitingAnswers loads downloadCount last, because a read increments it before it decrements outstandingCount.
func (p *participant) isAwaitingAnswers() bool {
	return p.outstandingCount.Load() > 0 || p.downloadCount.Load() > 0
}

// waitForAnswers returns when nothing is outstanding or ctx ends.
func (p *participant) waitForAnswers(ctx context.Context) {
	for p.isAwaitingAnswers() && notify.Sleep(ctx, pollInterval) == nil {
	}
}
