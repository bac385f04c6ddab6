package session

import (
	"bytes"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// receiver gives each part of a frame to the type that owns its state.
type receiver struct {
	mutex       *sync.Mutex
	member      *member
	dispatcher  *dispatcher
	status      *statusTracker
	clock       *entryClock
	schedule    *schedule
	submissions *submissionTable
	feed        *roundFeed
	uplink      *uplink
	drafter     *drafter

	// membership is the one that the Handler holds.
	membership Membership
}

// handleFrame verifies and applies a frame. An error ends the connection. The other methods run under mutex.
func (r *receiver) handleFrame(connection *connection, frame *hushpb.ServerFrame) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()

	if frame.SlotAllowance != 0 {
		connection.slotAllowance = min(frame.SlotAllowance, directory.MaxSlotAllowance)
		r.uplink.applySlotAllowance()
	}
	if frame.Welcome != nil && !r.status.isOnline() {
		r.schedule.budget = 0 // No submission is in flight, so the entry's value is complete.
	}
	r.schedule.budget = max(r.schedule.budget, directory.SlotBudget(frame.SlotBudget))
	if frame.WarnedUnixMs > r.status.current.WarnedUnixMs {
		r.status.updateStatus(func(status *Status) {
			status.WarnedUnixMs, status.Warning = frame.WarnedUnixMs, parseSanction(r.member.network, frame.Warning)
		})
	}
	if frame.Welcome != nil || frame.PublicState != nil {
		r.publishMembership()
		connection.subscriptionEpoch = 0
	}
	if connection.isStandby {
		return handleStandbyFrame(connection, frame)
	}
	defer r.uplink.updateFailureDetector(connection)
	if frame.Welcome != nil {
		if err := r.handleWelcome(frame.Welcome); err != nil {
			return err
		}
	}
	if frame.Pong != nil {
		sent, err := connection.finishPing()
		if err != nil {
			return err
		}
		r.clock.addSample(frame.Pong.UnixNs, sent, readArrival())
	}
	submissionAge := time.Duration(frame.SubmissionAgeMs) * time.Millisecond
	if frame.Receipt != nil {
		if isNew, err := r.submissions.handleReceipt(frame.Receipt, submissionAge); err != nil {
			return err
		} else if isNew {
			r.uplink.recordReceipt()
			r.status.updateSyncRound((*syncTracker).recordReceipt, frame.Receipt.Round)
			r.uplink.timing.replicaLead = time.Duration(frame.SendLeadMs) * time.Millisecond
		}
	}
	for _, signed := range frame.Decisions {
		if err := r.handleDecision(signed); err != nil {
			return err
		}
	}
	if frame.Digest != nil {
		if err := r.feed.handleDigest(frame.Digest); err != nil {
			return err
		}
	}
	for _, signed := range frame.Indexes {
		if err := r.feed.handleIndex(signed); err != nil {
			return err
		}
	}
	if frame.RoundIndex != nil {
		if err := r.feed.handleRoundIndex(frame.RoundIndex); err != nil {
			return err
		}
	}
	if frame.StalledRound != 0 {
		r.status.recordStall(frame.StalledRound)
	}
	if frame.Replies.GetIsOverlaid() {
		if err := r.submissions.separateReply(frame.Replies, frame.Pages); err != nil {
			return err
		}
	}
	if frame.Replies != nil {
		r.submissions.handleReplies(frame.Replies)
	}
	if frame.Pages != nil {
		r.submissions.reads.handlePages(frame.Pages)
	}
	if frame.Refusal != nil {
		if frame.Refusal.Reason != hushpb.Refusal_REASON_OVERLOADED {
			connection.clockSamplesLeft = max(connection.clockSamplesLeft, 1) // The clock may be the cause.
		}
		return r.submissions.handleRefusal(frame.Refusal, submissionAge)
	}
	return nil
}

// handleStandbyFrame takes no clock sample, because the replicas' clocks may differ.
func handleStandbyFrame(connection *connection, frame *hushpb.ServerFrame) (err error) {
	if frame.Pong != nil {
		_, err = connection.finishPing()
	}
	return err
}

func (r *receiver) publishMembership() {
	membership := r.membership
	if membership.PublicState = r.member.shared.getPublicState(); !bytes.Equal(membership.PublicState, r.membership.PublicState) {
		r.dispatcher.enqueueCall(func() error { return r.dispatcher.handler.HandleMembership(membership) })
	}
	r.membership = membership
}

func (r *receiver) handleWelcome(welcome *hushpb.Welcome) error {
	knownRound := max(r.feed.lastDecidedRound, r.feed.nextIndexRound)
	if welcome.LastDecision != nil {
		if err := r.handleDecision(welcome.LastDecision); err != nil {
			return err
		}
	}
	// A process that was suspended has seen no time pass, and takes its reconnection for a failover.
	maxFailoverRounds := r.member.network.CountRounds(ioTimeout+failoverTimeout) + 2*r.schedule.BackgroundRounds
	openRound := r.member.network.RoundAt(time.Unix(0, welcome.UnixNs))
	if r.status.isOnline() && r.feed.lastDecidedRound <= knownRound+maxFailoverRounds {
		r.status.updateSyncRound((*syncTracker).recordOpenRound, openRound)
		return nil
	}
	r.status.sync = syncTracker{decidedRound: r.feed.lastDecidedRound}
	r.status.sync.recordSignedRound(max(r.feed.lastDecidedRound, max(r.feed.nextIndexRound, 1)-1))
	r.status.sync.recordOpenRound(openRound)
	if r.schedule.drawPhase(); !r.member.shared.skipsCatchUp.Load() {
		r.schedule.startCatchUp(readMonotonic(), r.feed.nextIndexRound, r.feed.lastDecidedRound)
	}
	r.status.updateStatus(func(status *Status) {
		status.State, status.Cause = StateOnline, ""
		status.IsCatchingUp, status.SyncRound = r.schedule.catchUpRoundsLeft > 0, r.status.sync.getSyncRound()
	})
	r.drafter.resumeRounds()
	return nil
}

func (r *receiver) handleDecision(signed *hushpb.Signed) error {
	decision, err := r.feed.handleDecision(signed)
	if err == nil {
		r.submissions.applyDecision(decision)
	}
	return err
}
