package entry_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// testMember speaks the member link directly.
type testMember struct {
	t       testing.TB
	cluster *nodetest.Cluster
	key     ed25519.PrivateKey
}

// newMember returns a member whom the current topology assigns to shard.
func newMember(t testing.TB, cluster *nodetest.Cluster, shard uint32) *testMember {
	for {
		publicKey, key, err := ed25519.GenerateKey(nil)
		if testutil.RequireNoError(t, err); cluster.Store.Topology(directory.Entry).AssignShard(publicKey).Number == shard {
			return &testMember{t, cluster, key}
		}
	}
}

func (m *testMember) getPublicKey() [32]byte { return [32]byte(m.key[ed25519.SeedSize:]) }

// testLink is one connection. It knows only the directories and the time that the entry sent on it.
type testLink struct {
	*testMember
	conn        *memberlink.Conn
	store       *directory.Store
	clockOffset time.Duration
	unread      []*hushpb.ServerFrame
}

func (m *testMember) dialNode(nodeName string) *testLink {
	network := m.cluster.Network
	link := &testLink{testMember: m, store: directory.NewStore(network)}
	nodetest.WaitUntil(m.t, nodeName+" listens", func() bool {
		link.conn, _ = memberlink.Dial(m.t.Context(), m.cluster.Store.Topology(directory.Entry).FindNode(nodeName).PublicAddress, network.IdentityKey(directory.Entry))
		return link.conn != nil
	})
	m.t.Cleanup(func() { link.conn.Close() })
	return link
}

// sendHello returns the first answer other than UNAVAILABLE.
func (m *testMember) sendHello(nodeName string) (link *testLink, answer *hushpb.ServerFrame) {
	nodetest.WaitUntil(m.t, nodeName+" serves members", func() bool {
		link, answer = m.sendHelloOnce(nodeName)
		return answer.Refusal.GetReason() != hushpb.Refusal_REASON_UNAVAILABLE
	})
	return link, answer
}

func (m *testMember) sendHelloOnce(nodeName string) (link *testLink, answer *hushpb.ServerFrame) {
	network := m.cluster.Network
	certificate := network.Sign(m.cluster.IdentityKeys[directory.Moderation], &hushpb.MemberCertificate{MemberKey: m.key[ed25519.SeedSize:]})
	link = m.dialNode(nodeName)
	hello, err := link.conn.BuildHello(network, m.key, certificate)
	testutil.RequireNoError(m.t, err)
	link.sendFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: hello}})
	return link, link.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.Welcome != nil || frame.Refusal != nil })
}

func (m *testMember) connectNode(nodeName string) *testLink {
	link, answer := m.sendHello(nodeName)
	if answer.Welcome == nil {
		m.t.Fatalf("%s refused Hello: %v", nodeName, answer)
	}
	link.clockOffset = time.Until(time.Unix(0, answer.Welcome.UnixNs))
	return link
}

func (l *testLink) sendFrame(frame *hushpb.ClientFrame) {
	testutil.RequireNoError(l.t, l.conn.WriteFrame(frame))
}

// takeFrame returns the first frame that matches, and keeps the others.
func (l *testLink) takeFrame(matches func(*hushpb.ServerFrame) bool) *hushpb.ServerFrame {
	l.t.Helper()
	testutil.RequireNoError(l.t, l.conn.SetReadDeadline(time.Now().Add(time.Minute)))
	for {
		if index := slices.IndexFunc(l.unread, matches); index >= 0 {
			frame := l.unread[index]
			l.unread = slices.Delete(l.unread, index, index+1)
			return frame
		}
		frame := new(hushpb.ServerFrame)
		if err := l.conn.ReadFrame(frame); err != nil {
			l.t.Fatalf("cannot read a frame: %v; the last unread frames are %v", err, l.unread[max(len(l.unread)-2, 0):])
		}
		testutil.RequireNoError(l.t, l.store.Merge(frame.PublicState))
		l.unread = append(l.unread, frame)
	}
}

// takeAnswer returns the receipt or refusal for round, or the refusal that ends the connection for round 0.
func (l *testLink) takeAnswer(round uint64) *hushpb.ServerFrame {
	l.t.Helper()
	return l.takeFrame(func(frame *hushpb.ServerFrame) bool {
		return frame.Receipt != nil && frame.Receipt.Round == round || frame.Refusal != nil && frame.Refusal.Round == round
	})
}

func (l *testLink) expectRefusal(round uint64, expected hushpb.Refusal_Reason) *hushpb.ServerFrame {
	l.t.Helper()
	answer := l.takeAnswer(round)
	if answer.Refusal.GetReason() != expected {
		l.t.Fatalf("answer is %v, expected %v", answer, expected)
	}
	return answer
}

// testSubmission writes to a random address in each slot. All slots have the same hint, in bucket 0.
type testSubmission struct {
	*hushpb.Submission
	hint      [onion.HintSize]byte
	address   [onion.AddressSize]byte // of the last slot
	replyKeys []onion.ReplyKeys
	receipt   *hushpb.Receipt
}

func (l *testLink) getCurrentRound() uint64 {
	return l.cluster.Network.RoundAt(time.Now().Add(l.clockOffset))
}

func (l *testLink) buildSubmission(round uint64, slotCount int) *testSubmission {
	for l.store.FindNewestDirectory(round) == nil {
		l.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.PublicState != nil })
	}
	network, keys := l.cluster.Network, l.store.FindNewestDirectory(round)
	built := &testSubmission{
		Submission: &hushpb.Submission{Round: round, DirectorySerial: keys.Serial, FirstAttempt: true},
		replyKeys:  make([]onion.ReplyKeys, slotCount),
	}
	rand.Read(built.hint[:])
	for slot := range slotCount {
		seed := franking.NewSeed()
		tags := []franking.SignedTag{{Round: round, Tag: seed.ComputeTag(round, nil)}}
		franking.SignTags(network.ID, []ed25519.PrivateKey{l.key}, tags)
		write := onion.Operation{Kind: onion.OperationWrite, Hint: built.hint, Body: make([]byte, network.OnionLayout.RecordBodySize)}
		rand.Read(write.Address[:])
		built.address = write.Address
		request := onion.Request{
			Round: round, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round), MaskSeeds: seed.DeriveMaskSeeds(round), Operation: write,
		}
		packet := make([]byte, network.OnionLayout.OnionSize(1))
		testutil.RequireNoError(l.t, network.OnionLayout.BuildOnions(network.ID, []onion.Request{request}, packet, built.replyKeys[slot:slot+1]))
		built.Slots = slices.Concat(built.Slots, tags[0].Tag[:], tags[0].Signature[:], packet)
	}
	return built
}

func (l *testLink) sendSubmission(submission *testSubmission) {
	l.sendFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: submission.Submission}})
	submission.FirstAttempt = false
}

// trySave reports whether submission got a receipt, which must be valid and equal to any earlier one.
func (l *testLink) trySave(submission *testSubmission) bool {
	l.t.Helper()
	l.sendSubmission(submission)
	receipt := l.takeAnswer(submission.Round).Receipt
	if receipt == nil {
		return false
	}
	testutil.RequireNoError(l.t, memberlink.VerifyReceipt(l.cluster.Network, receipt, memberlink.HashSubmission(l.getPublicKey(), submission.Submission)))
	if submission.receipt != nil && !slices.Equal(hushpb.Marshal(receipt), hushpb.Marshal(submission.receipt)) {
		l.t.Fatalf("receipt changed from %v to %v", submission.receipt, receipt)
	}
	submission.receipt = receipt
	return true
}

// saveWrites submits early to successive rounds until one gives a receipt.
func (l *testLink) saveWrites(slotCount int) (saved *testSubmission) {
	l.t.Helper()
	nodetest.WaitUntil(l.t, "a submission gets a receipt", func() bool {
		if saved != nil && saved.Round <= l.getCurrentRound() {
			l.updateClockOffset()
		}
		saved = l.buildSubmission(l.getCurrentRound()+1, slotCount)
		return l.trySave(saved)
	})
	return saved
}

// updateClockOffset takes a new sample, as a client does. If Welcome was read a round late, every submission would be late.
func (l *testLink) updateClockOffset() {
	l.sendFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Ping{Ping: new(hushpb.Ping)}})
	pong := l.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.Pong != nil }).Pong
	l.clockOffset = time.Until(time.Unix(0, pong.UnixNs))
}

// takeOutcome verifies the decision and any replies, which must acknowledge every write.
func (l *testLink) takeOutcome(saved *testSubmission) (isCommitted, isAcknowledged bool) {
	l.t.Helper()
	frame := l.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.Replies.GetRound() == saved.Round })
	layout := l.cluster.Network.OnionLayout
	if isAcknowledged = len(frame.Replies.Data) > 0; isAcknowledged {
		for slot, keys := range saved.replyKeys {
			result, err := layout.OpenReply(keys, frame.Replies.Data[slot*layout.ReplySize():][:layout.ReplySize()])
			if err != nil || result.Kind != onion.ResultStored || result.Round != saved.Round || result.RecordCount != 1 {
				l.t.Fatalf("reply %d has kind %d, round %d, %d records and error %v", slot, result.Kind, result.Round, result.RecordCount, err)
			}
		}
	}
	return l.verifyCommitted(frame, saved.Round), isAcknowledged
}

func (l *testLink) verifyCommitted(frame *hushpb.ServerFrame, round uint64) bool {
	l.t.Helper()
	var decision hushpb.Decision
	if len(frame.Decisions) != 1 || l.cluster.Network.Verify(directory.Mailbox, frame.Decisions[0], &decision) != nil ||
		round <= decision.PreviousRound || round > decision.Round {
		l.t.Fatalf("the frame has no valid decision that settles round %d: %v", round, &decision)
	}
	return decision.Round == round && decision.Committed
}

// expectAcknowledgement requires the round of saved to commit. Its reply pass may time out only under the race detector,
// and only if the link's own clock confirms the stall: the shortest timeout of a reply pass is dataflow.ReleaseDelay.
func (l *testLink) expectAcknowledgement(saved *testSubmission) (isAcknowledged bool) {
	l.t.Helper()
	isCommitted, isAcknowledged := l.takeOutcome(saved)
	delay := time.Since(l.cluster.Network.CloseTime(saved.Round)) + l.clockOffset
	if isTimeoutAllowed := testutil.IsRaceEnabled() && delay > dataflow.ReleaseDelay; !isCommitted || !isAcknowledged && !isTimeoutAllowed {
		l.t.Fatalf("round %d: committed is %v and acknowledged is %v, %v after its close", saved.Round, isCommitted, isAcknowledged, delay)
	}
	return isAcknowledged
}

// deliverWrite returns an acknowledged write.
func (l *testLink) deliverWrite() (saved *testSubmission) {
	l.t.Helper()
	nodetest.WaitUntil(l.t, "a write is acknowledged", func() bool {
		saved = l.saveWrites(1)
		return l.expectAcknowledgement(saved)
	})
	return saved
}

// resubmitForDecision reports whether the round of a saved submission committed.
func (l *testLink) resubmitForDecision(saved *testSubmission) (isCommitted bool) {
	l.t.Helper()
	nodetest.WaitUntil(l.t, "a resubmission learns its decision", func() bool {
		l.sendSubmission(saved)
		switch answer := l.takeAnswer(saved.Round); {
		case answer.Receipt != nil:
			isCommitted, _ = l.takeOutcome(saved)
		case answer.Refusal.Reason != hushpb.Refusal_REASON_UNAVAILABLE:
			l.t.Fatalf("a saved submission was refused: %v", answer)
		case answer.Decisions == nil:
			return false
		default:
			isCommitted = l.verifyCommitted(answer, saved.Round)
		}
		return true
	})
	return isCommitted
}
