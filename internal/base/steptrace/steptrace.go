// Package steptrace records when each step of a round ends on one node, and what the step's time was spent on.
// A record holds times and sizes of whole batches, and nothing about a member.
package steptrace

import (
	"context"
	"slices"
	"sync"
	"time"
)

// maxRecordCount holds over 30 s of a busy node's steps.
const maxRecordCount = 2048

// Activity is what a step does at one instant. Of concurrent activities, the time counts for the least.
type Activity int

// The activities.
const (
	// Compute is also the time without any other activity. It includes waits in the schedulers of Go and the kernel.
	Compute Activity = iota
	// WaitForCore is a chunk's wait while other chunks use all cores.
	WaitForCore
	// Yield is a wait for a traffic class with higher priority.
	Yield
	// Transfer is a wait for the rest of an input that has begun to arrive, or a write to members.
	Transfer
	// Commit is a wait for a Raft group: its messages, and its quorum's fsync.
	Commit
	// WaitForInput is a wait for the first byte of an input, for a decision or for a time.
	WaitForInput
	ActivityCount
)

func (a Activity) String() string {
	return [...]string{"compute", "core", "yield", "transfer", "commit", "input"}[a]
}

// Key identifies a step of one operator.
type Key struct {
	Class     string `json:"class"`
	Round     uint64 `json:"round"`
	Name      string `json:"name"`
	Partition uint32 `json:"partition"`
}

// Record describes a step that has ended.
type Record struct {
	Key
	// Sequence numbers a Recorder's records from 1.
	Sequence uint64 `json:"sequence"`
	// Start and End are measured from the round's close, by the node's wall clock. Start is not negative.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Durations divides the time from Start to End, and is indexed by Activity.
	Durations    [ActivityCount]time.Duration `json:"durations"`
	ElementCount int                          `json:"element_count"`
	InputSize    int                          `json:"input_size"`
	HasFailed    bool                         `json:"failed,omitempty"`
}

// Recorder keeps a node's newest records. The zero value is ready to use.
type Recorder struct {
	mutex        sync.Mutex
	records      []Record
	lastSequence uint64
}

// ListRecords returns the records after a sequence number, oldest first. A number that the recorder has not
// reached is from before a restart, and selects all.
func (r *Recorder) ListRecords(afterSequence uint64) []Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if afterSequence > r.lastSequence {
		afterSequence = 0
	}
	return slices.Clone(r.records[len(r.records)-int(min(r.lastSequence-afterSequence, uint64(len(r.records)))):])
}

type step struct {
	closeTime time.Time

	mutex  sync.Mutex
	record Record
	// activeCounts is indexed by Activity.
	activeCounts [ActivityCount]int
}

type stepKey struct{}

// StartStep returns the context under which a step's activities are recorded, and the function that ends it.
func (r *Recorder) StartStep(ctx context.Context, key Key, closeTime time.Time) (_ context.Context, end func(error)) {
	start := max(time.Since(closeTime), 0)
	s := &step{closeTime: closeTime, record: Record{Key: key, Start: start, End: start}}
	return context.WithValue(ctx, stepKey{}, s), func(err error) {
		s.mutex.Lock()
		s.advanceLocked()
		record := s.record
		s.mutex.Unlock()

		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.lastSequence++
		record.Sequence, record.HasFailed = r.lastSequence, err != nil
		r.records = append(r.records[max(len(r.records)+1-maxRecordCount, 0):], record)
	}
}

// advanceLocked counts the time since the last call for the current activity.
func (s *step) advanceLocked() {
	now := max(time.Since(s.closeTime), s.record.End)
	current := max(slices.IndexFunc(s.activeCounts[:], func(count int) bool { return count > 0 }), int(Compute))
	s.record.Durations[current] += now - s.record.End
	s.record.End = now
}

func (s *step) addActivity(activity Activity, delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked()
	s.activeCounts[activity] += delta
}

// StartActivity records activity for the step that runs under ctx, if any. end must be called once.
func StartActivity(ctx context.Context, activity Activity) (end func()) {
	s, isStep := ctx.Value(stepKey{}).(*step)
	if !isStep {
		return func() {}
	}
	s.addActivity(activity, 1)
	return func() { s.addActivity(activity, -1) }
}

// AddInput adds elementCount elements of size bytes in all to the input of the step that runs under ctx, if any.
func AddInput(ctx context.Context, elementCount, size int) {
	if s, isStep := ctx.Value(stepKey{}).(*step); isStep {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.record.ElementCount += elementCount
		s.record.InputSize += size
	}
}
