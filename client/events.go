package client

import (
	"slices"
	"sync"

	"hushmarket.example/hush/client/internal/schema"
)

// eventPublisher collects the events of a transaction, and delivers them once it has committed.
type eventPublisher struct {
	trace     *Trace
	presenter *presenter
	// pending is nil unless the current transaction has an event. The profile lock guards it and isStatusStale.
	pending       *[]Event
	isStatusStale bool

	// mutex guards the remaining fields.
	mutex       sync.Mutex
	subscribers map[chan Event]bool
	isClosed    bool
}

var eventBuffers = sync.Pool{New: func() any { return new([]Event) }}

// emitEvent adds event to the current transaction, unless it repeats the previous one.
func (p *eventPublisher) emitEvent(event Event) {
	if p.pending == nil {
		p.pending = eventBuffers.Get().(*[]Event)
	} else if events := *p.pending; events[len(events)-1] == event {
		return
	}
	*p.pending = append(*p.pending, event)
}

func (p *eventPublisher) EmitChange(kind EventKind, conversationID schema.ID) {
	p.emitEvent(Event{Kind: kind, ConversationID: conversationID.String()})
}

func (p *eventPublisher) EmitMessage(kind EventKind, stored *schema.Message) {
	message := p.presenter.presentMessage(stored)
	p.emitEvent(Event{Kind: kind, ConversationID: message.ConversationID, Message: &message})
}

func (p *eventPublisher) EmitReport(stored *schema.Report) {
	p.emitEvent(Event{Kind: EventReport, Report: new(p.presenter.presentReport(stored))})
}

func (p *eventPublisher) ListChangedConversations() (ids []schema.ID) {
	for _, event := range p.listPending() {
		if event.Kind == EventConversation {
			ids = append(ids, schema.ParseID(event.ConversationID))
		}
	}
	return slices.Compact(ids)
}

func (p *eventPublisher) CountEvents() int { return len(p.listPending()) }

func (p *eventPublisher) InvalidateStatus() { p.isStatusStale = true }

// listPending returns the events of the current transaction. The slice is valid until that ends.
func (p *eventPublisher) listPending() []Event {
	if p.pending == nil {
		return nil
	}
	return *p.pending
}

// endTransaction delivers the pending events if isCommitted, and otherwise discards them.
func (p *eventPublisher) endTransaction(isCommitted bool) {
	if p.pending == nil {
		return
	}
	events := p.pending
	p.pending = nil
	if isCommitted {
		for _, event := range *events {
			p.deliverEvent(event)
		}
	}
	*events = slices.Delete(*events, 0, len(*events))
	eventBuffers.Put(events)
}

func (p *eventPublisher) deliverEvent(event Event) {
	if p.trace.Event != nil {
		p.trace.Event(event)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for subscriber := range p.subscribers {
		select {
		case subscriber <- event:
		default:
			p.removeSubscriber(subscriber)
		}
	}
}

// addSubscriber is Client.Subscribe. It does not need the profile lock.
func (p *eventPublisher) addSubscriber(capacity int) (<-chan Event, func()) {
	subscriber := make(chan Event, max(capacity, 1))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.subscribers == nil {
		p.subscribers = map[chan Event]bool{}
	}
	p.subscribers[subscriber] = true
	if p.isClosed {
		p.removeSubscriber(subscriber)
	}
	return subscriber, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.removeSubscriber(subscriber)
	}
}

// closeSubscribers closes every current and later subscriber's channel.
func (p *eventPublisher) closeSubscribers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for subscriber := range p.subscribers {
		p.removeSubscriber(subscriber)
	}
}

// removeSubscriber requires p.mutex.
func (p *eventPublisher) removeSubscriber(subscriber chan Event) {
	if p.subscribers[subscriber] {
		delete(p.subscribers, subscriber)
		close(subscriber)
	}
}
