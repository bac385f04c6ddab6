package front

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

var (
	errNoQueries   = memberlink.NewRefusal(hushpb.Refusal_REASON_INVALID, "the session has sent no query for too many offers")
	errWrongFront  = memberlink.NewRefusal(hushpb.Refusal_REASON_WRONG_SHARD, "this front does not serve the bucket, or bucket_bits has changed")
	errNoDirectory = memberlink.NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "this front has no directory for the current round")
	errIsolated    = memberlink.NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "this front reaches no worker of hop 2")
	errFull        = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "this front has no capacity for another session")
	errReplaced    = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the member has a newer live connection")
	errFrameRate   = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the connection exceeds its limit of frames")
)

// frameWriter is the sending half of a memberlink.Conn. It must not block.
type frameWriter interface {
	WriteFrame(messages ...proto.Message) error
	Close() error
}

// A session is one member's live connection.
type session struct {
	front *Front
	link  frameWriter
	// member and bucket are set before the session is in the table.
	member [32]byte
	bucket windowKey

	mutex sync.Mutex
	// seeds holds the last two, newest first.
	seeds [2]*hushpb.LiveSeeds
	quota queryQuota
	// tickets holds the offers that await a query.
	tickets              []ticket
	unansweredOfferCount int
	// outcomeCount is the session's position in the outcomeLog.
	outcomeCount int
	lastWrite    time.Time
	isClosed     bool
}

// A ticket locates a session's shares for one query.
type ticket struct {
	exchange *exchange
	index    int
}

// ServeConnection takes over a connection that negotiated live.Protocol, and returns after its Hello, which socket's read deadline
// must bound. It asks admit to accept an authenticated connection, which evict ends, and calls onClosed once socket is closed.
// The caller closes socket on shutdown.
func (f *Front) ServeConnection(socket *netpoll.Socket, link *memberlink.Conn, admit func(evict func()) bool, onClosed func()) {
	served := &session{front: f, link: link, quota: newQueryQuota()}
	finishConnection := func(err error) {
		if errors.Is(err, memberlink.ErrMalformedFrame) {
			err = memberlink.ErrInvalidFrame
		}
		if refusal, isRefusal := errors.AsType[*memberlink.Refusal](err); isRefusal {
			served.closeWithRefusal(refusal)
		} else {
			socket.Close()
		}
		f.sessions.removeSession(served)
		f.metrics.sessions.Set(float64(f.sessions.countSessions()))
		<-socket.Closed()
		onClosed()
	}
	link.ReadLimit = memberlink.MaxLiveClientFrameSize
	socket.SetReadLimit(2 * link.ReadLimit)
	if err := f.openSession(served, link, admit); err != nil {
		finishConnection(err)
		return
	}
	socket.SetReadLimit(math.MaxInt)
	limiter, frame := rate.NewLimiter(rate.Every(f.env.Network.RoundInterval/framesPerRound), frameBurst), new(hushpb.LiveClientFrame)
	f.poller.StartServing(socket, func() error {
		for {
			if err := link.ReadFrame(frame); err != nil {
				return err
			}
			now := time.Now()
			if !limiter.AllowN(now, 1) {
				return errFrameRate
			}
			if frame.Hello != nil {
				return memberlink.ErrInvalidFrame
			}
			if err := served.handleFrame(frame, now); err != nil {
				return err
			}
		}
	}, finishConnection)
}

// openSession reads the first frame, and answers it with the whole windows.
func (f *Front) openSession(opened *session, link *memberlink.Conn, admit func(evict func()) bool) (err error) {
	var frame hushpb.LiveClientFrame
	if err := link.ReadFrame(&frame); err != nil {
		return err
	}
	if frame.Hello == nil || frame.Query != nil {
		return memberlink.ErrInvalidFrame
	}
	keys := f.env.Store.FindNewestDirectory(f.env.CurrentRound())
	if keys == nil {
		return errNoDirectory
	}
	opened.bucket = windowKey{bucketBits: keys.BucketBits, bucket: directory.BucketOf(frame.BucketPrefix, keys.BucketBits)}
	if !slices.Contains(live.NewRing(f.env.Topology()).ListBuckets(f.env.NodeName, keys.BucketBits), opened.bucket.bucket) {
		return errWrongFront
	}
	if opened.member, err = link.VerifyHello(f.env.Network, frame.Hello); err != nil {
		return err
	}
	if refusal := f.checkMember(opened.member); refusal != nil {
		return refusal
	}
	if f.shares.IsIsolated() {
		return errIsolated
	}
	if err := opened.handleFrame(&frame, time.Now()); err != nil {
		return err
	}
	if !admit(func() { opened.closeWithRefusal(errFull) }) {
		return errFull
	}
	replaced, err := opened.registerSession()
	if replaced != nil {
		replaced.closeWithRefusal(errReplaced)
	}
	f.metrics.sessions.Set(float64(f.sessions.countSessions()))
	f.changed.Broadcast()
	return err
}

func (s *session) registerSession() (replaced *session, err error) {
	s.mutex.Lock() // The next offer must follow this one.
	defer s.mutex.Unlock()
	replaced, current, isAdded := s.front.sessions.addSession(s)
	if !isAdded {
		return nil, errFull
	}
	frame := new(hushpb.LiveServerFrame)
	if current != nil {
		frame.Offer = current.buildOffer(current.windows, s.bucket)
	}
	s.writeLocked(frame)
	return replaced, nil
}

// handleFrame must not block, because the poller runs it for many sessions in sequence.
func (s *session) handleFrame(frame *hushpb.LiveClientFrame, now time.Time) error {
	found, err := s.applyFrame(frame)
	switch {
	case err != nil || frame.Query == nil:
		return err
	case found.exchange != nil && len(frame.Query.Vectors) != found.exchange.table.QuerySize():
		return memberlink.ErrInvalidFrame
	case found.exchange == nil || !found.exchange.addQuery(found.index, frame.Query.Vectors, now):
		s.front.metrics.emptyAnswers.Inc()
		s.sendFrame(&hushpb.LiveServerFrame{Answer: &hushpb.LiveAnswer{Round: frame.Query.Round, IsExtra: frame.Query.IsExtra}})
	}
	return nil
}

// applyFrame stores the frame's seeds, and takes the ticket of its query, if there is one.
func (s *session) applyFrame(frame *hushpb.LiveClientFrame) (found ticket, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, seeds := range frame.Seeds {
		if len(frame.Seeds) > len(s.seeds) || len(seeds.Encapsulations) != live.ShareHopCount*onion.EncSize {
			return found, memberlink.ErrInvalidFrame
		}
		if newest := s.seeds[0]; newest.GetDirectorySerial() != seeds.DirectorySerial || newest.GetPeriod() != seeds.Period {
			s.seeds[1] = newest
		}
		s.seeds[0] = seeds
	}
	if index := slices.IndexFunc(s.tickets, func(held ticket) bool {
		return held.exchange.round == frame.Query.GetRound() && held.exchange.isExtra == frame.Query.GetIsExtra()
	}); index >= 0 {
		found = s.tickets[index]
		s.tickets, s.unansweredOfferCount = slices.Delete(s.tickets, index, index+1), 0
	}
	return found, nil
}

// findEncapsulations returns nil if the session has no seeds for the period.
func (s *session) findEncapsulations(directorySerial, period uint64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, seeds := range s.seeds {
		if seeds != nil && seeds.DirectorySerial == directorySerial && seeds.Period == period {
			return seeds.Encapsulations
		}
	}
	return nil
}

func (s *session) addQueries(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.quota.addQueries(count)
}

func (s *session) takeQueries(rate float64) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.quota.takeQueries(rate)
}

func (s *session) addTicket(added ticket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tickets = append(slices.DeleteFunc(s.tickets, func(held ticket) bool { return held.exchange.hasExpired.Load() }), added)
}

// sendOffer asks for a query for each of the session's tickets of the view's round.
func (s *session) sendOffer(current *view) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	getBucket := current.buckets[s.bucket]
	switch s.unansweredOfferCount++; {
	case getBucket == nil:
		s.closeLocked(errWrongFront)
	case s.unansweredOfferCount > maxUnansweredOfferCount:
		s.closeLocked(errNoQueries)
	default:
		queryCount := 0
		for _, held := range s.tickets {
			if held.exchange.round == current.round {
				queryCount++
			}
		}
		s.writeLocked(&hushpb.LiveServerFrame{Offer: getBucket().offers[queryCount]})
	}
}

// sendFrame adds the outcomes that the session has not been sent.
func (s *session) sendFrame(frame *hushpb.LiveServerFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeLocked(frame)
}

// sendHeartbeat writes only if the last write precedes silenceStart, or the session lacks one of the first outcomeCount outcomes.
func (s *session) sendHeartbeat(silenceStart time.Time, outcomeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastWrite.Before(silenceStart) || s.outcomeCount < outcomeCount {
		s.writeLocked(new(hushpb.LiveServerFrame))
	}
}

func (s *session) writeLocked(frame *hushpb.LiveServerFrame) {
	if s.isClosed {
		return
	}
	if frame.Refusal == nil {
		frame.Outcomes, s.outcomeCount = s.front.outcomes.listSince(s.outcomeCount)
	}
	s.front.metrics.frames.Inc()
	if s.lastWrite = time.Now(); s.link.WriteFrame(frame) != nil {
		s.isClosed = true
		s.link.Close()
	}
}

func (s *session) closeWithRefusal(refusal *memberlink.Refusal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked(refusal)
}

func (s *session) closeLocked(refusal *memberlink.Refusal) {
	if !s.isClosed {
		s.front.metrics.refusals.WithLabelValues(refusal.Reason.String()).Inc()
		s.writeLocked(&hushpb.LiveServerFrame{Refusal: refusal.BuildMessage(0)})
		s.isClosed = true
		time.AfterFunc(closeDelay, func() { s.link.Close() })
	}
}
