package client

import (
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// sessionHandler turns each call from the session into one transaction.
type sessionHandler struct{ *Client }

func (h sessionHandler) FillSlots(round uint64, keys *directory.Directory, slotCount int) ([]session.Slot, error) {
	return evaluateTransaction(h.Client, func() ([]session.Slot, error) {
		if h.trace.Fill != nil {
			h.trace.Fill(round)
		}
		if round > h.progress.FilledRound+1 {
			h.clampBlockHistory(round)
		}
		if h.progress.CatchUpCredit > 0 {
			h.saveCatchUpCredit(h.session.GetCatchUpCredit())
		}
		return h.fillSlots(round, keys, slotCount), nil
	})
}

func (h sessionHandler) HandleReceipt(receipt session.Receipt) error {
	return h.runTransaction(func() error {
		if h.trace.Receipt != nil {
			h.trace.Receipt(receipt.Round, receipt.SlotCount, receipt.Latency)
		}
		h.scheduler.receiptRound = max(h.scheduler.receiptRound, receipt.Round)
		for _, started := range h.scheduler.listTasks(receipt.Round) {
			if started.handleReceipt != nil {
				started.handleReceipt()
			}
		}
		return nil
	})
}

func (h sessionHandler) HandleOverdue(round uint64) error {
	return h.runTransaction(func() error {
		h.scheduler.markOverdue(round)
		return nil
	})
}

func (h sessionHandler) HandleOutcome(outcome session.Outcome) error {
	return h.runTransaction(func() error {
		if h.trace.Outcome != nil {
			h.trace.Outcome(outcome.Round, outcome.Kind.String())
		}
		h.finishRound(outcome.Round, outcome.Results)
		return nil
	})
}

// HandleDecision changes no state. Rounds are decided in order, so the answer to a query already
// proves that all earlier attempts are final.
func (h sessionHandler) HandleDecision(decision *hushpb.Decision) error {
	if h.trace.Decision != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.trace.Decision(decision.Round, decision.PreviousRound, decision.Committed)
	}
	return nil
}

func (h sessionHandler) HandleIndex(index session.Index) error {
	return h.runTransaction(func() error {
		if h.trace.Index != nil {
			h.trace.Index(index.LastRound)
		}
		if index.IsBroadcast {
			h.applyBroadcastIndex(index)
		} else {
			h.applyBucketIndex(index)
		}
		return nil
	})
}

func (h sessionHandler) HandleMembership(membership session.Membership) error {
	return h.runTransaction(func() error {
		h.saveMembership(membership)
		return nil
	})
}

func (h sessionHandler) HandleStatus(status session.Status) error {
	return h.runTransaction(func() error {
		if status.State != h.sessionStatus.State {
			h.readCount = 0
		}
		h.sessionStatus = status
		h.saveCatchUpCredit(h.session.GetCatchUpCredit())
		h.updateLiveReads()
		if status.State != session.StateOnline {
			for _, plan := range h.scheduler.plans {
				h.scheduler.markOverdue(plan.round)
			}
		}
		h.applySuspension(status.State)
		h.recordSanctions(status)
		return nil
	})
}
