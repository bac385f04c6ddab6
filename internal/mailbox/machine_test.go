package mailbox_test

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/mailbox/kv"
)

// machine runs a state machine without Raft, on a memory file system.
type machine[H any] struct {
	t        testingT
	database *pebble.DB
	apply    func(*pebble.Batch, uint64, []byte) ([]byte, error)
	loadHead func(*kv.Reader) *H

	head    *H
	history []proto.Message
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func newMachine[H any](t testingT, apply func(*pebble.Batch, uint64, []byte) ([]byte, error), loadHead func(*kv.Reader) *H) *machine[H] {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 256 << 10, Logger: silentLogger{pebble.DefaultLogger}})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, database.Close()) })
	return &machine[H]{t: t, database: database, apply: apply, loadHead: loadHead, head: new(H)}
}

func (m *machine[H]) applyCommand(command proto.Message) (isRefused bool) {
	batch := m.database.NewIndexedBatch()
	defer batch.Close()
	result, err := m.apply(batch, 0, hushpb.Marshal(command))
	requireNoError(m.t, err)
	requireNoError(m.t, batch.Commit(pebble.NoSync))
	m.history, m.head = append(m.history, command), readState(m, m.loadHead)
	return len(result) > 0
}

func readState[H, T any](m *machine[H], read func(*kv.Reader) T) (value T) {
	requireNoError(m.t, kv.Read(m.database, func(reader *kv.Reader) { value = read(reader) }))
	return value
}

func (m *machine[H]) countKeys() int {
	return readState(m, func(reader *kv.Reader) (count int) {
		for range reader.Scan([]byte{0}, []byte{255}) {
			count++
		}
		return count
	})
}
