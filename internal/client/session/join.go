package session

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/invite"
)

// ErrJoinRefused is wrapped by the error for an invite that moderation does not accept.
var ErrJoinRefused = errors.New("the invite was refused")

// ErrNoBrowserAccess is the error, in a browser, for an invite code that has no WebSocket URL.
var ErrNoBrowserAccess = errors.New("this invite code has no address for browsers: ask a moderator for a new one")

// Membership is the public data that a member keeps from joining. Its fields are plain data, so
// any encoding can store it. They may be shared between members, and must not be modified.
type Membership struct {
	Genesis     []byte
	Certificate []byte
	PublicState []byte
	// JoinRound precedes every write to this member: the first Config.NextIndexRound.
	JoinRound uint64
	// PriorityCredential is for the ratelimit.Holder of the member key's seed. Only Join sets it.
	PriorityCredential []byte `cbor:"-"`
}

// loadDocuments adds the membership's documents to the shared store, and returns that and the certificate.
func (m Membership) loadDocuments(shared *Shared) (*directory.Store, *hushpb.Signed, error) {
	store, err := shared.openStore(m.Genesis)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := hushpb.Unmarshal[hushpb.Signed](m.Certificate)
	if err != nil {
		return nil, nil, err
	}
	documents, err := hushpb.Unmarshal[hushpb.PublicState](m.PublicState)
	if err != nil {
		return nil, nil, err
	}
	return store, certificate, shared.mergeDocuments(documents)
}

// Join redeems a pasted invite code for memberKey, and retries until ctx ends or it is refused.
func Join(ctx context.Context, shared *Shared, inviteCode string, memberKey ed25519.PrivateKey) (Membership, error) {
	code, err := invite.ParseCode(inviteCode)
	if err != nil {
		return Membership{}, err
	}
	if code.Addresses, err = listJoinAddresses(code); err != nil {
		return Membership{}, err
	}
	return joinWithCode(ctx, shared, code, memberKey)
}

// RequestCredential returns a PriorityCredential for a member who joined without one. It repeats
// the join, for which a member needs no invite, on a connection of its own.
func (s *Session) RequestCredential(ctx context.Context) ([]byte, error) {
	network := s.Store().Network
	code := invite.Code{NetworkID: network.ID, EntryKey: network.IdentityKey(directory.Entry)}
	topology := s.Store().Topology(directory.Entry)
	for _, shard := range topology.Shards {
		for _, nodeName := range shard.Replicas {
			code.Addresses = append(code.Addresses, topology.FindNode(nodeName).PublicAddress)
		}
	}
	membership, err := joinWithCode(ctx, s.member.shared, code, s.member.privateKey)
	return membership.PriorityCredential, err
}

func joinWithCode(ctx context.Context, shared *Shared, code invite.Code, memberKey ed25519.PrivateKey) (Membership, error) {
	dialer := &dialer{shared: shared, entryKey: code.EntryKey, traffic: new(trafficCounter)}
	var retries backoff
	var lastErr error
	for {
		membership, err := attemptJoin(ctx, dialer, code, memberKey)
		if err == nil || errors.Is(err, ErrJoinRefused) || errors.Is(err, errOtherNetwork) {
			return membership, err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := retries.waitForRetry(ctx); err != nil {
			return Membership{}, fmt.Errorf("%w (%w)", lastErr, err)
		}
	}
}

func attemptJoin(ctx context.Context, dialer *dialer, code invite.Code, memberKey ed25519.PrivateKey) (Membership, error) {
	connection, err := dialer.dialAny(ctx, dialer.shared.extendEntryAddresses(code.Addresses))
	if err != nil {
		return Membership{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, ioTimeout+2*connection.minRoundTrip)
	defer cancel()
	defer connection.closeWithContext(ctx)()

	exchange := joinExchange{shared: dialer.shared, connection: connection, code: code, memberKey: memberKey}
	exchange.sendRequest()
	for {
		frame, err := connection.readFrame()
		if err == nil {
			err = exchange.handleFrame(frame)
		}
		if err != nil {
			return Membership{}, err
		}
		if len(frame.Certificates) > 0 {
			membership, err := exchange.buildMembership(frame.Certificates[0])
			if len(frame.PriorityCredentials) > 0 && len(frame.PriorityCredentials[0]) == ratelimit.CredentialSize {
				membership.PriorityCredential = frame.PriorityCredentials[0]
			}
			return membership, err
		}
	}
}

// joinExchange asks for the network's description, and then for a certificate.
type joinExchange struct {
	shared     *Shared
	connection *connection
	code       invite.Code
	memberKey  ed25519.PrivateKey

	// store, round and lastDecision are set by the Welcome.
	store        *directory.Store
	round        uint64
	lastDecision *hushpb.Signed
	isRequested  bool
}

func (j *joinExchange) sendRequest(sealed ...[]byte) {
	j.connection.sendFrames(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Join{Join: &hushpb.JoinRequest{SealedRequests: sealed}}})
}

func (j *joinExchange) handleFrame(frame *hushpb.ServerFrame) (err error) {
	if refusal := frame.Refusal; refusal.GetReason() == hushpb.Refusal_REASON_INVALID {
		return fmt.Errorf("%w: %q", ErrJoinRefused, refusal.Detail)
	} else if refusal != nil {
		return refusalError{refusal}
	}
	if j.store == nil {
		if sha256.Sum256(frame.Welcome.GetGenesis()) != j.code.NetworkID {
			return errors.New("the entry's genesis does not match the invite code")
		}
		if j.store, err = j.shared.openStore(frame.Welcome.GetGenesis()); err != nil {
			return err
		}
		j.round = j.store.Network.RoundAt(time.Unix(0, frame.Welcome.GetUnixNs()))
		j.lastDecision = frame.Welcome.GetLastDecision()
	}
	if frame.PublicState == nil {
		return nil
	}
	if err := j.shared.mergeDocuments(frame.PublicState); err != nil || j.isRequested {
		return err
	}
	keys := j.store.FindNewestDirectory(j.round)
	if keys == nil {
		return errors.New("the network has not yet published its keys")
	}
	sealed, err := invite.SealPriorityRequest(j.store.Network, keys, j.code.Secret, j.memberKey, ratelimit.NewHolder(j.memberKey.Seed()).EncodeKey())
	if err != nil {
		return err
	}
	j.isRequested = true
	j.sendRequest(sealed)
	return nil
}

func (j *joinExchange) buildMembership(signed *hushpb.Signed) (Membership, error) {
	var certificate hushpb.MemberCertificate
	if err := j.store.Network.Verify(directory.Moderation, signed, &certificate); err != nil {
		return Membership{}, err
	}
	if !ed25519.PublicKey(certificate.MemberKey).Equal(j.memberKey.Public()) {
		return Membership{}, errors.New("the entry returned the certificate of another member key")
	}
	joinRound := max(j.round, 1)
	if decision, err := j.shared.decisions.verifyDocument(j.store.Network, j.lastDecision, parseDecision); err == nil {
		joinRound = decision.Round + 1 // Unlike the entry's clock, this cannot be in the future.
	}
	return Membership{
		Genesis:     j.store.Network.Genesis,
		Certificate: hushpb.Marshal(signed),
		PublicState: j.shared.getPublicState(),
		JoinRound:   joinRound,
	}, nil
}
