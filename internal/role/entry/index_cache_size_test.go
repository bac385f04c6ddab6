package entry

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestIndexCacheBoundsItsBytes(t *testing.T) {
	const setSize = 32 << 20
	cache, set := &indexCache{capacity: 100}, &hushpb.RoundIndexSet{Buckets: []*hushpb.Signed{{Payload: make([]byte, setSize)}}}
	for round := range uint64(100) {
		cache.addRound(decision{Decision: &hushpb.Decision{Round: round + 1, PreviousRound: round}}, set)
	}
	if count := len(cache.recentRounds); count*setSize > maxIndexCacheBytes || count < 2 || cache.recentRounds[count-1].decided.Round != 100 {
		t.Errorf("the cache has %d rounds of %d bytes, expected the newest within %d bytes", count, setSize, maxIndexCacheBytes)
	}
}
