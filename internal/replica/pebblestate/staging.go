package pebblestate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
)

// A snapshot is staged in the database of the next generation. The file listingName in that database's directory
// lists the key ranges that are complete and durable. Keys outside of them are arbitrary.
const listingName = "staged-ranges"

// receiptVersion is the whole content of a snapshot that Stage has already loaded.
const receiptVersion = 2

var _ replica.StagingStateMachine = (*State)(nil)

// GetDiskSize implements replica.StagingStateMachine.
func (s *State) GetDiskSize() (size uint64) {
	_ = s.useDatabase(func(db *database) error { // Apply reports a broken database.
		size = db.getDiskSize()
		return nil
	})
	return size
}

func (db *database) getDiskSize() uint64 {
	metrics := db.Metrics()
	// In Pebble v2.1.7, BlobFiles.Local.LiveSize omits the files that existed at Open.
	return metrics.Table.Local.LiveSize + metrics.BlobFiles.LiveSize
}

func (s *State) getStagedGeneration() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current.generation + 1
}

// DiscardStaged implements replica.StagingStateMachine.
func (s *State) DiscardStaged() error {
	path := s.getPath(s.getStagedGeneration())
	if _, err := os.Stat(path); err != nil {
		return nil
	}
	// Without its listing, a partly deleted database is not resumed.
	return errors.Join(os.RemoveAll(filepath.Join(path, listingName)), durable.SyncDirectory(path), os.RemoveAll(path))
}

// Stage implements replica.StagingStateMachine.
func (s *State) Stage(index uint64, request func(listing []byte, stagedSize uint64) (io.Reader, error)) (receipt []byte, err error) {
	staged, err := s.openStaging()
	if err != nil {
		return nil, err
	}
	difference, err := request(hushpb.Marshal(staged.listing), staged.db.getDiskSize())
	if err == nil {
		err = staged.db.loadPairs(index, difference, staged.runInstruction)
	}
	isCorrupt := errors.Is(staged.db.getFailure(), replica.ErrCorrupt)
	if err = errors.Join(err, staged.db.close()); isCorrupt {
		return nil, errors.Join(errors.New("the staged snapshot is corrupt"), s.DiscardStaged())
	}
	return []byte{receiptVersion}, err
}

type staging struct {
	db          *database
	listing     *hushpb.ReplicaStagedRanges
	listingPath string
}

// openStaging resumes the staged database, or replaces it if it is missing or damaged.
func (s *State) openStaging() (_ *staging, err error) {
	generation := s.getStagedGeneration()
	staged := &staging{listingPath: filepath.Join(s.getPath(generation), listingName)}
	data, _ := os.ReadFile(staged.listingPath) // decodeListing refuses empty data.
	if staged.listing, err = decodeListing(data); err == nil {
		if staged.db, err = s.openDatabase(generation, true); !errors.Is(err, replica.ErrCorrupt) {
			return staged, err
		}
	}
	if err := s.DiscardStaged(); err != nil {
		return nil, err
	}
	staged.listing = &hushpb.ReplicaStagedRanges{Version: listingVersion}
	staged.db, err = s.openDatabase(generation, false)
	return staged, err
}

// runInstruction handles clearKey and markKey. The preceding pairs have been committed.
func (s *staging) runInstruction(key, value []byte) error {
	keys := new(hushpb.ReplicaKeyRange)
	if err := proto.Unmarshal(value, keys); err != nil {
		return fmt.Errorf("decode key range: %w", err)
	}
	if bytes.Equal(key, clearKey) {
		return s.clearRange(keys.Start, keys.End)
	}
	if err := s.db.flush(); err != nil {
		return err
	}
	position, _ := slices.BinarySearchFunc(s.listing.Ranges, keys, func(a, b *hushpb.ReplicaKeyRange) int { return bytes.Compare(a.Start, b.Start) })
	s.listing.Ranges = slices.Insert(s.listing.Ranges, position, keys)
	return s.saveListing()
}

func (s *staging) saveListing() error {
	return durable.WriteFile(s.listingPath, hushpb.Marshal(s.listing))
}

// clearRange deletes [start, end), first from the listing. An empty end has no bound.
func (s *staging) clearRange(start, end []byte) error {
	s.listing.Ranges = slices.DeleteFunc(s.listing.Ranges, func(staged *hushpb.ReplicaKeyRange) bool {
		return bytes.Compare(staged.End, start) > 0 && (len(end) == 0 || bytes.Compare(staged.Start, end) < 0)
	})
	if err := s.saveListing(); err != nil {
		return err
	}
	options := &pebble.IterOptions{LowerBound: start}
	if len(end) > 0 {
		options.UpperBound = end
	}
	iterator, err := s.db.NewIter(options)
	if err != nil {
		return s.db.checkError(err)
	}
	batch := s.db.NewBatch()
	if iterator.Last() {
		err = batch.DeleteRange(start, append(bytes.Clone(iterator.Key()), 0), nil)
	}
	if err := s.db.checkError(errors.Join(err, iterator.Close())); err != nil {
		return err
	}
	return s.db.commitBatch(batch)
}

// openStagedSnapshot returns the database that Stage has completed at index.
func (s *State) openStagedSnapshot(index uint64) (*database, error) {
	generation := s.getStagedGeneration()
	db, err := s.openDatabase(generation, true)
	if err != nil {
		return nil, err
	}
	if err := db.checkAppliedIndex(index); err != nil {
		return nil, errors.Join(replica.ErrCorrupt, err, db.close())
	}
	if err := os.RemoveAll(filepath.Join(s.getPath(generation), listingName)); err != nil { // It holds keys.
		return nil, errors.Join(err, db.close())
	}
	return db, nil
}
