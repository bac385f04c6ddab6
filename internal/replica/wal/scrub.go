package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Scrub verifies every segment in directory but the last, which is still being written. It may run concurrently with
// an open Log. It calls throttle with the size of each segment, and returns the first error of throttle.
func Scrub(directory string, throttle func(byteCount int) error) error {
	l, err := listFiles(directory)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(directory) // On Windows, a file opened through a Root can still be renamed.
	if err != nil {
		return err
	}
	defer root.Close()
	for _, segment := range l.segments[:max(len(l.segments)-1, 0)] {
		path := l.getPath(segment.firstSequence, segmentSuffix)
		data, err := root.ReadFile(filepath.Base(path))
		if err == nil {
			err = l.verifyClosedSegment(data, segment.firstSequence)
		}
		// A segment is renamed before it is overwritten, and before its successor is. So err is valid only if path still exists.
		if _, statErr := os.Stat(path); statErr == nil && err != nil {
			return fmt.Errorf("%s: %w", path, err)
		} else if statErr != nil && !errors.Is(statErr, fs.ErrNotExist) {
			return statErr
		}
		if err := throttle(len(data)); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) verifyClosedSegment(data []byte, firstSequence uint64) error {
	records, err := decodeSegment(data, firstSequence)
	if err != nil {
		return err
	}
	nextSequence := firstSequence + uint64(len(records))
	if _, err = os.Stat(l.getPath(nextSequence, segmentSuffix)); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: frame %d is missing", ErrCorrupt, nextSequence)
	}
	return err
}
