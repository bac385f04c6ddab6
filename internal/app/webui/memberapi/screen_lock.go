package memberapi

import (
	"errors"
	"sync"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
)

var errScreenLocked = errors.New("the screen is locked")

// screenLock withholds the profile from every tab after a time without input. The client keeps running, so queued
// messages still leave, and the entry does not see the member's inactivity.
type screenLock struct {
	signal notify.Signal

	mutex sync.Mutex
	// timeout is 0 if only the member locks the screen.
	timeout time.Duration
	// activityTime has no monotonic reading, because that clock stops while a device sleeps.
	activityTime time.Time
	hasLocked    bool
}

func (l *screenLock) isLocked() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkTimeout()
}

// checkTimeout requires mutex, and returns hasLocked. Setting the clock back counts as a timeout.
func (l *screenLock) checkTimeout() bool {
	l.hasLocked = l.hasLocked || l.timeout > 0 && time.Since(l.activityTime).Abs() >= l.timeout
	return l.hasLocked
}

// recordActivity does nothing once the screen is locked.
func (l *screenLock) recordActivity() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.checkTimeout() {
		l.activityTime = time.Now().Round(0)
	}
}

func (l *screenLock) setTimeout(timeout time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if timeout != l.timeout {
		l.checkTimeout()
		l.timeout, l.activityTime = timeout, time.Now().Round(0)
	}
}

func (l *screenLock) setLocked(isLocked bool) {
	defer l.signal.Broadcast()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasLocked, l.activityTime = isLocked, time.Now().Round(0)
}

func toDuration(seconds uint32) time.Duration { return time.Duration(seconds) * time.Second }

// isScreenLocked takes the timeout from the profile, in which a restore can recover it at any time.
func (a *API) isScreenLocked(member *client.Client) bool {
	a.page.screenLock.setTimeout(toDuration(member.GetStatus().LockSeconds))
	return a.page.screenLock.isLocked()
}

func (a *API) getUnlockedMember() (*client.Client, error) {
	member := a.member.Load()
	switch {
	case member == nil:
		return nil, errNotOpen
	case a.isScreenLocked(member):
		return nil, errScreenLocked
	default:
		return member, nil
	}
}

// redactEvents keeps what a locked page needs: the status, and the fact that a message or an edit has arrived.
func redactEvents(member *client.Client, events []client.Event) (redacted []client.Event) {
	for _, event := range events {
		if event.Kind == client.EventStatus || isNotified(member, event) {
			redacted = append(redacted, client.Event{Kind: event.Kind, Status: event.Status})
		}
	}
	return redacted
}

// isNotified is for a locked page, which cannot apply a mute because its events name no conversation.
func isNotified(member *client.Client, event client.Event) bool {
	if event.Kind != client.EventMessageReceived && event.Kind != client.EventUnreadEdit {
		return false
	}
	conversation, err := member.FindConversation(event.ConversationID)
	return err != nil || !conversation.IsMuted || event.Kind == client.EventMessageReceived && event.Message.MentionsMe
}
