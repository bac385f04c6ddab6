package replica_test

import (
	"context"
	"encoding/json"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

const testTimeout = time.Minute

// A store is a key-value state machine. The command "requestID key value" sets key and returns its previous value.
// A repeated requestID returns the first result. The requestID "-" is not recorded.
type store struct {
	Values, Results map[string]string

	group    *replica.Group
	host     *replica.Host
	mutex    sync.Mutex
	index    uint64
	applyErr error
}

func startStore(node *replicatest.Node) (s *store, err error) {
	s = &store{Values: map[string]string{}, Results: map[string]string{}, host: node.Host}
	s.group, err = startGroup(node, s)
	return s, err
}

func startGroup(node *replicatest.Node, machine replica.StateMachine) (*replica.Group, error) {
	return node.Host.StartGroup(replica.GroupConfig{
		Name: "test", Directory: node.Directory, Members: node.Members,
		Open: func(string) (replica.StateMachine, error) { return machine, nil },
	})
}

func (s *store) Apply(index uint64, command []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index = index
	fields := strings.SplitN(string(command), " ", 3)
	result, isDuplicate := s.Results[fields[0]]
	if !isDuplicate {
		result, s.Values[fields[1]] = s.Values[fields[1]], fields[2]
	}
	if fields[0] != "-" {
		s.Results[fields[0]] = result
	}
	return []byte(result), s.applyErr
}

func (s *store) Snapshot() (replica.Snapshot, error) {
	data, err := json.Marshal(s)
	return replica.NewBytesSnapshot(s.index, data), err
}

func (s *store) Restore(index uint64, reader io.Reader) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index, s.Values, s.Results = index, nil, nil
	return json.NewDecoder(reader).Decode(s)
}

func (s *store) Close() error { return nil }

func (s *store) readValue(ctx context.Context, key string) (string, error) {
	err := s.group.ReadBarrier(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Values[key], err
}

func (s *store) setValue(t *testing.T, key, value string) {
	t.Helper()
	_, err := s.group.Propose(newContext(t), []byte("- "+key+" "+value))
	testutil.RequireNoError(t, err)
}

func (s *store) requireValue(t *testing.T, key, expected string) {
	t.Helper()
	value, err := s.readValue(newContext(t), key)
	testutil.RequireNoError(t, err)
	if value != expected {
		t.Fatalf("value of %q = %.40q, expected %.40q", key, value, expected)
	}
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	if !testutil.PollUntil(testTimeout, 5*time.Millisecond, condition) {
		t.Fatalf("timeout waiting until %s", description)
	}
}
