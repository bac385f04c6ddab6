package entry

import (
	"net"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/invite"
)

// Frames that pass the check together are all charged afterwards.
func TestRefusedJoinsExcludeASourceOnlyBriefly(t *testing.T) {
	limiter := newJoinForwarder(nil).findLimiter(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)})
	for range 100 * invite.MaxRequestsPerFrame {
		chargeRefusedJoin(limiter)
	}
	if tokenCount := limiter.Tokens(); tokenCount >= 1 {
		t.Errorf("the source has %v tokens, expected none", tokenCount)
	}
	if tokenCount := limiter.TokensAt(time.Now().Add(3 * time.Minute)); tokenCount < 1 {
		t.Errorf("after 3 minutes the source has %v tokens, expected at least 1", tokenCount)
	}
}
