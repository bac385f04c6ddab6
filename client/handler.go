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
	return database.Evaluate(&h.db, func() (session.Slots, error) {
		round := offer.Round
		if h.trace.Fill != nil {
			h.trace.Fill(round)
		}
		if round > h.clock.FilledRound+1 {
			h.contacts.reportExpiredTexts(round)
		}
		if h.clock.CatchUpCredit > 0 {
			h.clock.saveCatchUpCredit(h.session.GetCatchUpCredit())
		}
		return h.scheduler.fillSlots(offer), nil
	})
}

func (h sessionHandler) HandleReceipt(receipt session.Receipt) error {
	return h.db.Run(func() error {
		if h.trace.Receipt != nil {
			h.trace.Receipt(receipt.Round, receipt.SlotCount, receipt.Latency)
		}
		h.clock.recordReceipt(receipt.Round)
		h.scheduler.rounds.ApplyReceipt(receipt.Round)
		return nil
	})
}

func (h sessionHandler) HandleOverdue(round uint64) error {
	return h.db.Run(func() error {
		h.scheduler.rounds.MarkOverdue(round)
		return nil
	})
}

func (h sessionHandler) HandleOutcome(outcome session.Outcome) error {
	return h.db.Run(func() error {
		isWrite, traceOutcome := outcome.Class == onion.ClassWrite, h.trace.Pages
		if isWrite {
			traceOutcome = h.trace.Outcome
		}
		if traceOutcome != nil {
			traceOutcome(outcome.Round, outcome.Kind.String())
		}
		if isWrite && (outcome.Kind == session.OutcomeAborted || outcome.Kind == session.OutcomeRefused) {
			h.outbox.discardAttempts(outcome.Round)
		}
		h.scheduler.finishRound(outcome)
		return nil
	})
}

// HandleDecision changes no state. Rounds are decided in order, so the answer to a query already
// proves that all earlier attempts are final.
func (h sessionHandler) HandleDecision(decision *hushpb.Decision) error {
	if h.trace.Decision != nil {
		h.db.View(func() { h.trace.Decision(decision.Round, decision.PreviousRound, decision.Committed) })
	}
	return nil
}

func (h sessionHandler) HandleIndex(index session.Index) error {
	return h.db.Run(func() error {
		for _, next := range h.index.takeBatch(index) {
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
		h.index.applyBroadcastIndex(index)
		return
	}
	if h.connection.status.State == session.StateOnline {
		h.outbox.discardAbortedAttempts(index, max(h.connection.firstOnlineRound, h.clock.IndexRound+1))
	}
	h.outbox.markUncommittedAttempts(index)
	h.index.applyBucketIndex(index)
}

func (h sessionHandler) HandleMembership(membership session.Membership) error {
	return h.db.Run(func() error {
		h.saveMembership(membership)
		return nil
	})
}

func (h sessionHandler) HandleStatus(status session.Status) error {
	return h.db.Run(func() error {
		wasSuspended := h.profile.IsSuspended
		if previous := h.connection.status; status.State != previous.State || status.SyncRound != previous.SyncRound {
			h.connection.firstOnlineRound = h.clock.FilledRound + 1
		}
		h.control.applyStatus(status)
		if wasSuspended && !h.profile.IsSuspended {
			h.sender.releaseName()
		}
		return nil
	})
}
