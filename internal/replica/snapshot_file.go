package replica

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"hushmarket.example/hush/internal/base/durable"
)

// A snapshot file is: version (1), index (8, big-endian), content, CRC-32C of all that (4).
const (
	snapshotVersion    = 1
	snapshotHeaderSize = 9
	snapshotSuffix     = ".snapshot"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A snapshotDirectory holds snapshot files. One takes effect when a log record names its index as the checkpoint.
type snapshotDirectory string

// getPath returns paths that sort by index.
func (d snapshotDirectory) getPath(index uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("%016x%s", index, snapshotSuffix))
}

// initialize creates the directory, and deletes everything in it but the snapshot at checkpointIndex.
func (d snapshotDirectory) initialize(checkpointIndex uint64) error {
	if err := durable.MkdirAll(string(d)); err != nil {
		return err
	}
	return removeFiles(string(d), func(path string) bool { return path != d.getPath(checkpointIndex) })
}

func (d snapshotDirectory) removeBefore(index uint64) error {
	return removeFiles(string(d), func(path string) bool { return filepath.Ext(path) == snapshotSuffix && path < d.getPath(index) })
}

func removeFiles(directory string, isObsolete func(path string) bool) error {
	files, err := os.ReadDir(directory)
	hasRemoved := false
	for _, file := range files {
		if path := filepath.Join(directory, file.Name()); isObsolete(path) {
			hasRemoved, err = true, errors.Join(err, os.RemoveAll(path))
		}
	}
	if hasRemoved {
		err = errors.Join(err, durable.SyncDirectory(directory))
	}
	return err
}

func (d snapshotDirectory) writeSnapshot(index uint64, content io.WriterTo) (size int64, err error) {
	err = durable.WriteFileFunc(d.getPath(index), func(file io.Writer) (err error) {
		size, err = encodeSnapshot(file, index, content)
		return err
	})
	return size, err
}

func (d snapshotDirectory) restoreMachine(index uint64, machine StateMachine) error {
	file, err := os.Open(d.getPath(index))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	content, err := decodeSnapshot(file, info.Size(), index)
	if err != nil {
		return err
	}
	return machine.Restore(index, bufio.NewReaderSize(content, snapshotChunkSize))
}

// scrubFiles verifies every snapshot, and skips one that is removed concurrently.
func (d snapshotDirectory) scrubFiles(throttle func(byteCount int) error) error {
	files, err := os.ReadDir(string(d))
	for _, file := range files {
		index, _ := strconv.ParseUint(strings.TrimSuffix(file.Name(), snapshotSuffix), 16, 64)
		if file.Name() != filepath.Base(d.getPath(index)) {
			continue // a temporary file
		}
		if err := d.verifyFile(file.Name(), index, throttle); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", d.getPath(index), err)
		}
	}
	return err
}

func (d snapshotDirectory) verifyFile(name string, index uint64, throttle func(byteCount int) error) error {
	file, err := os.OpenInRoot(string(d), name) // On Windows, os.Open would make a concurrent removal fail.
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		_, err = decodeSnapshot(throttledReader{file, throttle}, info.Size(), index)
	}
	return err
}

func encodeSnapshot(file io.Writer, index uint64, content io.WriterTo) (size int64, err error) {
	checksum := crc32.New(castagnoli)
	writer := bufio.NewWriterSize(io.MultiWriter(file, checksum), snapshotChunkSize)
	_, _ = writer.Write(binary.BigEndian.AppendUint64([]byte{snapshotVersion}, index)) // Flush reports the error.
	size, err = content.WriteTo(writer)
	if err := errors.Join(err, writer.Flush()); err != nil {
		return 0, err
	}
	_, err = file.Write(checksum.Sum(nil))
	return size, err
}

// decodeSnapshot verifies the whole file before it returns the content, so a state machine never parses damaged bytes.
func decodeSnapshot(file io.ReaderAt, fileSize int64, expectedIndex uint64) (io.Reader, error) {
	checksumOffset := fileSize - crc32.Size
	if checksumOffset < snapshotHeaderSize {
		return nil, fmt.Errorf("%w: snapshot file has only %d bytes", ErrCorrupt, fileSize)
	}
	checksum, header, trailer := crc32.New(castagnoli), make([]byte, snapshotHeaderSize), make([]byte, crc32.Size)
	_, contentErr := io.Copy(checksum, io.NewSectionReader(file, 0, checksumOffset))
	_, headerErr := file.ReadAt(header, 0)
	_, trailerErr := file.ReadAt(trailer, checksumOffset)
	if err := errors.Join(contentErr, headerErr, trailerErr); err != nil {
		return nil, err
	}
	switch index := binary.BigEndian.Uint64(header[1:]); {
	case !bytes.Equal(trailer, checksum.Sum(nil)):
		return nil, fmt.Errorf("%w: snapshot checksum mismatch", ErrCorrupt)
	case header[0] != snapshotVersion:
		return nil, fmt.Errorf("snapshot format version is %d, expected %d", header[0], snapshotVersion)
	case index != expectedIndex:
		return nil, fmt.Errorf("%w: snapshot index is %d, expected %d", ErrCorrupt, index, expectedIndex)
	}
	return io.NewSectionReader(file, snapshotHeaderSize, checksumOffset-snapshotHeaderSize), nil
}
