package mailboxtest

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/statehead"
	"hushmarket.example/hush/internal/testutil"
)

// Machine is a replica.StateMachine on a memory file system, whose head has type H.
type Machine[H any] struct {
	t        T
	database *pebble.DB
	apply    func(*pebble.Batch, uint64, []byte) ([]byte, error)
	loadHead func(*kv.Reader) *H

	appliedIndex uint64
	// Head is the head after the last applied command.
	Head *H
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// NewMachine returns an empty state machine that is closed when the test ends.
func NewMachine[H any, P statehead.Pointer[H]](t T, apply func(*pebble.Batch, uint64, []byte) ([]byte, error)) *Machine[H] {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 256 << 10, Logger: silentLogger{pebble.DefaultLogger}})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, database.Close()) })
	return &Machine[H]{t: t, database: database, apply: apply, loadHead: statehead.Load[H, P], Head: new(H)}
}

// Apply implements replica.StateMachine.
func (m *Machine[H]) Apply(index uint64, command []byte) ([]byte, error) {
	batch := m.database.NewIndexedBatch()
	result, err := m.apply(batch, index, command)
	return result, errors.Join(err, m.commitBatch(index, batch))
}

func (m *Machine[H]) commitBatch(index uint64, batch *pebble.Batch) error {
	err := errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	m.appliedIndex, m.Head = index, ReadState(m, m.loadHead)
	return err
}

// Snapshot implements replica.StateMachine. The content is a batch that sets every key, in order.
func (m *Machine[H]) Snapshot() (replica.Snapshot, error) {
	var batch pebble.Batch
	err := m.visitKeys(func(key, value []byte) error { return batch.Set(key, value, nil) })
	return replica.NewBytesSnapshot(m.appliedIndex, batch.Repr()), err
}

// Restore implements replica.StateMachine.
func (m *Machine[H]) Restore(index uint64, reader io.Reader) error {
	var content pebble.Batch
	batch := m.database.NewBatch()
	encoded, err := io.ReadAll(reader)
	deleteKey := func(key, _ []byte) error { return batch.Delete(key, nil) }
	return errors.Join(err, content.SetRepr(encoded), m.visitKeys(deleteKey), batch.Apply(&content, nil), m.commitBatch(index, batch))
}

// Close implements replica.StateMachine.
func (m *Machine[H]) Close() error { return nil }

func (m *Machine[H]) visitKeys(visit func(key, value []byte) error) error {
	return kv.Read(m.database, func(reader *kv.Reader) {
		for key, loadValue := range reader.Scan([]byte{0}, []byte{255}) {
			reader.SetError(visit(key, loadValue()))
		}
	})
}

// ApplyCommand applies command at the next index.
func (m *Machine[H]) ApplyCommand(command proto.Message) (isRefused bool) {
	result, err := m.Apply(m.appliedIndex+1, hushpb.Marshal(command))
	testutil.RequireNoError(m.t, err)
	return len(result) > 0
}

// ReadState returns the result of read on the current state.
func ReadState[H, T any](m *Machine[H], read func(*kv.Reader) T) (value T) {
	testutil.RequireNoError(m.t, kv.Read(m.database, func(reader *kv.Reader) { value = read(reader) }))
	return value
}

// CountKeys returns the number of keys in the database.
func (m *Machine[H]) CountKeys() int {
	return ReadState(m, func(reader *kv.Reader) (count int) {
		for range reader.Scan([]byte{0}, []byte{255}) {
			count++
		}
		return count
	})
}
