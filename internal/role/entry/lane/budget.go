package lane

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

// budgetSweepInterval is how long a full token bucket may stay in memory.
const budgetSweepInterval = 10 * time.Second

// Budgets holds the members' token buckets of one class. It is safe for concurrent use, and only Run blocks.
type Budgets interface {
	// PermitSlots returns how many of slotCount slots member may use in round. laterCount is LaneSubmission.later_slot_count.
	// If it permits none, it may return LaneReplies.retry_round.
	PermitSlots(member MemberKey, class directory.Class, round uint64, slotCount, laterCount int) (permittedCount int, retryRound uint64)
	// ChargeRound takes the slots that the lane has sealed in round. With Config.IsFailureFree, rounds come in any order.
	ChargeRound(round uint64, charges []Charge)
	// Run does the background work until ctx ends.
	Run(ctx context.Context)
}

// Charge is one member's sealed slots.
type Charge struct {
	Member    MemberKey
	Class     directory.Class
	SlotCount int
}

type localBudgets struct {
	env   *role.Environment
	mutex sync.Mutex
	table budgetTable
}

// NewLocalBudgets returns Budgets that exist only in this replica's memory. They permit a prefix of a submission.
func NewLocalBudgets(env *role.Environment) Budgets {
	return &localBudgets{env: env, table: budgetTable{}}
}

func (b *localBudgets) PermitSlots(member MemberKey, class directory.Class, round uint64, slotCount, _ int) (int, uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return min(slotCount, b.table.countSlots(member, class, b.env.Network.CloseTime(round))), 0
}

func (b *localBudgets) ChargeRound(round uint64, charges []Charge) {
	closeTime := b.env.Network.CloseTime(round)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, charge := range charges {
		b.table.chargeSlots(charge.Member, charge.Class, closeTime, charge.SlotCount)
	}
}

// Run deletes the full token buckets, so that the replica does not remember who was online.
func (b *localBudgets) Run(ctx context.Context) {
	for notify.Sleep(ctx, budgetSweepInterval) == nil {
		b.mutex.Lock()
		b.table.deleteFullBuckets(b.env.Clock.Now())
		b.mutex.Unlock()
	}
}

// budgetTable holds the members' token buckets that are not full.
type budgetTable map[MemberKey]*rate.Limiter

// countSlots returns how many slots member may use in a round that closes at now.
func (t budgetTable) countSlots(member MemberKey, class directory.Class, now time.Time) int {
	if bucket := t[member]; bucket != nil {
		return min(int(bucket.TokensAt(now)), class.MaxRoundSlots)
	}
	return min(class.BurstSlots, class.MaxRoundSlots)
}

// chargeSlots takes a slotCount that countSlots permits.
func (t budgetTable) chargeSlots(member MemberKey, class directory.Class, now time.Time, slotCount int) {
	bucket := t[member]
	if bucket == nil {
		bucket = rate.NewLimiter(rate.Every(class.SlotInterval), class.BurstSlots)
		t[member] = bucket
	}
	bucket.ReserveN(now, slotCount)
	// A new directory may have other parameters.
	bucket.SetLimitAt(now, rate.Every(class.SlotInterval))
	bucket.SetBurstAt(now, class.BurstSlots)
}

func (t budgetTable) deleteFullBuckets(now time.Time) {
	maps.DeleteFunc(t, func(_ MemberKey, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
}
