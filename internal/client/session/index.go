package session

import (
	"fmt"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// minIndexRetention is the age below which a missing index is withheld, and not expired. It is less
// than the retention period because the newest decision that the session holds may lag.
const minIndexRetention = directory.MessageLifetime - time.Hour

// An index of more than maxPromptIndexRounds rounds yields to other calls of the Handler.
const maxPromptIndexRounds = 64

// bucketIndex is a verified hushpb.Index.
type bucketIndex struct {
	Index
	bucket, bucketBits uint32
	directoryDigest    []byte
}

func parseIndex(network *directory.Network, signed *hushpb.Signed) (*bucketIndex, error) {
	var document hushpb.Index
	if err := network.Verify(directory.Mailbox, signed, &document); err != nil {
		return nil, err
	}
	rounds, err := directory.SplitIndex(&document)
	if err != nil {
		return nil, err
	}
	index := Index{IsBroadcast: document.Bucket == onion.BucketBroadcast, FirstRound: document.FirstRound, LastRound: document.LastRound, Rounds: rounds}
	index.IdleRoundCount, index.Losses = min(document.IdleRoundCount, document.FirstRound), document.Losses
	return &bucketIndex{index, document.Bucket, document.BucketBits, document.DirectoryDigest}, nil
}

// handleIndex gives the Handler the rounds of an index that it has not yet seen. The caller holds mutex.
func (s *Session) handleIndex(signed *hushpb.Signed) error {
	verified, err := s.config.Shared.indexes.verifyDocument(s.network, signed, parseIndex)
	if err != nil {
		return err
	}
	index, nextRound := verified.Index, &s.nextBroadcastRound
	if !index.IsBroadcast {
		nextRound = &s.nextIndexRound
		if verified.bucket != directory.BucketOf(s.config.BucketValue, verified.bucketBits) {
			return fmt.Errorf("the entry sent another bucket's index for round %d", index.LastRound)
		}
		ageRounds := max(s.lastDecidedRound, index.LastRound) - index.FirstRound
		if index.FirstRound > *nextRound && ageRounds < s.network.CountRounds(minIndexRetention) {
			return fmt.Errorf("the entry withheld the index of rounds %d to %d", *nextRound, index.FirstRound-1)
		}
		// Every committed round has hints, if only dummies.
		if len(index.Rounds) > 0 && !s.store.HasDirectory(verified.directoryDigest) {
			return fmt.Errorf("the entry withheld the directory of rounds %d to %d", index.FirstRound, index.LastRound)
		}
	}
	if index.LastRound < *nextRound {
		return nil
	}
	index.FollowsGap = index.FirstRound > *nextRound || *nextRound == 0
	index.DropRoundsBefore(*nextRound)
	if len(index.Rounds) > 0 {
		s.recordCommit(index.Rounds[len(index.Rounds)-1].Round)
	}
	*nextRound = index.LastRound + 1
	call := func() error { return s.config.Handler.HandleIndex(index) }
	if index.IsBroadcast {
		s.dispatcher.enqueueCall(call)
		return nil
	}
	s.schedule.credit.indexRound = index.LastRound
	s.dispatcher.enqueueBulkCall(call, len(index.Rounds) > maxPromptIndexRounds)
	return nil
}

// DropRoundsBefore makes the index start at round or later. round must be at most LastRound.
func (i *Index) DropRoundsBefore(round uint64) {
	firstIdleRound := i.FirstRound - i.IdleRoundCount
	i.FirstRound = max(i.FirstRound, round)
	for len(i.Rounds) > 0 && i.Rounds[0].Round < i.FirstRound {
		firstIdleRound, i.Rounds = i.Rounds[0].Round+1, i.Rounds[1:]
	}
	i.IdleRoundCount = i.FirstRound - firstIdleRound
}

// updateSubscription returns the IndexRequest to send, or nil if connection's is current. The caller
// holds mutex.
func (s *Session) updateSubscription(connection *connection) *hushpb.IndexRequest {
	held, epoch, isForeground := connection.subscription, s.network.EpochOf(s.nextIndexRound), !s.schedule.isBackground
	// A background member would otherwise spend its catch-up waiting for the end of an aligned range.
	isForeground = isForeground || s.schedule.catchUpRoundsLeft > 0
	if connection.subscriptionEpoch == epoch+1 && held.GetForeground() == isForeground {
		return nil
	}
	connection.subscriptionEpoch = epoch + 1
	// The prefix must select the bucket in every epoch whose index is still to come.
	var bucketBits uint32
	for _, serial := range s.store.Summarize().DirectorySerials {
		if keys := s.store.FindDirectory(serial); keys != nil && keys.Epoch >= epoch {
			bucketBits = max(bucketBits, keys.BucketBits)
		}
	}
	prefix := directory.BucketOf(s.config.BucketValue, bucketBits) << (32 - bucketBits)
	if held != nil && held.BucketPrefix == prefix && held.Foreground == isForeground {
		return nil
	}
	connection.subscription = &hushpb.IndexRequest{BucketPrefix: prefix, FirstRound: s.nextIndexRound, Foreground: isForeground}
	return connection.subscription
}

// GetNextIndexRound returns the first round that the session's next IndexRequest would ask for.
func (s *Session) GetNextIndexRound() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextIndexRound
}
