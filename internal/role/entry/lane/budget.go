package lane

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"hushmarket.example/hush/internal/protocol/directory"
)

// budgetTable holds the members' token buckets that are not full. It exists only in one replica's memory.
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
