// Package hopstate is the replicated state machine of a hop's control group.
//
// It binds each round of each traffic class to one plan, and each of its partitions to one input and one set of replies. It
// uses no clock, socket or randomness. Applying a command again, at any later time, is harmless.
package hopstate

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/onion"
)

const stateVersion = 1

// The results of a bind command. An accepted binding has an empty result.
const (
	refusalBelowFloor     = "the round is below the floor"
	refusalDifferentPlan  = "the round is bound to a different plan"
	refusalDifferentInput = "the round is bound to a different input"
)

// State is all that a hop keeps: its unexpired keys, the bindings of recent rounds, and
// the round floor. Its size does not depend on the number of messages.
type State struct {
	network *directory.Network
	// Erased is broadcast when a key leaves the state, and so must leave the log and snapshots too.
	Erased notify.Signal

	mutex        sync.Mutex
	appliedIndex uint64
	// Invariant: state holds no binding, and no key, that serves only rounds below state.Floor.
	// state.Bindings is sorted by compareBindingKeys, and those of one round have one plan digest.
	state *hushpb.HopState
}

// New returns the state before any command.
func New(network *directory.Network) *State {
	return &State{network: network, state: &hushpb.HopState{Version: stateVersion}}
}

// Apply implements replica.StateMachine.
func (s *State) Apply(index uint64, encoded []byte) ([]byte, error) {
	command, err := hushpb.Unmarshal[hushpb.HopCommand](encoded)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appliedIndex = index
	switch command := command.Command.(type) {
	case *hushpb.HopCommand_Bind:
		return []byte(s.bindInput(command.Bind)), nil
	case *hushpb.HopCommand_AddSecrets:
		if s.findSecrets(command.AddSecrets.Epoch) == nil {
			s.state.Secrets = append(s.state.Secrets, command.AddSecrets)
		}
	case *hushpb.HopCommand_SetEnvelopeKey:
		if secrets := s.findSecrets(command.SetEnvelopeKey.Epoch); secrets != nil && secrets.EnvelopeKey == nil {
			secrets.EnvelopeKey = command.SetEnvelopeKey.EnvelopeKey
		}
	case *hushpb.HopCommand_RaiseFloor:
		s.state.Floor = max(s.state.Floor, command.RaiseFloor)
	default:
		return nil, fmt.Errorf("log entry %d holds an unknown hop command", index)
	}
	s.eraseBelowFloor()
	return nil, nil
}

// EncodeRound returns the Binding.Round of a round of class. Each class has its own bindings, and all have one floor.
func EncodeRound(class onion.Class, round uint64) uint64 {
	return uint64(class)<<dataflow.RoundBits | round
}

// GetRound returns the round number of binding, without its class.
func GetRound(binding *hushpb.Binding) uint64 { return binding.Round & (1<<dataflow.RoundBits - 1) }

// bindInput enforces invariant I4, and returns the reason for a refusal.
func (s *State) bindInput(binding *hushpb.Binding) string {
	if GetRound(binding) < s.state.Floor {
		return refusalBelowFloor
	}
	refusal, isBound := s.compareBinding(binding)
	if !isBound {
		index, _ := slices.BinarySearchFunc(s.state.Bindings, binding, compareBindingKeys)
		s.state.Bindings = slices.Insert(s.state.Bindings, index, binding)
	}
	return refusal
}

// compareBinding reports whether existing bindings already decide binding, and if so, how.
func (s *State) compareBinding(binding *hushpb.Binding) (refusal string, isBound bool) {
	// If the round has bindings, one is adjacent to index.
	index, _ := slices.BinarySearchFunc(s.state.Bindings, binding, compareBindingKeys)
	for _, held := range s.state.Bindings[max(index-1, 0):min(index+1, len(s.state.Bindings))] {
		switch {
		case held.Round != binding.Round:
		case !bytes.Equal(held.PlanDigest, binding.PlanDigest):
			return refusalDifferentPlan, true
		case compareBindingKeys(held, binding) != 0:
		case !bytes.Equal(held.InputDigest, binding.InputDigest):
			return refusalDifferentInput, true
		default:
			return "", true
		}
	}
	return "", false
}

// compareBindingKeys orders bindings by class, round, pass and partition.
func compareBindingKeys(a, b *hushpb.Binding) int {
	getPass := func(binding *hushpb.Binding) int {
		if binding.ReplyPass {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(a.Round, b.Round), getPass(a)-getPass(b), cmp.Compare(a.Partition, b.Partition))
}

// IsBound reports whether a held binding equals binding or conflicts with it.
func (s *State) IsBound(binding *hushpb.Binding) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isBound := s.compareBinding(binding)
	return isBound
}

// FindBinding returns the immutable binding with the class, round, pass and partition of key, or nil.
func (s *State) FindBinding(key *hushpb.Binding) *hushpb.Binding {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, found := slices.BinarySearchFunc(s.state.Bindings, key, compareBindingKeys); found {
		return s.state.Bindings[index]
	}
	return nil
}

func (s *State) eraseBelowFloor() {
	floor := s.state.Floor
	s.state.Bindings = slices.DeleteFunc(s.state.Bindings, func(binding *hushpb.Binding) bool { return GetRound(binding) < floor })
	s.state.Secrets = slices.DeleteFunc(s.state.Secrets, func(secrets *hushpb.EpochSecrets) bool {
		isExpired := secrets.Epoch < s.network.EpochOf(floor)
		for index := range secrets.OnionKeys {
			if isExpired || secrets.Epoch == s.network.EpochOf(floor) && index < s.network.OnionKeyIndex(floor) {
				s.eraseKey(&secrets.OnionKeys[index])
			}
		}
		if isExpired {
			s.eraseKey(&secrets.FrankingSeed)
			s.eraseKey(&secrets.EnvelopeKey)
		}
		return isExpired
	})
}

func (s *State) eraseKey(key *[]byte) {
	if len(*key) > 0 {
		clear(*key)
		*key = nil
		s.Erased.Broadcast()
	}
}

func (s *State) findSecrets(epoch uint64) *hushpb.EpochSecrets {
	for _, secrets := range s.state.Secrets {
		if secrets.Epoch == epoch {
			return secrets
		}
	}
	return nil
}

// ViewSecrets calls view with an epoch's secrets, if there are any. view must not retain them.
func (s *State) ViewSecrets(epoch uint64, view func(*hushpb.EpochSecrets)) (found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	secrets := s.findSecrets(epoch)
	if secrets != nil {
		view(secrets)
	}
	return secrets != nil
}

// Snapshot implements replica.StateMachine.
func (s *State) Snapshot() (replica.Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return replica.NewBytesSnapshot(s.appliedIndex, hushpb.Marshal(s.state)), nil
}

// Restore implements replica.StateMachine.
func (s *State) Restore(index uint64, reader io.Reader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	state, err := hushpb.Unmarshal[hushpb.HopState](encoded)
	if err != nil {
		return err
	}
	if state.Version != stateVersion {
		return fmt.Errorf("hop snapshot has version %d, expected %d", state.Version, stateVersion)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appliedIndex, s.state = index, state
	s.Erased.Broadcast()
	return nil
}

// Close implements replica.StateMachine.
func (s *State) Close() error { return nil }
