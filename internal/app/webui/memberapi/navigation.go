package memberapi

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"sync"

	"hushmarket.example/hush/internal/base/notify"
)

// pageState is what the tabs of the page share. It is only in this process's memory, because a
// browser writes a tab's storage and history to disk.
type pageState struct {
	routeSecret string
	draftSignal notify.Signal
	// profileSignal announces a change for which the client has no event.
	profileSignal notify.Signal
	screenLock    screenLock
	sendMutex     sync.Mutex
	// lastSends is by tab ID.
	lastSends map[string]completedSend
}

func newPageState() *pageState {
	return &pageState{routeSecret: rand.Text(), lastSends: map[string]completedSend{}}
}

// deriveRouteKey returns the name of a conversation in the browser's history. The ID, which all
// members of the conversation share, would link their computers.
func (p *pageState) deriveRouteKey(conversationID string) string {
	mac := hmac.New(sha256.New, []byte(p.routeSecret))
	mac.Write([]byte(conversationID))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}
