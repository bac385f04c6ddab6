package memberapi

import (
	"context"
	"time"

	"hushmarket.example/hush/client"
)

// EventStreamName is the name by which the page asks for FollowEvents.
const EventStreamName = "watchEvents"

const (
	// eventCapacity is how far a page may fall behind before its stream ends, and it reloads its state.
	eventCapacity = 1024
	// heartbeatInterval lets the page notice a paused process.
	heartbeatInterval = 2 * time.Second
)

// EventBatch is one message of the stream. A heartbeat is empty.
type EventBatch struct {
	Events           []client.Event `json:"events,omitempty"`
	HasDraftChange   bool           `json:"has_draft_change,omitempty"`
	HasProfileChange bool           `json:"has_profile_change,omitempty"`
	// IsLocked means that the screen is locked. Events then name nothing.
	IsLocked bool `json:"is_locked,omitempty"`
}

// FollowEvents calls send until that fails, ctx ends, or the page falls behind. The first batch has the status, and follows the
// subscription, so a page that loads its state after that batch misses no change. It returns at once if the profile is not open.
func (a *API) FollowEvents(ctx context.Context, send func(EventBatch) error) {
	member := a.member.Load()
	if member == nil {
		return
	}
	events, unsubscribe := member.Subscribe(eventCapacity)
	defer unsubscribe()
	draftChanged, profileChanged := a.page.draftSignal.Changed(), a.page.profileSignal.Changed()
	batch := EventBatch{Events: []client.Event{{Kind: client.EventStatus, Status: new(member.GetStatus())}}, HasDraftChange: true}
	for {
		lockChanged := a.page.screenLock.signal.Changed()
		if batch.IsLocked = a.isScreenLocked(member); batch.IsLocked {
			batch.Events = redactEvents(member, batch.Events)
		}
		if send(batch) != nil {
			return
		}
		batch = EventBatch{}
		select {
		case <-ctx.Done():
			return
		case <-time.After(heartbeatInterval):
		case <-lockChanged:
		case <-draftChanged:
			draftChanged, batch.HasDraftChange = a.page.draftSignal.Changed(), true
		case <-profileChanged:
			profileChanged, batch.HasProfileChange = a.page.profileSignal.Changed(), true
		case event, isOpen := <-events:
			if !isOpen {
				a.waitForOpening() // The page next asks for the phase, which a move has yet to decide.
				return
			}
			batch.Events = []client.Event{event}
			for range len(events) {
				batch.Events = append(batch.Events, <-events)
			}
		}
	}
}
