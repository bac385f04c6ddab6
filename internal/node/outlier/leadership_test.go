package outlier

import (
	"slices"
	"testing"
	"time"
)

func TestRecurringClaimsBackOff(t *testing.T) {
	var backoff claimBackoff
	var claimSeconds []int
	start := time.Now()
	for second := range 300 {
		if backoff.tryClaim(start.Add(time.Duration(second) * time.Second)) {
			claimSeconds = append(claimSeconds, second)
		}
	}
	if expected := []int{0, 2, 6, 14, 30, 62, 126, 246}; !slices.Equal(claimSeconds, expected) {
		t.Errorf("the claims are at %v s, expected %v", claimSeconds, expected)
	}
	if later := start.Add(time.Hour); !backoff.tryClaim(later) || !backoff.tryClaim(later.Add(minClaimInterval)) {
		t.Error("expected the interval to be reset after an hour without a claim")
	}
}
