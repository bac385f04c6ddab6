package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const (
	// maxUploadQueueDelay is about the longest time for which one round's chunks occupy the uplink, which the write slots share.
	maxUploadQueueDelay = 150 * time.Millisecond
	// minUploadSuspicionTimeout is long because a Ping waits behind the chunks.
	minUploadSuspicionTimeout = 2 * time.Second
	// An attempt costs an overloaded entry a handshake and a chunk, and refused uploads accumulate. So their backoff is longer.
	minOverloadBackoff = 2 * time.Second
	maxOverloadBackoff = time.Minute
)

var errUploadOverloaded = errors.New("the network is overloaded, and refuses files first")

// uploadPacer sizes and times the submissions. It follows only the link's speed and the entry's refusals, and never what a slot holds.
type uploadPacer struct {
	// slotDelay is by how much one slot has lengthened a round trip. It is 0 before the first submission.
	slotDelay time.Duration
	lastRound uint64
	// admittedLimit follows the number of slots that an overloaded entry admits. It is 0 until the entry refuses one.
	admittedLimit int
}

func (p *uploadPacer) countSlots(limit int) int {
	return min(max(int(maxUploadQueueDelay/max(p.slotDelay, 1)), 1), cmp.Or(p.admittedLimit, limit), limit)
}

// recordAdmission takes the number of a submission's slots that entered their round.
func (p *uploadPacer) recordAdmission(sentCount, admittedCount int) {
	if admittedCount < sentCount {
		p.admittedLimit = max(admittedCount, 1)
	} else if p.admittedLimit > 0 {
		p.admittedLimit = max(p.admittedLimit, 2*sentCount)
	}
}

// uploadTransfer is the part of an upload that uses one connection. It sends a submission, and a Ping behind it.
// The Pong measures the link, and permits the next submission. The acknowledgements follow when the round ends.
type uploadTransfer struct {
	*uploader
	upload     *Upload
	connection *connection

	clock entryClock
	// pending holds the submissions without an answer, oldest first. inTransit, if not nil, has no Pong yet.
	pending   []*chunkSubmission
	inTransit *chunkSubmission
	// failedCount counts the consecutive submissions without an acknowledgement.
	failedCount int
	hasProgress bool
	// closeCause, if not nil, ends the connection once the pending submissions have their answers.
	closeCause error
	// failure ends the upload. Any other error ends only the connection.
	failure error
}

type chunkSubmission struct {
	round  uint64
	layout onion.Layout
	sentAt instant
	// indexes are those in Upload.Operations.
	indexes   []int
	replyKeys []onion.ReplyKeys
}

// sendChunks returns nil once the upload is finished.
func (t *uploadTransfer) sendChunks(ctx context.Context) error {
	defer t.connection.closeWithContext(ctx)()
	helloSentAt := readMonotonic()
	t.connection.expectAnswer(maxReceiptProbeDelay, minUploadSuspicionTimeout+4*t.connection.minRoundTrip)
	if err := t.connector.sendHello(t.connection); err != nil {
		return err
	}
	frames, stopped := make(chan *hushpb.ServerFrame), make(chan struct{})
	defer close(stopped)
	var readError error
	go func() {
		defer close(frames)
		for {
			var frame *hushpb.ServerFrame
			if frame, readError = t.connection.readFrame(); readError != nil {
				return
			}
			select {
			case frames <- frame:
			case <-stopped:
				return
			}
		}
	}()
	for !t.upload.isFinished() {
		delay, err := t.submitIfDue()
		if err != nil {
			return err
		}
		select {
		case <-time.After(delay):
		case frame, isOpen := <-frames:
			if !isOpen {
				if t.inTransit != nil && errors.Is(readError, errUnresponsive) {
					t.recordTransit() // The link may only be slow.
				}
				return readError
			}
			if err := t.handleFrame(frame, helloSentAt); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *uploadTransfer) handleFrame(frame *hushpb.ServerFrame, helloSentAt instant) error {
	if frame.PublicState != nil {
		if err := t.member.shared.mergeDocuments(frame.PublicState); err != nil {
			return err
		}
	}
	if frame.Refusal != nil {
		return refusalError{frame.Refusal}
	}
	if frame.Welcome != nil {
		t.clock.addSample(frame.Welcome.UnixNs, helloSentAt, readMonotonic())
	}
	if frame.Pong != nil {
		sentAt, err := t.connection.finishPing()
		if err != nil {
			return err
		}
		if t.clock.addSample(frame.Pong.UnixNs, sentAt, readMonotonic()); t.inTransit != nil && sentAt >= t.inTransit.sentAt {
			t.recordTransit()
		}
	}
	if frame.ChunkReplies != nil {
		return t.handleReplies(frame.ChunkReplies)
	}
	return nil
}

func (t *uploadTransfer) recordTransit() {
	delay := max(readMonotonic()-t.inTransit.sentAt-t.clock.estimateRoundTrip(), 0)
	t.pacer.slotDelay, t.inTransit = min(delay/time.Duration(len(t.inTransit.indexes)), ioTimeout), nil
}

// submitIfDue returns the longest time until its next call.
func (t *uploadTransfer) submitIfDue() (delay time.Duration, _ error) {
	network, now := t.member.network, readMonotonic()
	entryTime := t.clock.estimateTime(now)
	if len(t.pending) > 0 && entryTime.After(network.CloseTime(t.pending[0].round).Add(network.RoundTimeout)) {
		return 0, fmt.Errorf("the entry has not answered the chunks of round %d", t.pending[0].round)
	}
	if t.closeCause != nil && len(t.pending) == 0 {
		return 0, t.closeCause
	}
	unsent, current := t.listUnsent(), t.member.store.FindNewestDirectory(network.RoundAt(entryTime))
	if !t.clock.isKnown || t.inTransit != nil || t.closeCause != nil || len(unsent) == 0 || current == nil {
		return network.RoundInterval, nil
	}
	slotCount := t.pacer.countSlots(min(len(unsent), current.GetClass(onion.ClassUpload).MaxRoundSlots))
	transitTime := t.clock.estimateRoundTrip() + time.Duration(slotCount)*t.pacer.slotDelay
	if !t.hasSent() {
		transitTime += 2 * t.clock.estimateRoundTrip() // For TCP's slow start.
	}
	// The lane joins the round a quarter of an interval before its close.
	round := network.RoundAt(entryTime.Add(transitTime + min(transitTime/4, network.RoundInterval) + network.RoundInterval/4))
	if lastRound := t.pacer.lastRound; round <= lastRound && lastRound < round+network.CountRounds(ioTimeout) {
		return network.RoundInterval / 16, nil
	}
	keys := t.member.store.FindNewestDirectory(round)
	if keys == nil {
		return network.RoundInterval, nil
	}
	t.connection.expectAnswer(maxReceiptProbeDelay, minUploadSuspicionTimeout+2*transitTime)
	t.failure = t.submitSlots(keys, round, unsent[:slotCount], len(unsent)-slotCount)
	return network.RoundInterval, t.failure
}

func (t *uploadTransfer) hasSent() bool {
	return len(t.pending) > 0 || t.hasProgress || t.failedCount > 0
}

// listUnsent returns the indexes of the operations that are not acknowledged, refused or pending.
func (t *uploadTransfer) listUnsent() (indexes []int) {
	for index, isAcknowledged := range t.upload.Progress.IsAcknowledged {
		if !isAcknowledged && !slices.Contains(t.upload.refusedIndexes, index) &&
			!slices.ContainsFunc(t.pending, func(sent *chunkSubmission) bool { return slices.Contains(sent.indexes, index) }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (t *uploadTransfer) submitSlots(keys *directory.Directory, round uint64, indexes []int, laterCount int) error {
	sent := &chunkSubmission{
		round: round, layout: keys.GetLayout(onion.ClassUpload), indexes: indexes, replyKeys: make([]onion.ReplyKeys, len(indexes)),
	}
	requests := make([]onion.Request, len(indexes))
	for position, index := range indexes {
		requests[position] = onion.Request{
			Class: onion.ClassUpload, Round: round, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round),
			Operation: t.upload.Operations[index],
		}
	}
	message := &hushpb.LaneSubmission{
		Round: round, DirectorySerial: keys.Serial, LaterSlotCount: uint32(laterCount),
		Onions: make([]byte, len(indexes)*sent.layout.OnionSize(int(directory.Entry))),
	}
	if err := sent.layout.BuildOnions(t.member.network.ID, requests, message.Onions, sent.replyKeys); err != nil {
		return err
	}
	sent.sentAt, t.pending, t.inTransit, t.pacer.lastRound = readMonotonic(), append(t.pending, sent), sent, round
	t.connection.sendFrames(&hushpb.ClientFrame{Chunks: message}, t.connection.startPing())
	return nil
}

// handleReplies leaves a slot without an authentic reply to a later round.
func (t *uploadTransfer) handleReplies(replies *hushpb.LaneReplies) error {
	position := slices.IndexFunc(t.pending, func(sent *chunkSubmission) bool { return sent.round == replies.Round })
	if position < 0 {
		return nil
	}
	answered, network := t.pending[position], t.member.network
	t.pending = slices.Delete(t.pending, position, position+1)
	switch replies.Outcome {
	case hushpb.LaneReplies_OUTCOME_OVER_BUDGET:
		// Without retry_round, another upload has overdrawn the budget since the admission.
		if replies.RetryRound != 0 {
			t.failure = &UploadBudgetError{RetryTime: network.OpenTime(replies.RetryRound)}
		}
	case hushpb.LaneReplies_OUTCOME_OVERLOADED:
		t.pacer.recordAdmission(len(answered.indexes), 0)
		t.closeCause = errUploadOverloaded
	case hushpb.LaneReplies_OUTCOME_ANSWERED:
		t.pacer.recordAdmission(len(answered.indexes), len(replies.Data)/answered.layout.ReplySize())
		if t.openReplies(answered, replies.Data) {
			t.hasProgress, t.failedCount = true, 0
			if t.upload.SaveProgress != nil {
				t.failure = errors.Join(t.failure, t.upload.SaveProgress(t.upload.Progress))
			}
			return t.failure
		}
	}
	// Each attempt costs data and budget, so consecutive failures end the connection, and the next one waits for its backoff.
	if t.failedCount++; t.failedCount >= directory.MaxUndecidedRounds && t.closeCause == nil {
		t.closeCause = fmt.Errorf("%d upload rounds have failed, the last with %v", t.failedCount, replies.Outcome)
	}
	return t.failure
}

// openReplies takes the replies of a prefix of the slots, and reports whether any is a new acknowledgement or refusal.
func (t *uploadTransfer) openReplies(answered *chunkSubmission, data []byte) (hasProgress bool) {
	progress, replySize := &t.upload.Progress, answered.layout.ReplySize()
	for position, index := range answered.indexes[:min(len(answered.indexes), len(data)/replySize)] {
		result, err := answered.layout.OpenReply(answered.replyKeys[position], data[position*replySize:][:replySize])
		switch isChunk := t.upload.Operations[index].Kind == onion.OperationStoreChunk; {
		case err != nil:
			continue
		case isChunk && result.Kind == onion.ResultRefused:
			t.upload.refusedIndexes, hasProgress = append(t.upload.refusedIndexes, index), true
			continue
		case isChunk && (result.Kind != onion.ResultChunkStored || result.Round == 0):
			continue
		case isChunk:
			progress.FirstRound = min(cmp.Or(progress.FirstRound, result.Round), result.Round)
			progress.LastRound = max(progress.LastRound, answered.round, t.member.network.RoundAt(t.clock.estimateTime(readMonotonic())))
		}
		progress.IsAcknowledged[index], hasProgress = true, true
	}
	return hasProgress
}
