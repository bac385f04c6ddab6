package entry

import (
	"context"
	"hash/maphash"
	"net"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/connlimit"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/entry/entrystate"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/role"
)

// joinForwarder passes sealed join requests to moderation. Invites bound the requests that succeed,
// so only refused ones count against their source: a meeting behind one address can join at once.
type joinForwarder struct {
	env       *role.Environment
	callSlots *semaphore.Weighted
	seed      maphash.Seed
	limiters  [joinSourceCount]*rate.Limiter
}

func newJoinForwarder(env *role.Environment) *joinForwarder {
	f := &joinForwarder{env: env, callSlots: semaphore.NewWeighted(maxConcurrentJoins), seed: maphash.MakeSeed()}
	for index := range f.limiters {
		f.limiters[index] = rate.NewLimiter(refusedJoinsPerSecond, refusedJoinBurst)
	}
	return f
}

// forwardJoin returns the signed MemberCertificate, or a *refusal.
func (f *joinForwarder) forwardJoin(ctx context.Context, source net.Addr, sealedRequest []byte) (*hushpb.Signed, error) {
	queueContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	limiter := f.limiters[maphash.Comparable(f.seed, connlimit.FindSource(source))%joinSourceCount]
	if limiter.Tokens() < 1 || f.callSlots.Acquire(queueContext, 1) != nil {
		return nil, errJoinRate
	}
	defer f.callSlots.Release(1)
	response, err := callControl(ctx, f.env, directory.Moderation, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.CertifyResponse, error) {
		return hushpb.NewModerationMembersClient(connection).Certify(ctx, &hushpb.CertifyRequest{SealedRequest: sealedRequest})
	})
	switch result := status.Convert(err); result.Code() {
	case codes.OK:
		return response.Certificate, nil
	case codes.InvalidArgument:
		limiter.Reserve()
		return nil, entrystate.NewRefusal(hushpb.Refusal_REASON_INVALID, strings.ToValidUTF8(result.Message(), ""))
	default:
		return nil, errNoModeration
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
