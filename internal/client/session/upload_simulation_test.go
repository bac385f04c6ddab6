package session

import (
	"context"
	"encoding/binary"
	"io"
	"iter"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const (
	segmentSize, packetHeaderSize = 1400, 52
	// A member on the low data setting sends about textFrameSize bytes a second, acknowledgements included.
	textFrameSize = 1300
	passDuration  = 700 * time.Millisecond
)

// linkModel describes an uplink with one queue, which the member's write slots share.
type linkModel struct {
	kbits     int
	roundTrip time.Duration
	// burstSize bytes pass at once after an idle period, as through a token bucket.
	burstSize int
	// A packet has up to jitter of further delay. A lost one arrives a round trip and 200 ms later.
	jitter   time.Duration
	lossRate float64
	// addedDelay lengthens the uplink's path.
	addedDelay time.Duration
}

// uploadSimulation runs a session's uploads against a modeled link and entry, in virtual time.
type uploadSimulation struct {
	*fakeEntry
	session *Session
	ctx     context.Context

	mutex  sync.Mutex
	link   linkModel
	random *rand.Rand
	// idleTime is when the link's queue is empty. It is in the past by the time that the token bucket has refilled.
	idleTime time.Time
	// While isUnavailable, the entry grants no permit. While isFailing, it grants them, and every round fails.
	isUnavailable, isFailing bool
	// sessionDelay is added to the delay that the session measures.
	sessionDelay time.Duration

	sentSize, dialCount, lateCount int
	textDelays                     []time.Duration
	operations                     []onion.Operation
	// frameLog has the arrival and the size of each frame after a Hello.
	frameLog [][2]int64
}

func simulateUploads(t *testing.T, link linkModel, seed uint64, run func(*testing.T, *uploadSimulation)) {
	entry, realTime := startFakeEntryWithInterval(t, 500), time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(entry.network.OpenTime(entry.network.RoundAt(realTime) + 1000)))
		ctx, cancel := context.WithCancel(t.Context())
		s := &uploadSimulation{fakeEntry: entry, ctx: ctx, link: link, random: rand.New(rand.NewPCG(seed, 0))}
		config := entry.configureMember(NewShared(), 0)
		config.Handler, config.Shared.Dial = newRecordingHandler(fillNothing), s.dialReplica
		s.session = testutil.RequireValue(New(config))
		s.session.clock.addSample(time.Now().Add(-link.roundTrip/2).UnixNano(), readMonotonic()-link.roundTrip, readMonotonic())
		s.session.uplink.connection = new(connection) // sendTexts stands for it.
		go s.sendTexts()
		defer time.Sleep(time.Hour) // The packets in flight arrive.
		defer cancel()
		run(t, s)
	})
}

func (s *uploadSimulation) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// enqueuePacket returns when the packet leaves the queue. It requires mutex.
func (s *uploadSimulation) enqueuePacket(size int) time.Time {
	computeDuration := func(size int) time.Duration {
		return time.Duration(size) * 8 * time.Millisecond / time.Duration(s.link.kbits)
	}
	now := time.Now()
	s.idleTime = slices.MaxFunc([]time.Time{s.idleTime, now.Add(-computeDuration(s.link.burstSize))}, time.Time.Compare).Add(computeDuration(size))
	return slices.MaxFunc([]time.Time{s.idleTime, now}, time.Time.Compare)
}

func (s *uploadSimulation) sendTexts() {
	// The odd period avoids ties with other timers.
	for notify.Sleep(s.ctx, time.Second+137) == nil {
		s.update(func() {
			s.textDelays = append(s.textDelays, max(time.Until(s.idleTime), 0))
			delay := time.Until(s.enqueuePacket(textFrameSize))
			s.session.mutex.Lock()
			defer s.session.mutex.Unlock()
			addDelaySample(&s.session.timing.transitDelay, s.link.roundTrip+min(delay+s.sessionDelay, s.network.RoundInterval))
		})
	}
}

func (s *uploadSimulation) dialReplica(ctx context.Context, address string) (net.Conn, error) {
	if address != s.session.Store().Topology(directory.Entry).Nodes[0].PublicAddress {
		return nil, net.ErrClosed
	}
	var roundTrip time.Duration
	s.update(func() { roundTrip, s.dialCount = s.link.roundTrip, s.dialCount+1 })
	if err := notify.Sleep(ctx, roundTrip); err != nil {
		return nil, err
	}
	local, shaper := net.Pipe()
	relay, remote := net.Pipe()
	go s.shapeUplink(relay, shaper)
	go func() { _, _ = io.Copy(shaper, relay); shaper.Close() }()
	go s.serveUploads(testutil.DelayConnection(remote, roundTrip/2))
	return local, nil
}

// readSegments starts a packet with each TLS record, however the writes were merged.
func readSegments(source io.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for header := make([]byte, 5); ; {
			if _, err := io.ReadFull(source, header); err != nil {
				return
			}
			body := make([]byte, binary.BigEndian.Uint16(header[3:]))
			if _, err := io.ReadFull(source, body); err != nil {
				return
			}
			for segment := range slices.Chunk(slices.Concat(header, body), segmentSize) {
				if !yield(segment) {
					return
				}
			}
		}
	}
}

func (s *uploadSimulation) shapeUplink(destination io.WriteCloser, source io.Reader) {
	defer destination.Close()
	// Each packet waits for the previous one, as TCP delivers in order.
	previous := make(chan struct{})
	close(previous)
	defer func() { <-previous }()
	for data := range readSegments(source) {
		size := len(data)
		var dueTime time.Time
		s.update(func() {
			s.sentSize += size + packetHeaderSize
			dueTime = s.enqueuePacket(size + packetHeaderSize).Add(time.Duration(s.random.Float64() * float64(s.link.jitter)))
			if dueTime = dueTime.Add(s.link.addedDelay); s.random.Float64() < s.link.lossRate {
				dueTime = dueTime.Add(s.link.roundTrip + 200*time.Millisecond)
			}
		})
		earlier, written := previous, make(chan struct{})
		previous = written
		go func() {
			defer close(written)
			<-earlier
			time.Sleep(time.Until(dueTime))
			_, _ = destination.Write(data) // The entry may have closed.
		}()
	}
}

func (s *uploadSimulation) serveUploads(raw net.Conn) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	defer raw.Close()
	conn, err := memberlink.NewServer(ctx, raw, testutil.RequireValue(identitytls.IssueCertificate(s.identityKeys[directory.Entry], "hop1-0")))
	if err != nil {
		return
	}
	// A mutex does not block durably, so one goroutine writes.
	answers := make(chan *hushpb.ServerFrame, 1024)
	go func() {
		for ctx.Err() == nil {
			select {
			case frame := <-answers:
				_ = conn.WriteFrame(frame) // The reader fails too.
			case <-ctx.Done():
			}
		}
	}()
	var fragments []byte
	for frame := new(hushpb.ClientFrame); conn.ReadFrame(frame) == nil; frame = new(hushpb.ClientFrame) {
		if frame.GetHello() != nil {
			answers <- &hushpb.ServerFrame{Welcome: &hushpb.Welcome{UnixNs: time.Now().UnixNano()}}
			continue
		}
		s.update(func() {
			s.frameLog = append(s.frameLog, [2]int64{time.Now().UnixNano(), int64(len(hushpb.Marshal(frame)))})
		})
		if frame.ChunkOffset != 0 && int(frame.ChunkOffset) != len(fragments) {
			s.t.Errorf("chunk_offset is %d, expected 0 or %d", frame.ChunkOffset, len(fragments))
			return
		}
		switch {
		case frame.GetPing() != nil:
			answers <- &hushpb.ServerFrame{Pong: &hushpb.Pong{UnixNs: time.Now().UnixNano()}}
		case frame.RequestedChunkCount != 0:
			go s.grantPermit(ctx, answers, frame.RequestedChunkCount)
		case frame.Chunks != nil:
			frame.Chunks.Onions = slices.Concat(fragments[:frame.ChunkOffset], frame.Chunks.Onions)
			go func() { answers <- &hushpb.ServerFrame{ChunkReplies: s.runRound(frame.Chunks)} }()
		default:
			fragments = append(fragments[:frame.ChunkOffset], frame.ChunkFragment...)
		}
	}
}

func (s *uploadSimulation) grantPermit(ctx context.Context, answers chan<- *hushpb.ServerFrame, slotCount uint32) {
	for isUnavailable := true; ctx.Err() == nil; time.Sleep(s.network.RoundInterval) {
		if s.update(func() { isUnavailable = s.isUnavailable }); !isUnavailable {
			answers <- &hushpb.ServerFrame{PermittedChunkCount: slotCount}
			return
		}
	}
}

func (s *uploadSimulation) runRound(chunks *hushpb.LaneSubmission) *hushpb.LaneReplies {
	replies, lead := &hushpb.LaneReplies{Round: chunks.Round}, time.Until(s.network.CloseTime(chunks.Round))
	if lead < 0 || lead > memberlink.MaxChunkLead+time.Second+2*s.network.RoundInterval {
		s.update(func() { replies.Outcome, s.lateCount = hushpb.LaneReplies_OUTCOME_ROUND_CLOSED, s.lateCount+1 })
		return replies
	}
	time.Sleep(lead + passDuration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFailing || s.isUnavailable {
		replies.Outcome = hushpb.LaneReplies_OUTCOME_FAILED
		return replies
	}
	layout := s.network.OnionLayout
	layout.Class = onion.ClassUpload
	for input := range slices.Chunk(chunks.Onions, layout.OnionSize(int(directory.Entry))) {
		operation, reply := s.mixOnion(layout, chunks.Round, input, onion.Result{Kind: onion.ResultChunkStored, Round: chunks.Round})
		s.operations, replies.Data = append(s.operations, operation), append(replies.Data, reply...)
	}
	return replies
}

// startUpload returns a channel that gets the upload's error.
func (s *uploadSimulation) startUpload(upload Upload) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := s.session.UploadChunks(s.ctx, upload)
		result <- err
	}()
	return result
}

func waitForUpload(t *testing.T, result <-chan error, timeout time.Duration) error {
	t.Helper()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		t.Fatalf("the upload has not ended after %v", timeout)
		return nil
	}
}

func (s *uploadSimulation) expectProblem(t *testing.T, expected UploadProblem) {
	t.Helper()
	if problem, _ := s.session.WatchUploadProblem(); problem != expected {
		t.Errorf("the problem is %d, expected %d", problem, expected)
	}
}

func (s *uploadSimulation) getSentSize() (size int) {
	s.update(func() { size = s.sentSize })
	return size
}

func buildChunks(count int) (operations []onion.Operation) {
	for range count {
		operations = append(operations, onion.Operation{Kind: onion.OperationStoreChunk, Body: make([]byte, onion.ChunkSize)})
	}
	return operations
}
