// Package certify admits many fresh member keys through the real join path, and verifies every certificate.
// It discards the keys, so they stand for members who are offline.
package certify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

const (
	// exchangeTimeout bounds one dial, frame and answer.
	exchangeTimeout = 15 * time.Second
	// progressTimeout is how long a worker retries without getting a certificate.
	progressTimeout = time.Minute
	retryDelay      = 100 * time.Millisecond
	// connectionLifetime is below the entry's limit on the time until Hello.
	connectionLifetime = 20 * time.Second
)

var errInvalidCertificate = errors.New("the entry returned an invalid certificate")

// Run certifies MemberCount keys, and consumes exactly that many uses of the invite.
type Run struct {
	InviteCode      string
	MemberCount     int // at least 1
	ConnectionCount int // at least 1
	// KeysPerConnection, if not 0, is the number of keys after which a connection is replaced.
	KeysPerConnection int
	// CertifiedCount is the number of verified certificates so far.
	CertifiedCount atomic.Int64

	code      invite.Code
	network   *directory.Network
	recipient *directory.Directory
	addresses []string
}

// CertifyMembers returns once every key has a valid certificate. It retries through failures of nodes.
func (r *Run) CertifyMembers(ctx context.Context) error {
	if err := r.discoverNetwork(ctx); err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	for index := range r.ConnectionCount {
		workers.Go(func() error { return (&worker{Run: r}).certifyKeys(ctx, (r.MemberCount-1+index)/r.ConnectionCount) })
	}
	return workers.Wait()
}

// discoverNetwork certifies the first key as a client does, which yields the directory and the entry's topology.
func (r *Run) discoverNetwork(ctx context.Context) (err error) {
	if r.code, err = invite.ParseCode(r.InviteCode); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	_, privateKey, _ := ed25519.GenerateKey(nil) // The default source never fails.
	membership, err := session.Join(ctx, session.NewShared(), r.InviteCode, privateKey)
	if err != nil {
		return err
	}
	r.CertifiedCount.Add(1)
	if r.network, err = directory.ParseNetwork(membership.Genesis); err != nil {
		return err
	}
	documents, err := hushpb.Unmarshal[hushpb.PublicState](membership.PublicState)
	if err != nil {
		return err
	}
	store := directory.NewStore(r.network)
	if err := store.Merge(documents); err != nil {
		return err
	}
	topology := store.Topology(directory.Entry)
	for _, shard := range topology.Shards {
		for _, nodeName := range shard.Replicas {
			r.addresses = append(r.addresses, topology.FindNode(nodeName).PublicAddress)
		}
	}
	for _, serial := range store.Summarize().DirectorySerials { // The entry sends none of a past epoch.
		r.recipient = cmp.Or(r.recipient, store.FindDirectory(serial))
	}
	r.recipient = cmp.Or(store.FindNewestDirectory(membership.JoinRound), r.recipient)
	return nil
}

// worker owns one connection at a time.
type worker struct {
	*Run
	// publicKeys and sealedRequests hold the keys without a certificate. After a failure, some may
	// have consumed a use of the invite, so they are sent again.
	publicKeys     []ed25519.PublicKey
	sealedRequests [][]byte

	link         *memberlink.Conn // nil between connections
	connectedAt  time.Time
	linkKeyCount int
}

func (w *worker) certifyKeys(ctx context.Context, remainingCount int) error {
	defer w.closeLink()
	for lastProgress := time.Now(); remainingCount > 0; {
		// Frames double in size, as the entry's allowance for the connection does.
		count := min(remainingCount, w.linkKeyCount+1, invite.MaxRequestsPerFrame)
		if w.KeysPerConnection > 0 {
			count = min(count, w.KeysPerConnection-w.linkKeyCount)
		}
		err := w.exchangeFrame(ctx, count)
		switch {
		case err == nil:
			remainingCount, lastProgress = remainingCount-count, time.Now()
		case ctx.Err() != nil || errors.Is(err, session.ErrJoinRefused) || errors.Is(err, errInvalidCertificate) || time.Since(lastProgress) > progressTimeout:
			return err
		case w.linkKeyCount == 0:
			_ = notify.Sleep(ctx, retryDelay)
		}
		if err != nil || w.linkKeyCount == w.KeysPerConnection || time.Since(w.connectedAt) > connectionLifetime {
			w.closeLink()
		}
	}
	return nil
}

func (w *worker) closeLink() {
	if w.link != nil {
		w.link.Close()
	}
	w.link, w.linkKeyCount = nil, 0
}

// exchangeFrame certifies the next count keys with one frame.
func (w *worker) exchangeFrame(ctx context.Context, count int) error {
	for len(w.publicKeys) < count {
		publicKey, privateKey, _ := ed25519.GenerateKey(nil) // The default source never fails.
		sealed, err := invite.SealRequest(w.network, w.recipient, w.code.Secret, privateKey)
		if err != nil {
			return err
		}
		w.publicKeys, w.sealedRequests = append(w.publicKeys, publicKey), append(w.sealedRequests, sealed)
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	if w.link == nil {
		link, err := memberlink.Dial(ctx, w.addresses[rand.IntN(len(w.addresses))], w.code.EntryKey)
		if err != nil {
			return err
		}
		w.link, w.connectedAt = link, time.Now()
	}
	link := w.link
	defer context.AfterFunc(ctx, func() { link.Close() })()
	request := &hushpb.JoinRequest{SealedRequests: w.sealedRequests[:count]}
	if err := link.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Join{Join: request}}); err != nil {
		return err
	}
	for {
		var frame hushpb.ServerFrame
		switch err := link.ReadFrame(&frame); {
		case err != nil:
			return cmp.Or(ctx.Err(), err)
		case frame.Refusal.GetReason() == hushpb.Refusal_REASON_INVALID:
			return fmt.Errorf("%w: %q", session.ErrJoinRefused, frame.Refusal.Detail)
		case frame.Refusal != nil:
			return fmt.Errorf("the entry refused the connection: %q", frame.Refusal.Detail)
		case len(frame.Certificates) == count:
			return w.verifyCertificates(frame.Certificates)
		}
	}
}

func (w *worker) verifyCertificates(certificates []*hushpb.Signed) error {
	for _, signed := range certificates {
		var certificate hushpb.MemberCertificate
		if w.network.Verify(directory.Moderation, signed, &certificate) != nil || !bytes.Equal(certificate.MemberKey, w.publicKeys[0]) {
			return errInvalidCertificate
		}
		w.publicKeys, w.sealedRequests = w.publicKeys[1:], w.sealedRequests[1:]
	}
	w.linkKeyCount += len(certificates)
	w.CertifiedCount.Add(int64(len(certificates)))
	return nil
}
