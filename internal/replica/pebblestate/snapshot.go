package pebblestate

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/replica"
)

// A snapshot is a version byte, then each key and its value in key order, each prefixed with its length as a uvarint.
const (
	snapshotVersion  = 1
	restoreBatchSize = 1 << 20
)

type snapshot struct {
	db        *database
	view      pebble.Reader
	closeView func() error
	index     uint64
}

// Snapshot implements replica.StateMachine.
func (s *State) Snapshot() (replica.Snapshot, error) {
	db, err := s.acquireDatabase()
	if err != nil {
		return nil, err
	}
	result := &snapshot{db: db}
	result.view, result.closeView = db.openView()
	if result.index, err = readAppliedIndex(result.view); err != nil {
		return nil, errors.Join(db.checkError(err), result.Close())
	}
	return result, nil
}

func (s *snapshot) Index() uint64 { return s.index }

func (s *snapshot) Close() error {
	defer s.db.users.Done()
	return s.closeView()
}

func (s *snapshot) WriteTo(writer io.Writer) (size int64, err error) {
	writeBytes := func(_, data []byte) error {
		count, err := writer.Write(data)
		size += int64(count)
		return err
	}
	if err := writeBytes(nil, []byte{snapshotVersion}); err != nil {
		return size, err
	}
	err = s.visitPairs(nil, nil, writeBytes)
	return size, err
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// readField returns io.EOF only if reader ends before the field. It allocates no more than it reads.
func readField(reader *bufio.Reader, field *bytes.Buffer) error {
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return err
	}
	field.Reset()
	if _, err = io.CopyN(field, reader, int64(min(length, math.MaxInt64))); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// decodeSnapshot calls visit for each pair. key and value are valid until visit returns.
func decodeSnapshot(source io.Reader, visit func(key, value []byte) error) error {
	reader := bufio.NewReader(source)
	if version, err := reader.ReadByte(); err != nil {
		return fmt.Errorf("read snapshot version: %w", err)
	} else if version != snapshotVersion {
		return fmt.Errorf("snapshot format version is %d, expected %d", version, snapshotVersion)
	}
	var key, value bytes.Buffer
	for {
		if err := readField(reader, &key); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read snapshot key: %w", err)
		}
		if err := readField(reader, &value); err != nil {
			return fmt.Errorf("read snapshot value: %w", err)
		}
		if err := visit(key.Bytes(), value.Bytes()); err != nil {
			return err
		}
	}
}

// Restore implements replica.StateMachine.
func (s *State) Restore(index uint64, reader io.Reader) error {
	previous := s.current // Only Restore and Close write it, and they never run concurrently.
	content, open := bufio.NewReader(reader), s.openStagedSnapshot
	if version, _ := content.Peek(1); !bytes.Equal(version, []byte{receiptVersion}) {
		open = func(index uint64) (*database, error) { return s.loadSnapshot(index, content) }
	}
	db, err := open(index)
	if err != nil {
		return err
	}
	if err := s.markComplete(db); err != nil {
		return errors.Join(err, db.close())
	}
	s.mutex.Lock()
	s.current = db
	s.mutex.Unlock()
	s.startRemoval(previous)
	return s.runAfterLoad()
}

func (s *State) loadSnapshot(index uint64, reader io.Reader) (*database, error) {
	if err := s.DiscardStaged(); err != nil {
		return nil, err
	}
	db, err := s.openDatabase(s.getStagedGeneration(), false)
	if err != nil {
		return nil, err
	}
	refuseInstruction := func(_, _ []byte) error { return errors.New("snapshot has a reserved key") }
	if err := db.loadPairs(index, reader, refuseInstruction); err != nil {
		s.startRemoval(db)
		return nil, err
	}
	return db, nil
}

// loadPairs makes a snapshot or a difference durable.
func (db *database) loadPairs(expectedIndex uint64, reader io.Reader, runInstruction func(key, value []byte) error) error {
	batch := db.NewBatch()
	commitPairs := func() error {
		full := batch
		batch = db.NewBatch()
		return db.commitBatch(full)
	}
	if err := batch.Delete(appliedIndexKey, nil); err != nil {
		return err
	}
	err := decodeSnapshot(reader, func(key, value []byte) error {
		if bytes.Equal(key, clearKey) || bytes.Equal(key, markKey) {
			if err := commitPairs(); err != nil {
				return err
			}
			return runInstruction(key, value)
		}
		if err := batch.Set(key, value, nil); err != nil || batch.Len() < restoreBatchSize {
			return err
		}
		return commitPairs()
	})
	if err != nil {
		return err
	}
	if err := errors.Join(db.commitBatch(batch), db.checkAppliedIndex(expectedIndex)); err != nil {
		return err
	}
	return db.flush()
}

func (db *database) checkAppliedIndex(expected uint64) error {
	index, err := readAppliedIndex(db)
	if err == nil && index != expected {
		return fmt.Errorf("snapshot has applied index %d, expected %d", index, expected)
	}
	return err
}
