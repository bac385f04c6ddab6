// Package wal stores a replica's Raft log in checksummed segment files. Each Append is atomic and costs one
// write and one fdatasync. After any error the state on disk is uncertain: close the Log and open it again.
package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ErrCorrupt marks damage that a crash cannot explain.
var ErrCorrupt = errors.New("replica: local state is corrupt")

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"

	defaultSegmentSize = 16 << 20
	maxSpareCount      = 16
	// A file grows in zero-filled steps of this size, so that most small writes change no file system metadata.
	growthSize = 128 << 10
)

// A Log is not safe for concurrent use.
type Log struct {
	directory    string
	segmentSize  int
	segments     []segment // oldest first
	sparePaths   []string  // released segments, to be overwritten
	nextSequence uint64
	buffer       []byte

	// The last segment. file is nil until the first Append, so nothing is ever written after a torn frame.
	file             *os.File
	salt             uint64
	offset, fileSize int
}

type segment struct {
	firstSequence uint64
	maxIndex      uint64 // of its entries
}

// Open opens or creates the log in directory. It returns the result of Replay, which is nil for an empty log.
func Open(directory string) (*Log, *hushpb.ReplicaRecord, error) {
	if err := durable.MkdirAll(directory); err != nil {
		return nil, nil, err
	}
	l, err := listFiles(directory)
	if err != nil {
		return nil, nil, err
	}
	stored, err := l.readSegments()
	if err == nil {
		err = errors.Join(l.removeSpares(0), l.syncLastSegment())
	}
	if err != nil {
		return nil, nil, err
	}
	return l, stored, nil
}

// listFiles returns a Log with the segments and spares in directory, without reading them.
func listFiles(directory string) (*Log, error) {
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	l := &Log{directory: directory, segmentSize: defaultSegmentSize}
	for _, file := range files {
		if strings.HasSuffix(file.Name(), spareSuffix) {
			l.sparePaths = append(l.sparePaths, filepath.Join(directory, file.Name()))
		} else if sequence, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), segmentSuffix), 16, 64); err == nil {
			l.segments = append(l.segments, segment{firstSequence: sequence})
		}
	}
	return l, nil
}

func (l *Log) getPath(firstSequence uint64, suffix string) string {
	return filepath.Join(l.directory, fmt.Sprintf("%016x%s", firstSequence, suffix))
}

func (l *Log) readSegments() (*hushpb.ReplicaRecord, error) {
	var allRecords []*hushpb.ReplicaRecord
	for i := range l.segments {
		segment := &l.segments[i]
		path := l.getPath(segment.firstSequence, segmentSuffix)
		if i > 0 && segment.firstSequence != l.nextSequence {
			return nil, fmt.Errorf("%w: frame %d is missing before %s", ErrCorrupt, l.nextSequence, path)
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		records, err := decodeSegment(data, segment.firstSequence)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for _, record := range records {
			segment.trackEntries(record)
		}
		allRecords = append(allRecords, records...)
		l.nextSequence = segment.firstSequence + uint64(len(records))
	}
	stored := Replay(allRecords...)
	lastIndex := stored.GetCheckpoint().GetIndex()
	for _, entry := range stored.GetEntries() {
		if lastIndex++; entry.Index != lastIndex {
			return nil, fmt.Errorf("%w: log entry %d is missing", ErrCorrupt, lastIndex)
		}
	}
	if stored.GetCommit() > lastIndex {
		return nil, fmt.Errorf("%w: commit index %d exceeds last index %d", ErrCorrupt, stored.Commit, lastIndex)
	}
	return stored, nil
}

// syncLastSegment covers a process that was killed between a write and its sync: the frame is readable but not
// yet durable.
func (l *Log) syncLastSegment() error {
	if len(l.segments) == 0 {
		return nil
	}
	file, err := os.OpenFile(l.getPath(l.segments[len(l.segments)-1].firstSequence, segmentSuffix), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(syncData(file), file.Close(), durable.SyncDirectory(l.directory))
}

func (s *segment) trackEntries(record *hushpb.ReplicaRecord) {
	if count := len(record.Entries); count > 0 {
		s.maxIndex = max(s.maxIndex, record.Entries[count-1].Index)
	}
}

// Append makes record durable, and releases the segments that its checkpoint or reset makes obsolete.
func (l *Log) Append(record *hushpb.ReplicaRecord) error {
	write := l.writeFrame
	if l.file == nil || l.offset >= l.segmentSize || record.IsReset {
		write = l.startSegment
	}
	if err := write(record); err != nil {
		return err
	}
	l.segments[len(l.segments)-1].trackEntries(record)
	for len(l.segments) > 1 && (record.IsReset || l.segments[0].maxIndex <= record.Checkpoint.GetIndex()) {
		// Each rename is synced, so that a crash leaves no gap between segments.
		sequence := l.segments[0].firstSequence
		if err := durable.Rename(l.getPath(sequence, segmentSuffix), l.getPath(sequence, spareSuffix)); err != nil {
			return err
		}
		l.segments, l.sparePaths = l.segments[1:], append(l.sparePaths, l.getPath(sequence, spareSuffix))
		if !record.IsReset {
			break // One release per Append bounds its latency.
		}
	}
	return l.removeSpares(maxSpareCount)
}

func (l *Log) startSegment(record *hushpb.ReplicaRecord) error {
	sequence := l.nextSequence
	sparePath, path := l.getPath(sequence, spareSuffix), l.getPath(sequence, segmentSuffix)
	if len(l.sparePaths) > 0 {
		sparePath, l.sparePaths = l.sparePaths[0], l.sparePaths[1:]
	}
	var salt [8]byte
	rand.Read(salt[:])
	l.salt, l.offset = binary.BigEndian.Uint64(salt[:]), 0
	if err := l.openFile(sparePath); err != nil {
		return err
	}
	// Windows cannot rename an open file.
	if err := errors.Join(l.writeFrame(record), l.Close()); err != nil {
		return err
	}
	if err := durable.Rename(sparePath, path); err != nil {
		return err
	}
	l.segments = append(l.segments, segment{firstSequence: sequence})
	return l.openFile(path)
}

func (l *Log) openFile(path string) (err error) {
	if err := l.Close(); err != nil {
		return err
	}
	if l.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return err
	}
	info, err := l.file.Stat()
	if err == nil {
		l.fileSize = int(info.Size())
	}
	return err
}

// BeforeSync precedes the sync of each frame. A test binary may replace it, before it opens any log, to
// simulate a slow disk.
var BeforeSync = func() {}

func (l *Log) writeFrame(record *hushpb.ReplicaRecord) (err error) {
	if l.buffer, err = encodeFrame(l.buffer, l.salt, l.nextSequence, record); err != nil {
		return err
	}
	end := l.offset + len(l.buffer)
	if end > l.fileSize {
		l.fileSize = roundUp(end, growthSize)
		l.buffer = append(l.buffer, make([]byte, l.fileSize-end)...)
	}
	if _, err := l.file.WriteAt(l.buffer, int64(l.offset)); err != nil {
		return err
	}
	l.offset = end
	l.nextSequence++
	BeforeSync()
	return syncData(l.file)
}

func (l *Log) removeSpares(keepCount int) error {
	for ; len(l.sparePaths) > keepCount; l.sparePaths = l.sparePaths[1:] {
		if err := os.Remove(l.sparePaths[0]); err != nil {
			return err
		}
	}
	return nil
}

// Rewrite copies the entries after the checkpoint to a new file, and deletes every other file of the log.
func (l *Log) Rewrite() error {
	stored, err := l.readSegments()
	if err != nil || stored == nil {
		return err
	}
	if err := l.removeSpares(0); err != nil {
		return err
	}
	if err := l.Append(stored); err != nil {
		return err
	}
	return errors.Join(l.removeSpares(0), durable.SyncDirectory(l.directory))
}

// Close closes the open segment.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}
