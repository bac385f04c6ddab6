package client

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// sessionHandler turns each call from the session into one transaction.
type sessionHandler struct{ *Client }

func (h sessionHandler) FillSlots(offer session.Offer) (session.Slots, error) {
	return database.Evaluate(&h.env.DB, func() (session.Slots, error) {
		round := offer.Round
		if h.trace.Fill != nil {
			h.trace.Fill(round)
		}
		if round > h.env.Clock.FilledRound+1 {
			h.contacts.Sync.ReportExpiredTexts(round)
		}
		if h.env.Clock.CatchUpCredit > 0 {
			h.env.Clock.SaveCatchUpCredit(h.session.GetCatchUpCredit())
		}
		return h.slots.Scheduler.FillSlots(offer), nil
	})
}

func (h sessionHandler) HandleReceipt(receipt session.Receipt) error {
	return h.env.DB.Run(func() error {
		if h.trace.Receipt != nil {
			h.trace.Receipt(receipt.Round, receipt.SlotCount, receipt.Latency)
		}
		h.env.Clock.RecordReceipt(receipt.Round)
		h.slots.Scheduler.Rounds.ApplyReceipt(receipt)
		return nil
	})
}

func (h sessionHandler) HandleOverdue(round uint64) error {
	return h.env.DB.Run(func() error {
		h.slots.Scheduler.Rounds.MarkOverdue(round)
		return nil
	})
}

// runWithRecords is DB.Run for a change that can leave records unprocessed. Further transactions take those, and yield to the fills.
func (h sessionHandler) runWithRecords(change func() error) error {
	var isRunning, needsContinuation bool
	consumer := &h.receive.Consumer
	err := h.env.DB.Run(func() error {
		err := change()
		isRunning, needsContinuation = h.env.Connection.CancelRun != nil, consumer.HasUnprocessedRecords && !consumer.HasContinuation
		consumer.HasContinuation = consumer.HasContinuation || needsContinuation
		return err
	})
	if err != nil || !needsContinuation {
		return err
	}
	processRecords := func() error {
		return h.runWithRecords(func() error {
			consumer.HasContinuation = false
			consumer.ProcessBufferedRecords()
			return nil
		})
	}
	if !isRunning {
		return processRecords()
	}
	h.session.EnqueueBulkCall(processRecords)
	return nil
}

func (h sessionHandler) HandleOutcome(outcome session.Outcome) error {
	return h.runWithRecords(func() error {
		isWrite, traceOutcome := outcome.Class == onion.ClassWrite, h.trace.Pages
		if isWrite {
			traceOutcome = h.trace.Outcome
		}
		if traceOutcome != nil {
			traceOutcome(outcome.Round, outcome.Kind.String())
		}
		switch {
		case !isWrite:
		case outcome.Kind == session.OutcomeAborted && outcome.Round < h.env.Connection.FirstOnlineRound:
			h.outbox.MarkAttemptsRead(outcome.Round)
		case outcome.Kind == session.OutcomeAborted || outcome.Kind == session.OutcomeRefused:
			h.outbox.DiscardAttempts(outcome.Round)
		}
		h.slots.Scheduler.FinishRound(outcome)
		return nil
	})
}

// HandleDecision changes no state. Rounds are decided in order, so the answer to a query already
// proves that all earlier attempts are final.
func (h sessionHandler) HandleDecision(decision *hushpb.Decision) error {
	if h.trace.Decision != nil {
		h.env.DB.View(func() { h.trace.Decision(decision.Round, decision.PreviousRound, decision.Committed) })
	}
	return nil
}

func (h sessionHandler) HandleIndex(index session.Index) error {
	return h.runWithRecords(func() error {
		for _, next := range h.receive.Index.TakeBatch(index) {
			h.applyIndex(next)
		}
		return nil
	})
}

func (h sessionHandler) applyIndex(index session.Index) {
	if h.trace.Index != nil {
		h.trace.Index(index.LastRound)
	}
	if index.IsBroadcast {
		h.receive.Index.ApplyBroadcastIndex(index)
		return
	}
	if h.env.Connection.Status.State == session.StateOnline {
		h.outbox.DiscardAbortedAttempts(index, max(h.env.Connection.FirstOnlineRound, h.env.Clock.IndexRound+1))
	}
	h.outbox.MarkUncommittedAttempts(index)
	h.receive.Index.ApplyBucketIndex(index)
}

func (h sessionHandler) HandleMembership(membership session.Membership) error {
	return h.env.DB.Run(func() error {
		h.saveMembership(membership)
		return nil
	})
}

func (h sessionHandler) HandleStatus(status session.Status) error {
	return h.env.DB.Run(func() error {
		wasSuspended := h.env.Profile.IsSuspended
		if previous := h.env.Connection.Status; status.State != previous.State || status.SyncRound != previous.SyncRound {
			h.env.Connection.FirstOnlineRound = h.env.Clock.FilledRound + 1
		}
		h.slots.Control.ApplyStatus(status)
		if wasSuspended && !h.env.Profile.IsSuspended {
			h.sender.ReleaseName()
		}
		return nil
	})
}
