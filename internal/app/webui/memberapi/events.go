package memberapi

import (
	"net/http"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"hushmarket.example/hush/client"
)

const (
	// eventCapacity is how far a page may fall behind before its stream ends, and it reloads its state.
	eventCapacity = 1024
	// heartbeatInterval lets the page notice a paused process.
	heartbeatInterval = 2 * time.Second
)

// eventBatch is one message of the stream. A heartbeat is empty.
type eventBatch struct {
	Events           []client.Event `json:"events,omitempty"`
	HasDraftChange   bool           `json:"has_draft_change,omitempty"`
	HasProfileChange bool           `json:"has_profile_change,omitempty"`
}

// streamEvents serves a WebSocket of eventBatch messages. The first has the status, and follows the
// subscription, so a page that loads its state after that message misses no change.
func (a *API) streamEvents(writer http.ResponseWriter, request *http.Request, page *pageState) {
	member := a.member.Load()
	if member == nil {
		http.Error(writer, errNotOpen.Error(), http.StatusConflict)
		return
	}
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: request.Header.Values("Sec-WebSocket-Protocol")})
	if err != nil {
		return // Accept has sent the error.
	}
	defer socket.Close(websocket.StatusGoingAway, "")
	ctx := socket.CloseRead(request.Context())
	events, unsubscribe := member.Subscribe(eventCapacity)
	defer unsubscribe()
	draftChanged, profileChanged := page.draftSignal.Changed(), page.profileSignal.Changed()
	batch := eventBatch{Events: []client.Event{{Kind: client.EventStatus, Status: new(member.GetStatus())}}, HasDraftChange: true}
	for wsjson.Write(ctx, socket, batch) == nil {
		batch = eventBatch{}
		select {
		case <-ctx.Done():
			return
		case <-time.After(heartbeatInterval):
		case <-draftChanged:
			draftChanged, batch.HasDraftChange = page.draftSignal.Changed(), true
		case <-profileChanged:
			profileChanged, batch.HasProfileChange = page.profileSignal.Changed(), true
		case event, isOpen := <-events:
			if !isOpen {
				return
			}
			batch.Events = []client.Event{event}
			for range len(events) {
				batch.Events = append(batch.Events, <-events)
			}
		}
	}
}
