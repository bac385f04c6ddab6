package mix

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/notify"
	"hushmarket.example/hush/internal/replica"
)

const stateVersion = 1

// The results of a bind command. An accepted binding has an empty result.
const (
	refusalBelowFloor     = "the round is below the floor"
	refusalDifferentPlan  = "the round is bound to a different plan"
	refusalDifferentInput = "the round is bound to a different input"
)

// controlState is all that a hop keeps: its unexpired keys, the bindings of recent rounds, and
// the round floor. Its size does not depend on the number of messages.
type controlState struct {
	network *directory.Network
	// erased is broadcast when a key leaves the state, and so must leave the log and snapshots too.
	erased notify.Signal

	mutex        sync.Mutex
	appliedIndex uint64
	// Invariant: state holds no binding, and no key, that serves only rounds below state.Floor.
	state *hushpb.HopState
}

func newControlState(network *directory.Network) *controlState {
	return &controlState{network: network, state: &hushpb.HopState{Version: stateVersion}}
}

// Apply implements replica.StateMachine.
func (c *controlState) Apply(index uint64, encoded []byte) ([]byte, error) {
	command, err := hushpb.Unmarshal[hushpb.HopCommand](encoded)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appliedIndex = index
	switch command := command.Command.(type) {
	case *hushpb.HopCommand_Bind:
		return []byte(c.bindInput(command.Bind)), nil
	case *hushpb.HopCommand_AddSecrets:
		if c.findSecrets(command.AddSecrets.Epoch) == nil {
			c.state.Secrets = append(c.state.Secrets, command.AddSecrets)
		}
	case *hushpb.HopCommand_SetEnvelopeKey:
		if secrets := c.findSecrets(command.SetEnvelopeKey.Epoch); secrets != nil && secrets.EnvelopeKey == nil {
			secrets.EnvelopeKey = command.SetEnvelopeKey.EnvelopeKey
		}
	case *hushpb.HopCommand_RaiseFloor:
		c.state.Floor = max(c.state.Floor, command.RaiseFloor)
	default:
		return nil, fmt.Errorf("log entry %d holds an unknown hop command", index)
	}
	c.eraseBelowFloor()
	return nil, nil
}

// bindInput enforces invariant I4, and returns the reason for a refusal.
func (c *controlState) bindInput(binding *hushpb.Binding) string {
	if binding.Round < c.state.Floor {
		return refusalBelowFloor
	}
	refusal, isBound := c.compareBinding(binding)
	if !isBound {
		c.state.Bindings = append(c.state.Bindings, binding)
	}
	return refusal
}

// compareBinding reports whether existing bindings already decide binding, and if so, how.
func (c *controlState) compareBinding(binding *hushpb.Binding) (refusal string, isBound bool) {
	for _, held := range c.state.Bindings {
		switch {
		case held.Round != binding.Round:
		case !bytes.Equal(held.PlanDigest, binding.PlanDigest):
			return refusalDifferentPlan, true
		case held.ReplyPass != binding.ReplyPass || held.Partition != binding.Partition:
		case !bytes.Equal(held.InputDigest, binding.InputDigest):
			return refusalDifferentInput, true
		default:
			return "", true
		}
	}
	return "", false
}

func (c *controlState) isBound(binding *hushpb.Binding) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isBound := c.compareBinding(binding)
	return isBound
}

func (c *controlState) eraseBelowFloor() {
	floor := c.state.Floor
	c.state.Bindings = slices.DeleteFunc(c.state.Bindings, func(binding *hushpb.Binding) bool { return binding.Round < floor })
	c.state.Secrets = slices.DeleteFunc(c.state.Secrets, func(secrets *hushpb.EpochSecrets) bool {
		isExpired := secrets.Epoch < c.network.EpochOf(floor)
		for index := range secrets.OnionKeys {
			if isExpired || secrets.Epoch == c.network.EpochOf(floor) && index < c.network.OnionKeyIndex(floor) {
				c.eraseKey(&secrets.OnionKeys[index])
			}
		}
		if isExpired {
			c.eraseKey(&secrets.FrankingSeed)
			c.eraseKey(&secrets.EnvelopeKey)
		}
		return isExpired
	})
}

func (c *controlState) eraseKey(key *[]byte) {
	if len(*key) > 0 {
		clear(*key)
		*key = nil
		c.erased.Broadcast()
	}
}

func (c *controlState) findSecrets(epoch uint64) *hushpb.EpochSecrets {
	for _, secrets := range c.state.Secrets {
		if secrets.Epoch == epoch {
			return secrets
		}
	}
	return nil
}

// viewSecrets calls view with an epoch's secrets, if there are any. view must not retain them.
func (c *controlState) viewSecrets(epoch uint64, view func(*hushpb.EpochSecrets)) (found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	secrets := c.findSecrets(epoch)
	if secrets != nil {
		view(secrets)
	}
	return secrets != nil
}

// Snapshot implements replica.StateMachine.
func (c *controlState) Snapshot() (replica.Snapshot, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return replica.NewBytesSnapshot(c.appliedIndex, hushpb.Marshal(c.state)), nil
}

// Restore implements replica.StateMachine.
func (c *controlState) Restore(index uint64, reader io.Reader) error {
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appliedIndex, c.state = index, state
	c.erased.Broadcast()
	return nil
}

// Close implements replica.StateMachine.
func (c *controlState) Close() error { return nil }
