package session

import "hushmarket.example/hush/internal/protocol/directory"

// A replica that returns from a partition lacks the newest decisions, but knows which round is open. So Status.SyncRound is the
// round before that one. One clock may be wrong (I9), and a Handler stores SyncRound. It therefore stays within maxSyncLead of
// the signed rounds, and follows them until it reaches its target.

// maxSyncLead exceeds the distance from a healthy replica's newest decision to the round before the open one.
const maxSyncLead = directory.MaxUndecidedRounds + 1

// syncTracker computes Status.SyncRound.
type syncTracker struct {
	// decidedRound is the newest decided round at the time when the session came online.
	decidedRound uint64
	// targetRound precedes the round that was open then. signedRound is the newest round of a decision or an index.
	targetRound, signedRound uint64
	// hasReceipt means that a quorum of the shard has since confirmed the clock.
	hasReceipt bool
}

func (t *syncTracker) getSyncRound() uint64 {
	return max(t.decidedRound, min(t.targetRound, t.signedRound+maxSyncLead))
}

// recordOpenRound takes the round that is open by a replica's Welcome. A failover replaces a clock that no receipt has confirmed.
func (t *syncTracker) recordOpenRound(round uint64) {
	if !t.hasReceipt {
		t.targetRound = max(round, 1) - 1
	}
}

func (t *syncTracker) recordSignedRound(round uint64) { t.signedRound = max(t.signedRound, round) }

// recordReceipt takes the round of a submission that followed the Welcome.
func (t *syncTracker) recordReceipt(round uint64) {
	t.targetRound, t.hasReceipt = min(t.targetRound, max(round, 1)-1), true
}

// updateSyncRound applies change to the syncTracker with round. It precedes the Handler's call for an index of that round.
func (t *statusTracker) updateSyncRound(change func(*syncTracker, uint64), round uint64) {
	previousRound := t.sync.getSyncRound()
	if change(&t.sync, round); t.isOnline() && t.sync.getSyncRound() != previousRound {
		t.updateStatus(func(status *Status) { status.SyncRound = t.sync.getSyncRound() })
	}
}
