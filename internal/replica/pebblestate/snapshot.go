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
	iterator, err := s.view.NewIter(nil)
	if err != nil {
		return 0, s.db.checkError(err)
	}
	defer func() { err = s.db.checkError(errors.Join(err, iterator.Close())) }()
	buffer := []byte{snapshotVersion}
	for isValid := iterator.First(); ; isValid = iterator.Next() {
		count, err := writer.Write(buffer)
		if size += int64(count); err != nil || !isValid {
			return size, err
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return size, err
		}
		buffer = appendField(appendField(buffer[:0], iterator.Key()), value)
	}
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
	db, err := s.openDatabase(previous.generation+1, false)
	if err != nil {
		return err
	}
	if err := db.loadSnapshot(index, reader); err != nil {
		s.startRemoval(db)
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

func (db *database) loadSnapshot(expectedIndex uint64, reader io.Reader) error {
	batch := db.NewBatch()
	err := decodeSnapshot(reader, func(key, value []byte) error {
		if err := batch.Set(key, value, nil); err != nil || batch.Len() < restoreBatchSize {
			return err
		}
		full := batch
		batch = db.NewBatch()
		return db.commitBatch(full)
	})
	if err != nil {
		return err
	}
	if err := db.commitBatch(batch); err != nil {
		return err
	}
	if index, err := readAppliedIndex(db); err != nil {
		return err
	} else if index != expectedIndex {
		return fmt.Errorf("snapshot has applied index %d, expected %d", index, expectedIndex)
	}
	return db.flush()
}
