package round

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

const readTimeout = 2 * time.Minute

// member submits the per-member slot limit on a bare link.
type member struct {
	network *directory.Network
	key     ed25519.PrivateKey
	link    *memberlink.Conn
	// isObserver is true for the one member that subscribes to an index, which signals the commit.
	isObserver bool

	// These fields describe the current round.
	submission *hushpb.Submission
	operations [directory.MaxSlotsPerRound]onion.Operation
	replyKeys  [directory.MaxSlotsPerRound]onion.ReplyKeys
	receipt    *hushpb.Receipt
	replies    *hushpb.Replies
	indexTime  time.Time
}

func connectMember(ctx context.Context, store *directory.Store, shared *session.Shared, inviteCode string, index int) (*member, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	membership, err := session.Join(ctx, shared, inviteCode, key)
	if err != nil {
		return nil, err
	}
	m := &member{network: store.Network, key: key, isObserver: index == 0}
	topology := store.Topology(directory.Entry)
	replicas := topology.AssignShard(publicKey).Replicas
	if m.link, err = memberlink.Dial(ctx, topology.FindNode(replicas[index%len(replicas)]).PublicAddress, m.network.IdentityKey(directory.Entry)); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { m.link.Close() })
	certificate, certificateErr := hushpb.Unmarshal[hushpb.Signed](membership.Certificate)
	hello, helloErr := m.link.BuildHello(m.network, key, certificate)
	if err := errors.Join(certificateErr, helloErr); err != nil {
		return nil, err
	}
	err = m.link.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: hello}})
	if err != nil || !m.isObserver {
		return m, err
	}
	documents, err := hushpb.Unmarshal[hushpb.PublicState](membership.PublicState)
	if err != nil {
		return nil, err
	}
	subscription := &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_IndexRequest{IndexRequest: &hushpb.IndexRequest{Foreground: true}}}
	return m, errors.Join(store.Merge(documents), m.link.WriteFrame(subscription))
}

// buildSubmission puts writeCount pairs of a write and its read in the first slots.
func (m *member) buildSubmission(keys *directory.Directory, round uint64, writeCount int) error {
	layout := m.network.OnionLayout
	for pair := range writeCount {
		write := onion.Operation{Kind: onion.OperationWrite, Bucket: directory.BucketOf(mathrand.Uint32(), keys.BucketBits), Body: make([]byte, layout.RecordBodySize)}
		for _, field := range [][]byte{write.Address[:], write.WriteID[:], write.Hint[:], write.Body} {
			rand.Read(field)
		}
		m.operations[2*pair], m.operations[2*pair+1] = write, onion.Operation{Kind: onion.OperationRead, Address: write.Address}
	}
	requests, tags := make([]onion.Request, len(m.operations)), make([]franking.SignedTag, len(m.operations))
	for index, operation := range m.operations {
		seed := franking.NewSeed()
		requests[index] = onion.Request{
			Round: round, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round), MaskSeeds: seed.DeriveMaskSeeds(round), Operation: operation,
		}
		tags[index] = franking.SignedTag{Round: round, Tag: seed.ComputeTag(round, nil)}
	}
	franking.SignTags(m.network.ID, slices.Repeat([]ed25519.PrivateKey{m.key}, len(tags)), tags)
	onions := make([]byte, len(requests)*layout.OnionSize(int(directory.Entry)))
	err := layout.BuildOnions(m.network.ID, requests, onions, m.replyKeys[:])
	m.submission = &hushpb.Submission{Round: round, DirectorySerial: keys.Serial, FirstAttempt: true, Slots: memberlink.EncodeSlots(tags, onions)}
	m.receipt, m.replies, m.indexTime = nil, nil, time.Time{}
	return err
}

func (m *member) sendSubmission() error {
	if err := m.link.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: m.submission}}); err != nil {
		return err
	}
	return m.readUntil(func() bool { return m.receipt != nil })
}

func (m *member) receiveReplies() error {
	return m.readUntil(func() bool { return m.replies != nil && (!m.isObserver || !m.indexTime.IsZero()) })
}

func (m *member) readUntil(isDone func() bool) error {
	_ = m.link.SetReadDeadline(time.Now().Add(readTimeout)) // It fails only if the read does.
	for !isDone() {
		var frame hushpb.ServerFrame
		switch err := m.link.ReadFrame(&frame); {
		case err != nil:
			return err
		case frame.Refusal != nil:
			return fmt.Errorf("the entry refused a submission to round %d: %s", m.submission.Round, frame.Refusal.Detail)
		case frame.Receipt != nil:
			m.receipt = frame.Receipt
		case frame.Replies != nil:
			m.replies = frame.Replies
		case frame.RoundIndex != nil && m.indexTime.IsZero():
			index, err := hushpb.Unmarshal[hushpb.Index](frame.RoundIndex.Bucket.GetPayload())
			if err != nil {
				return err
			}
			if index.LastRound >= m.submission.Round {
				m.indexTime = time.Now()
			}
		}
	}
	return nil
}

func (m *member) checkAnswers() error {
	layout, round := m.network.OnionLayout, m.submission.Round
	if expected := len(m.operations) * layout.ReplySize(); len(m.replies.Data) != expected {
		return fmt.Errorf("the replies of round %d have %d bytes, expected %d", round, len(m.replies.Data), expected)
	}
	for index, operation := range m.operations {
		result, err := layout.OpenReply(m.replyKeys[index], m.replies.Data[index*layout.ReplySize():][:layout.ReplySize()])
		if err != nil {
			return err
		}
		isCorrect := result.Kind == onion.ResultNone
		switch operation.Kind {
		case onion.OperationWrite:
			isCorrect = result.Kind == onion.ResultStored && result.Round == round
		case onion.OperationRead:
			isCorrect = len(result.Records) == 1 && bytes.Equal(result.Records[0].Body, m.operations[index-1].Body)
		default:
		}
		if !isCorrect {
			return fmt.Errorf("an operation of kind %d in round %d has a wrong result of kind %d", operation.Kind, round, result.Kind)
		}
	}
	return memberlink.VerifyReceipt(m.network, m.receipt, memberlink.HashSubmission([32]byte(m.key[ed25519.SeedSize:]), m.submission))
}
