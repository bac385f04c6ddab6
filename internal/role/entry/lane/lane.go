// Package lane is the entry's part of the traffic classes that are neither franked nor replicated.
//
// Each shard replica has one [Lane] for each class, which holds its members' onions in memory. A lane that has onions
// for a round joins it shortly before the close, and the [Planner] answers with a plan of all such lanes. So a failed
// replica is not in the next plan, and a class without submissions sends nothing. The lane then seals the round (round.go),
// and fetches its replies, which drives the round through the chain.
//
// A lane promises that:
//   - each submission gets exactly one answer;
//   - it seals a round once, under one plan, and serves it only until its reply pass has ended;
//   - which onions it keeps depends only on the members' slot counts.
//
// docs/traffic-classes.md describes the protocol.
package lane

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

const (
	// maxClockError is how much more than a round interval before its round opens a submission may arrive.
	maxClockError = time.Second
	// Beyond maxBufferedSize bytes of unsealed onions, a submission keeps only its first. Beyond twice that, it is refused.
	maxBufferedSize = 64 << 20
	// maxRunningRounds bounds the sealed rounds that await their replies. It is half of what an engine holds.
	maxRunningRounds = 2 * directory.MaxUndecidedRounds
)

// MemberKey is a member's public key.
type MemberKey = [32]byte

type outcome = hushpb.LaneReplies_Outcome

// Config connects a Lane to its replica. R identifies the recipient of an answer.
type Config[R comparable] struct {
	Env   *role.Environment
	Class onion.Class
	// Workers counts the goroutines of the rounds.
	Workers *sync.WaitGroup
	Budgets Budgets
	// IsOverloaded, if set, reports whether the lane must refuse every submission now.
	IsOverloaded func() bool
	// WaitForWriteSeal, if set, returns once the write round of that number admits no more, so that both slots of a frame have one deadline.
	WaitForWriteSeal func(ctx context.Context, round uint64)
	// GetCommittedRound returns the newest committed write round that the replica knows.
	GetCommittedRound func() uint64
	// SendAnswers must not wait for the network.
	SendAnswers func([]Answer[R])

	// MaxLead, unless it is 0, is how long before its round a submission may arrive from a link whose delay is hard to predict.
	MaxLead time.Duration
	// IsFailureFree charges only the rounds that have replies. No onion then leaves while the lane's rounds keep failing,
	// because a failed round can have effects that no budget would bound.
	IsFailureFree bool
	// RequestPermit needs these two. IsWaiting reports whether a recipient is still connected. Neither may wait for the network.
	IsWaiting  func(R) bool
	SendPermit func(recipient R, slotCount int)
}

// Answer ends one submission.
type Answer[R any] struct {
	Recipient R
	round     uint64
	outcome   outcome
	replies   [][]byte
	// retryRound is LaneReplies.retry_round.
	retryRound uint64
	// offeredCount is the number of the submission's admitted onions, or 0 if the member's budget does not cover them.
	offeredCount int
}

// IsIncomplete reports whether the lane admitted the submission, and its round then capped it or failed.
func (a Answer[R]) IsIncomplete() bool { return len(a.replies) < a.offeredCount }

// BuildMessage returns the answer in its wire form.
func (a Answer[R]) BuildMessage() *hushpb.LaneReplies {
	message := &hushpb.LaneReplies{Round: a.round, Outcome: a.outcome, RetryRound: a.retryRound}
	if len(a.replies) == 1 {
		message.Data = a.replies[0]
	} else {
		message.Data = slices.Concat(a.replies...)
	}
	return message
}

// Lane admits one replica's submissions of one class.
type Lane[R comparable] struct {
	Config[R]
	engine  *dataflow.Engine
	metrics metrics
	// plannerName is the node that answered the last join, or nil.
	plannerName atomic.Pointer[string]

	mutex sync.Mutex
	// rounds holds each round from its first submission until its answers.
	rounds map[uint64]*round[R]
	// sealedRound is the newest sealed round. No earlier one starts. A plan is near a committed round, so a wrong clock cannot raise it.
	sealedRound  uint64
	bufferedSize int
	// lastSample and lastSubmissionCount describe the last finished round and the last sealed one.
	lastSample          *hushpb.LaneSample
	lastSubmissionCount int
	health              roundHealth

	permits permitQueue[R]
}

// New registers the Sealed stage of config.Class.
func New[R comparable](config Config[R]) *Lane[R] {
	l := &Lane[R]{
		Config: config, engine: config.Env.Dataflow.GetClassEngine(config.Class), metrics: newMetrics(config.Env.Metrics, config.Class),
		rounds: map[uint64]*round[R]{}, health: roundHealth{quota: initialQuota},
	}
	l.engine.RegisterStage(dataflow.Sealed, l.serveSealed)
	return l
}

// MaintainBudgets calls Budgets.Run.
func (l *Lane[R]) MaintainBudgets(ctx context.Context) { l.Budgets.Run(ctx) }

// Submit does not block, and retains request.Onions. ctx must last as long as the replica, because the round runs under it.
func (l *Lane[R]) Submit(ctx context.Context, member MemberKey, recipient R, request *hushpb.LaneSubmission) {
	answer := Answer[R]{Recipient: recipient, round: request.Round}
	if answer.outcome = l.admitSubmission(ctx, member, request, &answer); answer.outcome != hushpb.LaneReplies_OUTCOME_ANSWERED {
		l.sendAnswers([]Answer[R]{answer})
	}
}

// admitSubmission returns OUTCOME_ANSWERED if the submission's round will answer it. It may set answer.retryRound.
func (l *Lane[R]) admitSubmission(ctx context.Context, member MemberKey, request *hushpb.LaneSubmission, answer *Answer[R]) outcome {
	network, now := l.Env.Network, l.Env.Clock.Now()
	isEarly := request.Round > network.RoundAt(now.Add(maxClockError))+1
	if request.Round > network.RoundAt(now.Add(maxClockError+l.MaxLead))+1 || request.Round < network.RoundAt(now.Add(-network.RoundInterval/2)) {
		return hushpb.LaneReplies_OUTCOME_ROUND_CLOSED
	}
	published := l.Env.Store.FindNewestDirectory(request.Round)
	if published == nil || published.Serial != request.DirectorySerial {
		return hushpb.LaneReplies_OUTCOME_STALE_DIRECTORY
	}
	class := published.GetClass(l.Class)
	onionSize := class.Layout.OnionSize(int(directory.Entry))
	slotCount := len(request.Onions) / onionSize

	l.mutex.Lock()
	defer l.mutex.Unlock()
	open := l.rounds[request.Round]
	keptCount, retryRound := l.Budgets.PermitSlots(member, class, request.Round, slotCount, int(request.LaterSlotCount))
	switch {
	case slotCount == 0 || slotCount > class.MaxRoundSlots || len(request.Onions)%onionSize != 0 || open != nil && open.members[member]:
		return hushpb.LaneReplies_OUTCOME_INVALID
	case open == nil && request.Round <= l.sealedRound, open != nil && open.members == nil:
		return hushpb.LaneReplies_OUTCOME_ROUND_CLOSED
	case keptCount <= 0:
		answer.retryRound = retryRound
		return hushpb.LaneReplies_OUTCOME_OVER_BUDGET
	case l.bufferedSize > 2*maxBufferedSize, l.IsOverloaded != nil && l.IsOverloaded(), isEarly && !l.canHoldSubmission(member):
		return hushpb.LaneReplies_OUTCOME_OVERLOADED
	case l.IsFailureFree && l.health.isFailing():
		l.startProbe(ctx)
		return hushpb.LaneReplies_OUTCOME_FAILED
	case l.bufferedSize > maxBufferedSize:
		keptCount = 1
	}
	if open == nil {
		open = l.startRound(ctx, request.Round)
	}
	onions := request.Onions
	if keptCount < slotCount {
		onions = bytes.Clone(onions[:keptCount*onionSize])
	}
	if l.bufferedSize += len(onions); l.SendPermit != nil {
		l.permits.recordUse(slotCount)
	}
	open.members[member] = true
	open.submissions = append(open.submissions, submission[R]{member, answer.Recipient, published, onions})
	return hushpb.LaneReplies_OUTCOME_ANSWERED
}

// canHoldSubmission reports whether member may add an early submission. Those leave half of maxBufferedSize to the others.
// It and startRound require mutex.
func (l *Lane[R]) canHoldSubmission(member MemberKey) bool {
	heldCount := 0
	for _, open := range l.rounds {
		if open.members[member] {
			heldCount++
		}
	}
	return heldCount < memberlink.MaxPendingChunkSubmissions && l.bufferedSize < maxBufferedSize/2
}

func (l *Lane[R]) startRound(ctx context.Context, number uint64) *round[R] {
	started := &round[R]{number: number, members: map[MemberKey]bool{}, closed: make(chan struct{})}
	l.rounds[number] = started
	l.Workers.Go(func() { l.runRound(ctx, started) })
	return started
}

func (l *Lane[R]) sendAnswers(answers []Answer[R]) {
	for _, answer := range answers {
		l.metrics.outcomes[answer.outcome].Inc()
	}
	l.SendAnswers(answers)
}
