package connlimit

import "sync"

// Priority orders the connections of a Budget. The least is evicted first.
type Priority int

// A Required connection is never refused or evicted.
const (
	Spare Priority = iota
	Optional
	Required
)

// A Budget bounds the connections that their users can do without, so that they never exclude the others.
type Budget struct {
	// Limit is the number of connections, of all priorities, at which admitting one evicts another.
	Limit int

	mutex sync.Mutex
	// evictors maps each admitted connection, by priority, to the function that closes it.
	evictors [Required + 1]map[any]func()
}

// AdmitConnection adds the connection with the comparable key, or changes its priority. If the budget is full, it
// evicts a connection of a lower priority, and reports false if there is none. evict must not block.
func (b *Budget) AdmitConnection(key any, priority Priority, evict func()) bool {
	evictOther, isAdmitted := b.addConnection(key, priority, evict)
	if evictOther != nil {
		evictOther()
	}
	return isAdmitted
}

func (b *Budget) addConnection(key any, priority Priority, evict func()) (evictOther func(), isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := 0
	for _, evictors := range b.evictors {
		delete(evictors, key)
		count += len(evictors)
	}
	if count >= b.Limit {
		if evictOther = b.takeEvictor(priority); evictOther == nil && priority < Required {
			return nil, false
		}
	}
	if b.evictors[priority] == nil {
		b.evictors[priority] = map[any]func(){}
	}
	b.evictors[priority][key] = evict
	return evictOther, true
}

func (b *Budget) takeEvictor(below Priority) func() {
	for _, evictors := range b.evictors[:below] {
		for key, evict := range evictors {
			delete(evictors, key)
			return evict
		}
	}
	return nil
}

// RemoveConnection ignores a key that is not admitted.
func (b *Budget) RemoveConnection(key any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, evictors := range b.evictors {
		delete(evictors, key)
	}
}
