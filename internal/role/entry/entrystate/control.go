package entrystate

import (
	"io"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
)

// Control is the state machine of the group that opens rounds. Opened rounds ascend, each names
// the one before it, and at most directory.MaxUndecidedRounds are undecided.
type Control struct {
	// Signal is broadcast after each change.
	notify.Signal
	// current points to an immutable value.
	current      atomic.Pointer[hushpb.EntryControlState]
	appliedIndex uint64
}

// NewControl returns the state before any command.
func NewControl() *Control {
	state := new(Control)
	state.current.Store(new(hushpb.EntryControlState))
	return state
}

// GetState returns the current state, which is immutable.
func (s *Control) GetState() *hushpb.EntryControlState { return s.current.Load() }

// ApplyDecision returns a copy of state that reflects signed, a verified Decision or nil.
func ApplyDecision(state *hushpb.EntryControlState, signed *hushpb.Signed) (*hushpb.EntryControlState, error) {
	held, err := hushpb.Unmarshal[hushpb.Decision](state.LastDecision.GetPayload())
	if err != nil {
		return nil, err
	}
	offered, err := hushpb.Unmarshal[hushpb.Decision](signed.GetPayload())
	if err != nil {
		return nil, err
	}
	next := proto.CloneOf(state)
	if offered.Round > held.Round {
		next.LastDecision = signed
		next.LastRound = max(next.LastRound, offered.Round)
		next.Undecided = slices.DeleteFunc(next.Undecided, func(plan *hushpb.RoundPlan) bool { return plan.Round <= offered.Round })
	}
	return next, nil
}

// CanOpenRound reports whether state allows a plan for round.
func CanOpenRound(state *hushpb.EntryControlState, round uint64) bool {
	return round > state.LastRound && len(state.Undecided) < directory.MaxUndecidedRounds
}

// Apply implements replica.StateMachine.
func (s *Control) Apply(index uint64, record []byte) ([]byte, error) {
	var command hushpb.EntryControlCommand
	if _, err := decodeRecord(record, &command); err != nil {
		return nil, err
	}
	next, err := ApplyDecision(s.current.Load(), command.LastDecision)
	if err != nil {
		return nil, err
	}
	if plan := command.Plan; CanOpenRound(next, plan.GetRound()) && plan.PreviousRound == next.LastRound {
		next.LastRound, next.Undecided, next.SlotAllowance = plan.Round, append(next.Undecided, plan), command.SlotAllowance
	}
	s.publishState(index, next)
	return nil, nil
}

func (s *Control) publishState(index uint64, next *hushpb.EntryControlState) {
	s.appliedIndex = index
	s.current.Store(next)
	s.Broadcast()
}

// Snapshot implements replica.StateMachine.
func (s *Control) Snapshot() (replica.Snapshot, error) {
	return replica.NewBytesSnapshot(s.appliedIndex, encodeRecord(s.current.Load(), 0)), nil
}

// Restore implements replica.StateMachine.
func (s *Control) Restore(index uint64, reader io.Reader) error {
	restored := new(hushpb.EntryControlState)
	if err := readSnapshot(reader, restored); err != nil {
		return err
	}
	s.publishState(index, restored)
	return nil
}

// Close implements replica.StateMachine.
func (s *Control) Close() error { return nil }
