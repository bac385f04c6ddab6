package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

const (
	// minUploadSuspicionTimeout is long because a Ping waits behind the chunks. Until the uplink is measured, the bytes in flight add
	// their time at assumedSlowRate, up to maxAssumedQueueDelay.
	minUploadSuspicionTimeout = 2 * time.Second
	assumedSlowRate           = 4000
	maxAssumedQueueDelay      = 4 * time.Second
	// The wait for a permit is a problem after permitProblemDelay. After permitTimeout, the upload tries another replica.
	permitProblemDelay = 5 * time.Second
	permitTimeout      = 2 * time.Minute
	// A submission that the entry holds is sent again only if that saves over minRepetitionGain.
	minRepetitionGain = 10 * time.Second
	// maxFailedAttempts consecutive attempts without an acknowledgement end a connection. The last has one slot.
	maxFailedAttempts = 3
)

var (
	errSlowUplink       = errors.New("the uplink is too slow for chunks")
	errAttemptsFailed   = errors.New("consecutive upload rounds have failed")
	errPermitTimeout    = errors.New("the entry has not permitted the upload")
	errChunksUnanswered = errors.New("the entry has not answered a submission of chunks")
)

// uploadTransfer is the part of an upload that uses one connection. It asks for a permit, and sends each submission in fragments,
// at the pacer's rate. The acknowledgements follow when the round ends.
type uploadTransfer struct {
	*uploader
	upload     *Upload
	connection *connection

	clock entryClock
	// permittedCount is the number of slots that may be submitted. If isRequesting, more were requested at requestedAt.
	permittedCount int
	isRequesting   bool
	requestedAt    instant
	// sending is nil, or has bytes that have not left. pending holds the other submissions without an answer, and
	// arriving those whose last fragment has no Pong.
	sending           *chunkSubmission
	pending, arriving []*chunkSubmission
	// failedCount counts the consecutive attempts without an acknowledgement. The submissions that began before failedAt are one attempt.
	failedCount int
	failedAt    instant
	// isLate means that the newest submission has missed its round.
	isLate                    bool
	hasSubmitted, hasProgress bool
	// failure ends the upload. Any other error ends only the connection.
	failure error
}

type chunkSubmission struct {
	round  uint64
	layout onion.Layout
	// indexes are those in Upload.Operations.
	indexes   []int
	replyKeys []onion.ReplyKeys
	// message has the onions from offset on. It is nil once they have left, at sentAt.
	message           *hushpb.LaneSubmission
	offset, size      int
	startedAt, sentAt instant
	// predictedArrival has no slack. isFromStartup means that it assumes an uplink that has delayed no fragment.
	predictedArrival time.Time
	isFromStartup    bool
}

// sendChunks returns nil once the upload is finished.
func (t *uploadTransfer) sendChunks(ctx context.Context) error {
	defer t.connection.closeWithContext(ctx)()
	hello, err := t.connector.buildHelloFrame(t.connection)
	if err != nil {
		return err
	}
	helloSentAt := readMonotonic()
	t.connection.sendFrames(hello)
	t.requestPermit(len(t.listUnsent()))
	t.pacer.startConnection(helloSentAt, t.measureHandshakeExcess())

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
		t.updateFailureDetector()
		select {
		case <-time.After(delay):
		case frame, isOpen := <-frames:
			if !isOpen {
				return readError
			}
			if err := t.handleFrame(frame, helloSentAt); err != nil {
				return err
			}
		}
	}
	return nil
}

// measureHandshakeExcess returns 0 if the session has measured no round trip.
func (t *uploadTransfer) measureHandshakeExcess() time.Duration {
	t.connector.mutex.Lock()
	defer t.connector.mutex.Unlock()
	if !t.connector.clock.isKnown {
		return 0
	}
	return t.connection.minRoundTrip - t.connector.clock.estimateRoundTrip()
}

// updateFailureDetector pings less often the longer a permit takes.
func (t *uploadTransfer) updateFailureDetector() {
	probeDelay, queueDelay := maxReceiptProbeDelay, t.pacer.computeDuration(2*t.pacer.inFlightSize)
	if t.awaitsPermit() {
		probeDelay = max(probeDelay, (instant(t.connection.socket.activity.Load())-t.requestedAt)/4)
	}
	if t.pacer.delayCount == 0 {
		queueDelay = min(time.Duration(t.pacer.inFlightSize)*time.Second/assumedSlowRate, maxAssumedQueueDelay)
	}
	t.connection.expectAnswer(probeDelay, minUploadSuspicionTimeout+4*t.connection.minRoundTrip+t.pacer.pathDelay+queueDelay+t.pacer.arrivalMargin)
}

func (t *uploadTransfer) awaitsPermit() bool {
	return t.isRequesting && t.permittedCount == 0 && t.sending == nil && len(t.pending) == 0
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
		t.handlePong(sentAt, time.Unix(0, frame.Pong.UnixNs))
	}
	if frame.PermittedChunkCount != 0 {
		if t.awaitsPermit() && readMonotonic()-t.requestedAt > permitProblemDelay {
			t.setProblem(UploadProblemNone)
		}
		t.permittedCount, t.isRequesting = t.permittedCount+int(min(frame.PermittedChunkCount, memberlink.MaxPermittedChunks)), false
	}
	if frame.ChunkReplies != nil {
		return t.handleReplies(frame.ChunkReplies)
	}
	return nil
}

// predictArrival returns the entry's time at which the shortest frame arrives if it leaves at sentAt.
func (t *uploadTransfer) predictArrival(sentAt instant) time.Time {
	return time.Unix(0, int64(sentAt+t.clock.maxOffset+t.pacer.pathDelay))
}

func (t *uploadTransfer) estimateRoundTrip() time.Duration {
	return t.clock.estimateRoundTrip() + t.pacer.pathDelay
}

// handlePong takes the entry's time at the arrival of the Ping that left at sentAt.
func (t *uploadTransfer) handlePong(sentAt instant, arrival time.Time) {
	t.clock.addSample(arrival.UnixNano(), sentAt, readMonotonic())
	if len(t.pacer.inFlight) > 0 && sentAt >= t.pacer.inFlight[0].sentAt {
		t.pacer.recordDelivery(arrival.Sub(t.predictArrival(sentAt)))
	}
	if len(t.arriving) > 0 && sentAt >= t.arriving[0].sentAt {
		t.pacer.recordLateness(arrival.Sub(t.arriving[0].predictedArrival))
		t.isLate, t.arriving = arrival.After(t.member.network.CloseTime(t.arriving[0].round)), t.arriving[1:]
	}
}

// submitIfDue returns the longest time until its next call.
func (t *uploadTransfer) submitIfDue() (delay time.Duration, _ error) {
	network, now := t.member.network, readMonotonic()
	if err := t.checkTimeouts(now); err != nil {
		return 0, err
	}
	if t.pacer.isPaused() {
		t.measureBase(now)
		return pausePingInterval, nil
	}
	if t.pacer.needsProbe() && !t.hasSubmitted { // A probe discards the fragments of a submission.
		return t.probeIfDue(now), nil
	}
	if t.sending == nil {
		if t.failedCount >= maxFailedAttempts || t.pacer.isTooSlow() {
			return network.RoundInterval, t.findCloseCause()
		}
		t.dropDistantSubmissions(now)
		if delay, t.failure = t.startSubmission(now); t.sending == nil {
			return delay, t.failure
		}
	}
	return t.continueSubmission(), nil
}

func (t *uploadTransfer) checkTimeouts(now instant) error {
	network, roundTrip := t.member.network, t.estimateRoundTrip()
	isOverdue := func(sent *chunkSubmission) bool {
		return t.clock.estimateTime(now).Sub(network.CloseTime(sent.round)) > network.RoundTimeout+roundTrip
	}
	switch waitDuration := now - t.requestedAt - t.connection.minRoundTrip; {
	case len(t.arriving) == 0 && slices.ContainsFunc(t.pending, isOverdue):
		return errChunksUnanswered
	case t.awaitsPermit() && waitDuration > permitTimeout:
		return errPermitTimeout
	case t.awaitsPermit() && waitDuration > permitProblemDelay:
		t.setProblem(UploadProblemUnavailable)
	}
	return nil
}

// findCloseCause returns nil until the submissions have their answers.
func (t *uploadTransfer) findCloseCause() error {
	switch {
	case len(t.pending)+len(t.arriving) > 0:
		return nil
	case t.isLate || t.pacer.isTooSlow():
		return errSlowUplink
	}
	return errAttemptsFailed
}

// requestPermit keeps the permitted slots one submission ahead.
func (t *uploadTransfer) requestPermit(unsentCount int) {
	count := min(unsentCount-t.permittedCount, memberlink.MaxPermittedChunks)
	if t.failedCount >= maxFailedAttempts-1 {
		count = min(count, 1-t.permittedCount-len(t.pending))
	}
	if count > 0 && !t.isRequesting && t.permittedCount <= memberlink.MaxPermittedChunks/2 {
		t.isRequesting, t.requestedAt = true, readMonotonic()
		t.connection.sendFrames(&hushpb.ClientFrame{RequestedChunkCount: uint32(count)})
	}
}

// dropDistantSubmissions leaves slots to a nearer round if the uplink has become much faster since their round was chosen.
func (t *uploadTransfer) dropDistantSubmissions(now instant) {
	t.pending = slices.DeleteFunc(t.pending, func(sent *chunkSubmission) bool {
		transit, slack := t.pacer.predictTransit(sent.size, t.estimateRoundTrip())
		return t.member.network.CloseTime(sent.round).Sub(t.predictArrival(now)) > minRepetitionGain+4*(transit+slack)
	})
}

// startSubmission sets sending, or else returns the longest time until its next call.
func (t *uploadTransfer) startSubmission(now instant) (delay time.Duration, _ error) {
	network, unsent, roundTrip := t.member.network, t.listUnsent(), t.estimateRoundTrip()
	t.requestPermit(len(unsent))
	current := t.member.store.FindNewestDirectory(network.RoundAt(t.clock.estimateTime(now)))
	if min(len(unsent), t.permittedCount) == 0 || len(t.pending) >= memberlink.MaxPendingChunkSubmissions || current == nil {
		return network.RoundInterval, nil
	}
	class := current.GetClass(onion.ClassUpload)
	onionSize := class.Layout.OnionSize(int(directory.Entry))
	slotCount := min(int(math.Ceil(t.pacer.rate*network.RoundInterval.Seconds()/float64(onionSize))), len(unsent), t.permittedCount, class.MaxRoundSlots)
	if size, dueAt := t.pacer.planFragment(slotCount*onionSize, roundTrip); size == 0 {
		return network.RoundInterval, nil
	} else if dueAt > now {
		return dueAt - now, nil
	}
	transit, slack := t.pacer.predictTransit(slotCount*onionSize, roundTrip)
	// The lane joins the round a quarter of an interval before its close.
	round := network.RoundAt(t.predictArrival(now).Add(min(transit+slack, memberlink.MaxChunkLead) + network.RoundInterval/4))
	if round == t.lastRound || slices.ContainsFunc(t.pending, func(sent *chunkSubmission) bool { return sent.round == round }) {
		return network.RoundInterval / 16, nil
	}
	keys := t.member.store.FindNewestDirectory(round)
	if keys == nil {
		return network.RoundInterval, nil
	}
	started, err := t.buildSubmission(keys, round, unsent[:slotCount], len(unsent)-slotCount)
	if err != nil {
		return 0, err
	}
	started.startedAt, started.predictedArrival, started.isFromStartup = now, t.predictArrival(now).Add(transit), t.pacer.delayCount == 0
	t.sending, t.lastRound, t.permittedCount, t.hasSubmitted = started, round, t.permittedCount-slotCount, true
	t.requestPermit(len(unsent) - slotCount)
	return 0, nil
}

// continueSubmission sends the next fragment of sending, or abandons a submission that cannot reach its round.
// It returns the longest time until its next call.
func (t *uploadTransfer) continueSubmission() time.Duration {
	sending, now := t.sending, readMonotonic()
	onions := sending.message.Onions
	// The rate may still rise.
	if arrival := t.predictArrival(now).Add(t.pacer.computeDuration(len(onions)) / 2); arrival.After(t.member.network.CloseTime(sending.round)) {
		if !sending.isFromStartup { // Otherwise the new rate explains the lateness.
			t.pacer.recordLateness(arrival.Sub(sending.predictedArrival))
		}
		t.sending, t.isLate, t.permittedCount = nil, true, t.permittedCount+len(sending.indexes)
		t.recordFailure(sending)
		return 0
	}
	size, dueAt := t.pacer.planFragment(len(onions), t.estimateRoundTrip())
	switch {
	case size == 0:
		return t.member.network.RoundInterval
	case dueAt > now:
		return dueAt - now
	}
	switch delay := t.measureBase(now); {
	case delay > 0:
		return delay
	case size < len(onions):
		t.sendFragment(&hushpb.ClientFrame{ChunkFragment: onions[:size], ChunkOffset: uint32(sending.offset)}, size)
		sending.message.Onions, sending.offset = onions[size:], sending.offset+size
	default:
		t.sendFragment(&hushpb.ClientFrame{Chunks: sending.message, ChunkOffset: uint32(sending.offset)}, size)
		sending.message, sending.sentAt = nil, t.pacer.lastSent.sentAt
		t.sending, t.pending, t.arriving = nil, append(t.pending, sending), append(t.arriving, sending)
	}
	return 0
}

// probeIfDue sends a fragment that the next submission discards. It returns the longest time until its next call.
func (t *uploadTransfer) probeIfDue(now instant) time.Duration {
	if t.pacer.inFlightSize > 0 {
		return t.member.network.RoundInterval
	}
	delay, size := t.measureBase(now), t.pacer.getProbeSize()
	if delay == 0 {
		t.sendFragment(&hushpb.ClientFrame{ChunkFragment: make([]byte, size)}, size)
	}
	return delay
}

// measureBase precedes a fragment that is due. It may send a lone Ping, and returns how long the fragment must wait.
func (t *uploadTransfer) measureBase(now instant) time.Duration {
	if t.pacer.needsBasePing(now) {
		t.pacer.recordBasePing(now)
		t.connection.sendFrames(t.connection.startPing())
	}
	return max(t.pacer.baseSentAt+baseFrameGap-now, 0)
}

func (t *uploadTransfer) sendFragment(frame *hushpb.ClientFrame, size int) {
	t.pacer.recordSend(readMonotonic(), size)
	t.connection.sendFrames(frame, t.connection.startPing())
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

func (t *uploadTransfer) buildSubmission(keys *directory.Directory, round uint64, indexes []int, laterCount int) (*chunkSubmission, error) {
	built := &chunkSubmission{
		round: round, layout: keys.GetLayout(onion.ClassUpload), indexes: indexes, replyKeys: make([]onion.ReplyKeys, len(indexes)),
	}
	requests := make([]onion.Request, len(indexes))
	for position, index := range indexes {
		requests[position] = onion.Request{
			Class: onion.ClassUpload, Round: round, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round),
			Operation: t.upload.getOperation(index),
		}
	}
	built.message = &hushpb.LaneSubmission{
		Round: round, DirectorySerial: keys.Serial, LaterSlotCount: uint32(laterCount),
		Onions: make([]byte, len(indexes)*built.layout.OnionSize(int(directory.Entry))),
	}
	if err := built.layout.BuildOnions(t.member.network.ID, requests, built.message.Onions, built.replyKeys); err != nil {
		return nil, fmt.Errorf("build the onions of round %d: %w", round, err)
	}
	built.size = len(built.message.Onions)
	return built, nil
}

// handleReplies leaves a slot without an authentic reply to a later round.
func (t *uploadTransfer) handleReplies(replies *hushpb.LaneReplies) error {
	position := slices.IndexFunc(t.pending, func(sent *chunkSubmission) bool { return sent.round == replies.Round })
	if position < 0 {
		return nil
	}
	answered := t.pending[position]
	t.pending = slices.Delete(t.pending, position, position+1)
	switch {
	// Without retry_round, another upload has overdrawn the budget since the admission.
	case replies.Outcome == hushpb.LaneReplies_OUTCOME_OVER_BUDGET && replies.RetryRound != 0:
		t.failure = &UploadBudgetError{RetryTime: t.member.network.OpenTime(replies.RetryRound)}
	case replies.Outcome == hushpb.LaneReplies_OUTCOME_ANSWERED && t.openReplies(answered, replies.Data):
		t.hasProgress, t.failedCount = true, 0
		t.setProblem(UploadProblemNone)
		t.upload.publishProgress()
	default:
		t.permittedCount = 0 // A new permit waits for the end of an outage or an overload.
		t.recordFailure(answered)
	}
	return t.failure
}

func (t *uploadTransfer) recordFailure(failed *chunkSubmission) {
	if failed.startedAt >= t.failedAt {
		t.failedCount, t.failedAt = t.failedCount+1, readMonotonic()
	}
}

// openReplies takes the replies of a prefix of the slots, and reports whether any is a new acknowledgement or refusal.
func (t *uploadTransfer) openReplies(answered *chunkSubmission, data []byte) (hasProgress bool) {
	progress, replySize := &t.upload.Progress, answered.layout.ReplySize()
	for position, index := range answered.indexes[:min(len(answered.indexes), len(data)/replySize)] {
		result, err := answered.layout.OpenReply(answered.replyKeys[position], data[position*replySize:][:replySize])
		switch isChunk := t.upload.getOperation(index).Kind == onion.OperationStoreChunk; {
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
