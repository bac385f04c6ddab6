package onion_test

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// A second onion would reuse the AES-GCM key and nonce of every layer.
func TestPreparedRequestSealsOnlyOnce(t *testing.T) {
	request, output := &newRequests(testOperations[0])[0], make([]byte, smallLayout.OnionSize(1))
	testutil.RequireNoError(t, onion.PrepareRequests(testNetwork, []*onion.Request{request}))
	copied := *request
	testutil.RequireValue(smallLayout.SealOnion(output, request))
	for name, unusable := range map[string]*onion.Request{"sealed": request, "copied": &copied, "unprepared": {}} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("SealOnion returned, expected a panic")
				}
			}()
			_, _ = smallLayout.SealOnion(output, unusable)
		})
	}
}
