package entry

import (
	"context"
	"hash/maphash"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
)

var errJoinSize = memberlink.NewRefusal(hushpb.Refusal_REASON_INVALID, "a join request has the wrong size")

// answerJoin answers one JoinRequest, and returns the connection's remaining allowance or a *refusal.
// A frame costs 1 for each sealed request, and at least 1. Each new member adds 2, so invites bound
// the requests of a connection beyond its first maxAnonymousFrames, and replays earn nothing.
func (s *memberServer) answerJoin(ctx context.Context, conn *connection, source net.Addr, sealedRequests [][]byte, allowance int) (int, error) {
	if allowance -= max(len(sealedRequests), 1); allowance < 0 {
		return 0, errFrameRate
	}
	if len(sealedRequests) == 0 {
		s.sendWelcome(conn, s.env.Network.Genesis, summarizePastEpochs(s.env.Store, s.env.CurrentRound()))
		return allowance, nil
	}
	results, err := s.joins.forwardJoins(ctx, source, sealedRequests)
	answer := new(hushpb.ServerFrame)
	for _, result := range results {
		if result.Certificate == nil {
			err = memberlink.NewRefusal(hushpb.Refusal_REASON_INVALID, result.Refusal)
			continue
		}
		answer.PriorityCredentials = append(answer.PriorityCredentials, result.PriorityCredential)
		if answer.Certificates = append(answer.Certificates, result.Certificate); result.IsNewMember {
			allowance += 2
		}
	}
	if len(answer.Certificates) > 0 {
		conn.sendFrames(answer)
	}
	return min(allowance, invite.MaxRequestsPerFrame), err
}

// joinForwarder passes sealed join requests to moderation. Those that arrive within
// joinCallInterval of one call share the next one. Invites bound the requests that succeed, so only
// refused ones count against their source: a meeting behind one address can join at once.
type joinForwarder struct {
	env *role.Environment
	// queue is unbuffered. Each waiting sender is one of at most maxAnonymousCount connections.
	queue    chan pendingJoins
	seed     maphash.Seed
	limiters [joinSourceCount]*rate.Limiter
}

// pendingJoins holds the requests of one frame.
type pendingJoins struct {
	sealedRequests [][]byte
	// results has room for its one value, which is nil if the call failed.
	results chan []*hushpb.JoinResult
}

func newJoinForwarder(env *role.Environment) *joinForwarder {
	f := &joinForwarder{env: env, queue: make(chan pendingJoins), seed: maphash.MakeSeed()}
	for index := range f.limiters {
		f.limiters[index] = rate.NewLimiter(refusedJoinsPerSecond, refusedJoinBurst)
	}
	return f
}

// forwardJoins returns a result for each of at most invite.MaxRequestsPerFrame requests, or a *refusal.
func (f *joinForwarder) forwardJoins(ctx context.Context, source net.Addr, sealedRequests [][]byte) ([]*hushpb.JoinResult, error) {
	// Oversized requests would fail a call that other members share.
	if slices.ContainsFunc(sealedRequests, func(sealed []byte) bool { return !invite.HasValidSize(sealed) }) {
		return nil, errJoinSize
	}
	limiter := f.findLimiter(source)
	if limiter.Tokens() < 1 {
		return nil, errJoinRate
	}
	pending := pendingJoins{sealedRequests, make(chan []*hushpb.JoinResult, 1)}
	select {
	case f.queue <- pending:
	case <-time.After(callTimeout):
		return nil, errJoinRate
	case <-ctx.Done():
		return nil, errNotServing
	}
	results := <-pending.results
	if results == nil {
		return nil, errNoModeration
	}
	for _, result := range results {
		if result.Certificate == nil {
			chargeRefusedJoin(limiter)
		}
	}
	return results, nil
}

func (f *joinForwarder) findLimiter(source net.Addr) *rate.Limiter {
	return f.limiters[maphash.Comparable(f.seed, connlimit.FindSource(source))%joinSourceCount]
}

// chargeRefusedJoin limits the debt to one frame's. Other sources share the limiter, and concurrent frames could
// otherwise exclude them for days after the last refusal.
func chargeRefusedJoin(limiter *rate.Limiter) {
	if limiter.Tokens() > -invite.MaxRequestsPerFrame {
		limiter.Reserve()
	}
}

// serveQueue makes the calls to moderation until ctx ends.
func (f *joinForwarder) serveQueue(ctx context.Context) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentJoinCalls)
	for ctx.Err() == nil {
		if batch := f.collectBatch(ctx); len(batch) > 0 {
			calls.Go(func() error { f.certifyBatch(ctx, batch); return nil })
		}
	}
	_ = calls.Wait()
}

// collectBatch returns when a call is full, or when joinCallInterval has passed and it is not empty.
func (f *joinForwarder) collectBatch(ctx context.Context) (batch []pendingJoins) {
	interval, hasElapsed, requestCount := time.After(joinCallInterval), false, 0
	for requestCount == 0 || !hasElapsed && requestCount+invite.MaxRequestsPerFrame <= invite.MaxRequestsPerCall {
		select {
		case pending := <-f.queue:
			batch, requestCount = append(batch, pending), requestCount+len(pending.sealedRequests)
		case <-interval:
			hasElapsed = true
		case <-ctx.Done():
			return batch
		}
	}
	return batch
}

func (f *joinForwarder) certifyBatch(ctx context.Context, batch []pendingJoins) {
	var sealedRequests [][]byte
	for _, pending := range batch {
		sealedRequests = append(sealedRequests, pending.sealedRequests...)
	}
	response, err := callControl(ctx, f.env, directory.Moderation, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.CertifyResponse, error) {
		return hushrpc.NewModerationMembersClient(connection).Certify(ctx, &hushpb.CertifyRequest{SealedRequests: sealedRequests})
	})
	offset := 0
	for _, pending := range batch {
		if err == nil && len(response.Results) == len(sealedRequests) {
			pending.results <- response.Results[offset:][:len(pending.sealedRequests)]
		}
		close(pending.results)
		offset += len(pending.sealedRequests)
	}
}

// summarizePastEpochs names the directories that a join in round does not need. A member gets them
// after Hello. Sent earlier, they would fill a write buffer for each peer that does not read.
func summarizePastEpochs(store *directory.Store, round uint64) *hushpb.SyncRequest {
	return &hushpb.SyncRequest{DirectorySerials: slices.DeleteFunc(store.Summarize().DirectorySerials, func(serial uint64) bool {
		keys := store.FindDirectory(serial)
		return keys != nil && keys.Epoch >= store.Network.EpochOf(round)
	})}
}
