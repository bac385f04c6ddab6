package session

import (
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/roundindex"
)

// minIndexRetention is the age below which a missing index is withheld, and not expired. It is less
// than the retention period because the newest decision that the session holds may lag.
const minIndexRetention = directory.MessageLifetime - time.Hour

// An index of more than maxPromptIndexRounds rounds yields to other calls of the Handler.
const maxPromptIndexRounds = 64

// roundFeed verifies decisions and indexes, and gives each round's to the Handler once. Its callers hold the session's mutex.
type roundFeed struct {
	member     *member
	dispatcher *dispatcher
	status     *statusTracker
	schedule   *schedule

	lastDecidedRound uint64
	// decidedOffset is the most by which a decided round's close time, in Unix time, has exceeded the instant of its
	// arrival. Unlike the entry's clock, it is signed. It is 0 before the first decision.
	decidedOffset time.Duration
	// nextIndexRound and nextBroadcastRound are the first rounds not yet given to the Handler.
	nextIndexRound, nextBroadcastRound uint64
}

func parseDecision(network *directory.Network, signed *hushpb.Signed) (*hushpb.Decision, error) {
	decision := new(hushpb.Decision)
	return decision, network.Verify(directory.Mailbox, signed, decision)
}

func (f *roundFeed) handleDecision(signed *hushpb.Signed) (*hushpb.Decision, error) {
	decision, err := f.member.shared.decisions.verifyDocument(f.member.network, signed, parseDecision)
	if err != nil {
		return nil, err
	}
	if decision.Round > f.lastDecidedRound {
		f.lastDecidedRound = decision.Round
		f.decidedOffset = max(f.decidedOffset, time.Duration(f.member.network.CloseTime(decision.Round).UnixNano())-readMonotonic())
		f.dispatcher.deferCall(func() error { return f.dispatcher.handler.HandleDecision(decision) })
	}
	if decision.Committed {
		f.status.recordCommit(decision.Round)
	}
	f.status.updateSyncRound((*syncTracker).recordSignedRound, decision.Round)
	return decision, nil
}

// findMaxPlausibleRound returns the last round that can be open now, judging by signed rounds and the local monotonic clock.
func (f *roundFeed) findMaxPlausibleRound() uint64 {
	network := f.member.network
	maxRound := max(f.lastDecidedRound, f.nextIndexRound) + network.CountRoundsCeil(maxUnsignedLead)
	if f.decidedOffset == 0 {
		return maxRound
	}
	return min(maxRound, network.RoundAt(f.findMaxPlausibleTime()))
}

// findMaxPlausibleTime projects the decided rounds to the present. Before the first decision it precedes every round.
func (f *roundFeed) findMaxPlausibleTime() time.Time {
	return time.Unix(0, int64(f.decidedOffset+readMonotonic()+f.member.network.RoundTimeout+outcomeTimeout))
}

func (f *roundFeed) handleIndex(signed *hushpb.Signed) error {
	verified, err := f.member.shared.indexes.verifyDocument(f.member.network, signed, parseIndex)
	if err != nil {
		return err
	}
	return f.deliverIndex(verified, verified.Index)
}

func (f *roundFeed) handleRoundIndex(received *hushpb.RoundIndex) error {
	statements, err := roundindex.ListStatements(f.member.store, received)
	parse := func(network *directory.Network, signed *hushpb.Signed) (*roundIndex, error) {
		return parseRoundIndex(network, signed, received.BroadcastHints)
	}
	for _, statement := range statements {
		var verified *roundIndex
		if verified, err = f.member.shared.roundIndexes.verifyDocument(f.member.network, statement, parse); err != nil {
			continue
		}
		if err := f.deliverIndex(&verified.bucketIndex, verified.broadcast); err != nil {
			return err
		}
		return f.deliverIndex(&verified.bucketIndex, verified.Index)
	}
	return err
}

func (f *roundFeed) handleDigest(signed *hushpb.Signed) error {
	verified, err := f.member.shared.digests.verifyDocument(f.member.network, signed, parseDigest)
	if err != nil {
		return err
	}
	return f.deliverIndex(&verified.bucketIndex, verified.expandRounds())
}

// deliverIndex gives the Handler the rounds of index, the content of verified, that it has not yet seen.
func (f *roundFeed) deliverIndex(verified *bucketIndex, index Index) error {
	nextRound := &f.nextBroadcastRound
	if !index.IsBroadcast {
		nextRound = &f.nextIndexRound
		if verified.bucket != directory.BucketOf(f.member.bucketValue, verified.bucketBits) {
			return fmt.Errorf("the entry sent another bucket's index for round %d", index.LastRound)
		}
		// Every committed round has hints, if only dummies.
		isMissing := func(digest []byte) bool { return !f.member.store.HasDirectory(digest) }
		if len(index.Rounds) > 0 && (len(verified.directoryDigests) == 0 || slices.ContainsFunc(verified.directoryDigests, isMissing)) {
			return fmt.Errorf("the entry withheld the directory of rounds %d to %d", index.FirstRound, index.LastRound)
		}
		// The broadcast hints go first. Otherwise the entry could omit them all, and leave no gap.
		if count := len(index.Rounds); count > 0 && index.Rounds[count-1].Round >= f.nextBroadcastRound {
			return fmt.Errorf("the entry withheld the broadcast hints of rounds %d to %d", f.nextBroadcastRound, index.LastRound)
		}
	}
	ageRounds := max(f.lastDecidedRound, index.LastRound) - index.FirstRound
	if index.FirstRound > *nextRound && ageRounds < f.member.network.CountRounds(minIndexRetention) {
		return fmt.Errorf("the entry withheld the index of rounds %d to %d", *nextRound, index.FirstRound-1)
	}
	if index.LastRound < *nextRound {
		return nil
	}
	index.FollowsGap = index.FirstRound > *nextRound
	index.DropRoundsBefore(*nextRound)
	if len(index.Rounds) > 0 {
		f.status.recordCommit(index.Rounds[len(index.Rounds)-1].Round)
	}
	*nextRound = index.LastRound + 1
	f.status.updateSyncRound((*syncTracker).recordSignedRound, index.LastRound)
	call := func() error { return f.dispatcher.handler.HandleIndex(index) }
	if index.IsBroadcast {
		f.dispatcher.enqueueCall(call)
		return nil
	}
	f.schedule.catchUp.recordIndex(readArrival(), index.LastRound)
	f.dispatcher.enqueueBulkCall(call, len(index.Rounds) > maxPromptIndexRounds)
	return nil
}

// updateSubscription returns the IndexRequest to send, or nil if connection's is current.
func (f *roundFeed) updateSubscription(connection *connection) *hushpb.IndexRequest {
	held, epoch, isForeground := connection.subscription, f.member.network.EpochOf(f.nextIndexRound), !f.schedule.isBackground
	// A background member would otherwise spend its catch-up waiting for the next digests.
	isForeground = isForeground || !f.status.isOnline() || f.schedule.catchUpRoundsLeft > 0 || f.member.timesDecisions
	if connection.subscriptionEpoch == epoch+1 && held.GetForeground() == isForeground {
		return nil
	}
	connection.subscriptionEpoch = epoch + 1
	// The prefix must select the bucket in every epoch whose index is still to come.
	var bucketBits uint32
	for _, serial := range f.member.store.Summarize().DirectorySerials {
		if keys := f.member.store.FindDirectory(serial); keys != nil && keys.Epoch >= epoch {
			bucketBits = max(bucketBits, keys.BucketBits)
		}
	}
	prefix := directory.BucketOf(f.member.bucketValue, bucketBits) << (32 - bucketBits)
	if held != nil && held.GetPrefixBits() == bucketBits && held.Foreground == isForeground {
		return nil
	}
	connection.subscription = &hushpb.IndexRequest{
		BucketPrefix: prefix, PrefixBits: &bucketBits, FirstRound: min(f.nextIndexRound, f.nextBroadcastRound), Foreground: isForeground,
	}
	return connection.subscription
}
