package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"hushmarket.example/hush/internal/base/durable"
)

const (
	readRetryCount = 3
	readRetryDelay = time.Second
	writeProbeName = "probe"
)

// classifyReadError adds ErrCorrupt to err if it names a file in directory that is permanently unreadable: each of
// readRetryCount further reads fails with EIO, right after the disk has synced a write. An outage of the whole disk,
// which can hit every replica at once, fails that write, and so discards nothing. Neither does a group's only member.
func classifyReadError(err error, directory string, members []string) error {
	failure, _ := errors.AsType[*fs.PathError](err)
	if failure == nil || !errors.Is(failure, syscall.EIO) || errors.Is(err, ErrCorrupt) || len(members) < 2 ||
		!strings.HasPrefix(filepath.Clean(failure.Path), filepath.Clean(directory)+string(filepath.Separator)) {
		return err
	}
	probePath := filepath.Join(directory, writeProbeName)
	for range readRetryCount {
		time.Sleep(readRetryDelay)
		if durable.WriteFile(probePath, []byte{0}) != nil || os.Remove(probePath) != nil || !errors.Is(readWholeFile(failure.Path), syscall.EIO) {
			return err
		}
	}
	return fmt.Errorf("%w: a file stays unreadable: %w", ErrCorrupt, err)
}

func readWholeFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
	return err
}
