package session

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const testTimeout = time.Minute

// fakeEntry is a shard of three replicas that answers Hello and Ping, and leaves the rest to the test.
type fakeEntry struct {
	t               testing.TB
	network         *directory.Network
	identityKeys    map[directory.Operator]ed25519.PrivateKey
	onionKeys       [onion.HopCount][32]byte
	documents       *hushpb.PublicState
	directoryDigest [32]byte
	clockOffset     atomic.Int64
	isSuspending    atomic.Bool
	isOutdated      atomic.Bool
	// The replica named unavailableName refuses each Hello, and counts it in refusalCount.
	unavailableName atomic.Value
	refusalCount    atomic.Int64
	// isIgnoringHello makes new connections time out.
	isIgnoringHello atomic.Bool

	submissions   chan received[*hushpb.Submission]
	reads         chan received[*hushpb.ClientFrame]
	subscriptions chan received[*hushpb.IndexRequest]
	// liveLinks gets each live connection, which the test serves.
	liveLinks chan *fakeLink
}

type fakeLink struct {
	*memberlink.Conn
	replicaName string
	memberKey   [32]byte
	isPaused    atomic.Bool
}

type received[M any] struct {
	link    *fakeLink
	message M
}

// startFakeEntry starts a network that is 40 days old, so that early rounds are out of retention.
func startFakeEntry(t testing.TB) *fakeEntry { return startFakeEntryWithInterval(t, 200) }

func startFakeEntryWithInterval(t testing.TB, roundIntervalMs uint32) *fakeEntry {
	entry := &fakeEntry{
		t:             t,
		identityKeys:  map[directory.Operator]ed25519.PrivateKey{},
		submissions:   make(chan received[*hushpb.Submission], 4096),
		reads:         make(chan received[*hushpb.ClientFrame], 4096),
		liveLinks:     make(chan *fakeLink, 4096),
		subscriptions: make(chan received[*hushpb.IndexRequest], 4096),
	}
	var publicKeys []ed25519.PublicKey
	for _, operator := range directory.Operators {
		publicKey, privateKey, _ := ed25519.GenerateKey(nil)
		publicKeys, entry.identityKeys[operator] = append(publicKeys, publicKey), privateKey
	}
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.EpochRounds, parameters.OnionKeyRounds = roundIntervalMs, 1<<32, 1<<32
	var err error
	entry.network, err = directory.NewNetwork(time.Now().Add(-40*24*time.Hour), publicKeys, parameters)
	testutil.RequireNoError(t, err)

	keys := &hushpb.Directory{Serial: 1, ModerationKey: make([]byte, 32)}
	for index, hop := range directory.Hops {
		var publicKey [32]byte
		entry.onionKeys[index], publicKey = onion.GenerateKey()
		keys.HopKeys = append(keys.HopKeys, entry.signDocument(hop, &hushpb.HopKeys{MaxBucketBits: 4, FrankingKey: make([]byte, 32), OnionKeys: [][]byte{publicKey[:]}}))
	}
	topology := &hushpb.Topology{Operator: directory.Entry, Version: 1, PartitionCount: 1}
	for index := range 3 {
		name := fmt.Sprintf("hop1-%d", index)
		topology.Nodes = append(topology.Nodes, &hushpb.Node{Name: name, PublicAddress: entry.startReplica(name)})
		topology.Control = append(topology.Control, name)
	}
	topology.Workers, topology.Shards = topology.Control, []*hushpb.Shard{{Number: 1, Replicas: topology.Control}}
	entry.documents = &hushpb.PublicState{
		Topologies:  []*hushpb.Signed{entry.signDocument(directory.Entry, topology)},
		Directories: []*hushpb.Signed{entry.signDocument(directory.Moderation, keys)},
	}
	entry.directoryDigest = sha256.Sum256(hushpb.Marshal(keys))
	return entry
}

func (e *fakeEntry) signDocument(signer directory.Operator, message proto.Message) *hushpb.Signed {
	return e.network.Sign(e.identityKeys[signer], message)
}

func (e *fakeEntry) readClock() time.Time { return time.Now().Add(time.Duration(e.clockOffset.Load())) }

func (e *fakeEntry) startReplica(name string) (address string) {
	certificate, err := identitytls.IssueCertificate(e.identityKeys[directory.Entry], name)
	testutil.RequireNoError(e.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(e.t, err)
	e.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			raw, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				if link, err := memberlink.NewServer(context.Background(), raw, certificate); err == nil && link.IsLive() {
					e.liveLinks <- &fakeLink{Conn: link, replicaName: name}
				} else if err == nil {
					e.serveLink(&fakeLink{Conn: link, replicaName: name})
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func (e *fakeEntry) serveLink(link *fakeLink) {
	defer link.Close()
	for frame := new(hushpb.ClientFrame); link.ReadFrame(frame) == nil; frame = new(hushpb.ClientFrame) {
		now := e.readClock()
		if frame.Reads != nil && !link.isPaused.Load() {
			select {
			case e.reads <- received[*hushpb.ClientFrame]{link, frame}:
			default: // The test ignores them.
			}
		}
		switch {
		case link.isPaused.Load(), frame.GetHello() != nil && e.isIgnoringHello.Load():
		case frame.GetHello() != nil && e.isSuspending.Load():
			link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Reason: hushpb.Refusal_REASON_SUSPENDED}})
		case frame.GetHello() != nil && e.unavailableName.Load() == link.replicaName:
			link.sendFrame(&hushpb.ServerFrame{Refusal: &hushpb.Refusal{Reason: hushpb.Refusal_REASON_UNAVAILABLE}})
			e.refusalCount.Add(1)
		case frame.GetHello() != nil:
			var err error
			if link.memberKey, err = link.VerifyHello(e.network, frame.GetHello()); err != nil {
				return
			}
			lastRound := e.network.RoundAt(time.Now()) - 50
			decision := e.signDocument(directory.Mailbox, &hushpb.Decision{Round: lastRound, PreviousRound: lastRound - 1, Committed: true})
			welcome := &hushpb.Welcome{ProtocolVersion: memberlink.ProtocolVersion, UnixNs: now.UnixNano(), LastDecision: decision}
			if e.isOutdated.Load() {
				welcome.ProtocolVersion = 0
			}
			link.sendFrame(&hushpb.ServerFrame{Welcome: welcome})
		case frame.GetPing() != nil:
			link.sendFrame(&hushpb.ServerFrame{Pong: &hushpb.Pong{UnixNs: now.UnixNano()}})
		case frame.GetSubmission() != nil:
			e.submissions <- received[*hushpb.Submission]{link, frame.GetSubmission()}
		case frame.GetIndexRequest() != nil:
			e.subscriptions <- received[*hushpb.IndexRequest]{link, frame.GetIndexRequest()}
		}
	}
}

func (l *fakeLink) sendFrame(frame *hushpb.ServerFrame) {
	if l.WriteFrame(frame) != nil {
		l.Close()
	}
}

func (e *fakeEntry) countSlots(message *hushpb.Submission) int {
	return len(message.Slots) / memberlink.GetSlotSize(e.network)
}

func (e *fakeEntry) signReceipt(memberKey [32]byte, message *hushpb.Submission) *hushpb.Receipt {
	digests := []memberlink.Digest{memberlink.HashSubmission(memberKey, message)}
	return memberlink.SignReceipts(e.network, e.identityKeys[directory.Entry], message.Round, digests)[0]
}

// mixSubmission peels every slot, and answers each with result.
func (e *fakeEntry) mixSubmission(message *hushpb.Submission, result onion.Result) (operations []onion.Operation, replies *hushpb.Replies) {
	layout := e.network.OnionLayout
	replySize := (&submission{message: hushpb.Submission{ShortReplies: message.ShortReplies}}).getReplySize(layout)
	replies = &hushpb.Replies{Round: message.Round}
	for slot := range slices.Chunk(message.Slots, memberlink.GetSlotSize(e.network)) {
		operation, reply := e.mixOnion(layout, message.Round, slot[memberlink.SlotHeaderSize:], result)
		operations, replies.Data = append(operations, operation), append(replies.Data, reply[:replySize]...)
	}
	return operations, replies
}

// mixOnion peels input, and answers it with result.
func (e *fakeEntry) mixOnion(layout onion.Layout, round uint64, input []byte, result onion.Result) (onion.Operation, []byte) {
	layers := onion.NewLayers(onion.HopCount)
	for hop, key := range e.onionKeys {
		peeler, err := onion.NewPeeler(onion.PeelerConfig{
			Layout: layout, Network: e.network.ID, DirectoryDigest: e.directoryDigest, Position: hop + 1, Round: round, PrivateKey: key,
		})
		testutil.RequireNoError(e.t, err)
		output := make([]byte, layout.OnionSize(hop+2))
		testutil.RequireNoError(e.t, peeler.PeelOnions(layers.Slice(hop, hop+1), input, len(input), output, len(output)))
		if input = output; !layers.Valid[hop] {
			e.t.Fatalf("layer %d of an onion of round %d is invalid", hop+1, round)
		}
	}
	reply, encodedResult := make([]byte, layout.ReplySize()), testutil.RequireValue(layout.AppendResult(nil, &result))
	testutil.RequireNoError(e.t, layout.SealRepliesAsOf(result.AsOf, layers.ReplyKeys[onion.HopCount-1:], [][]byte{encodedResult}, reply))
	for hop := onion.HopCount - 2; hop >= 0; hop-- {
		testutil.RequireNoError(e.t, layout.WrapReplies(layers.ReplyKeys[hop:hop+1], reply))
	}
	return testutil.RequireValue(layout.ParseOperation(input)), reply
}

// recordingHandler fills slots with Fill, and copies events to channels.
type recordingHandler struct {
	Fill     func(round uint64) []Slot
	Receipts chan Receipt
	Outcomes chan Outcome
	Indexes  chan Index
	Statuses chan Status

	OverdueRounds chan uint64
	// FillReads may be nil.
	FillReads func(Offer) []Slot
}

func newRecordingHandler(fill func(round uint64) []Slot) *recordingHandler {
	const capacity = 4096
	return &recordingHandler{fill, make(chan Receipt, capacity), make(chan Outcome, capacity), make(chan Index, capacity), make(chan Status, capacity), make(chan uint64, capacity), nil}
}

// runRecordedSession runs a session until the test ends.
func runRecordedSession(t testing.TB, config Config, fill func(round uint64) []Slot) (*Session, *recordingHandler) {
	return runSession(t, config, newRecordingHandler(fill))
}

func runSession(t testing.TB, config Config, handler *recordingHandler) (*Session, *recordingHandler) {
	config.Handler = handler
	session, err := New(config)
	testutil.RequireNoError(t, err)
	var running sync.WaitGroup
	running.Go(func() {
		if err := session.Run(t.Context()); t.Context().Err() == nil {
			t.Errorf("Run returned early: %v", err)
		}
	})
	t.Cleanup(running.Wait)
	return session, handler
}

func recordValue[T any](values chan<- T, value T) error {
	values <- value
	return nil
}

func (h *recordingHandler) FillSlots(offer Offer) (slots Slots, err error) {
	if offer.SlotCounts[onion.ClassWrite] > 0 {
		slots[onion.ClassWrite] = h.Fill(offer.Round)
	}
	if offer.SlotCounts[onion.ClassRead] > 0 && h.FillReads != nil {
		slots[onion.ClassRead] = h.FillReads(offer)
	}
	return slots, nil
}
func (h *recordingHandler) HandleReceipt(value Receipt) error { return recordValue(h.Receipts, value) }
func (h *recordingHandler) HandleOverdue(round uint64) error {
	return recordValue(h.OverdueRounds, round)
}
func (h *recordingHandler) HandleOutcome(value Outcome) error     { return recordValue(h.Outcomes, value) }
func (h *recordingHandler) HandleIndex(value Index) error         { return recordValue(h.Indexes, value) }
func (h *recordingHandler) HandleStatus(value Status) error       { return recordValue(h.Statuses, value) }
func (h *recordingHandler) HandleDecision(*hushpb.Decision) error { return nil }
func (h *recordingHandler) HandleMembership(Membership) error     { return nil }

func (e *fakeEntry) startMember(nextIndexRound uint64, fill func(round uint64) []Slot) (*Session, *recordingHandler) {
	return runRecordedSession(e.t, e.configureMember(NewShared(), nextIndexRound), fill)
}

// configureMember returns the Config of a new member of bucket 0xa, without a Handler.
func (e *fakeEntry) configureMember(shared *Shared, nextIndexRound uint64) Config {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	membership := Membership{
		Genesis:     e.network.Genesis,
		Certificate: hushpb.Marshal(e.signDocument(directory.Moderation, &hushpb.MemberCertificate{MemberKey: publicKey})),
		PublicState: hushpb.Marshal(e.documents),
	}
	return Config{Shared: shared, Membership: membership, MemberKey: privateKey, BucketValue: 0xabcdef01, NextIndexRound: nextIndexRound}
}
