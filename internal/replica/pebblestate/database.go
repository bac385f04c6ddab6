package pebblestate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	pebbleerrors "github.com/cockroachdb/errors"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/replica"
)

// Each database is a subdirectory, named databasePrefix plus its generation. An empty file with the same name plus
// completeSuffix marks it as complete. The current database is the complete one with the highest generation.
const (
	databasePrefix = "pebble-v1-"
	completeSuffix = ".complete"
)

type database struct {
	*pebble.DB
	generation uint64
	lock       *pebble.Lock
	users      sync.WaitGroup
	// writeMutex is held from the first read of a write until its commit.
	writeMutex sync.Mutex
	// uncheckedFS and readerOptions let Scrub read files without Pebble's caches.
	uncheckedFS   vfs.FS
	readerOptions sstable.ReaderOptions
	freezingFS    *freezingFS
	// openViews holds a channel for each open pebble.Snapshot, which is closed after the snapshot.
	openViews sync.Map
	// failure is canceled with the first corruption or background error. Every later operation returns that error.
	failure context.Context
	fail    context.CancelCauseFunc

	// scheduling ends once no further compaction can start.
	scheduling context.Context
}

func (s *State) getPath(generation uint64) string {
	return filepath.Join(s.directory, databasePrefix+strconv.FormatUint(generation, 10))
}

func (s *State) markComplete(db *database) error {
	return durable.WriteFile(s.getPath(db.generation)+completeSuffix, nil)
}

// startRemoval closes and deletes db once its users have finished.
func (s *State) startRemoval(db *database) {
	s.removers.Go(func() {
		path := s.getPath(db.generation)
		if err := errors.Join(db.close(), os.RemoveAll(path+completeSuffix), os.RemoveAll(path)); err != nil {
			s.config.Logger.Warn("an unused database remains until the next start", "error", err)
		}
	})
}

// openCurrentDatabase also deletes every other database, except for a staged one.
func (s *State) openCurrentDatabase() (*database, error) {
	files, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var current uint64
	for _, file := range files {
		if name, isMarker := strings.CutSuffix(file.Name(), completeSuffix); isMarker {
			generation, _ := strconv.ParseUint(strings.TrimPrefix(name, databasePrefix), 10, 64)
			current = max(current, generation)
		}
	}
	for _, file := range files {
		path := filepath.Join(s.directory, file.Name())
		isStaged := current != 0 && path == s.getPath(current+1)
		if strings.HasPrefix(file.Name(), databasePrefix) && strings.TrimSuffix(path, completeSuffix) != s.getPath(current) && !isStaged {
			if err := os.RemoveAll(path); err != nil {
				return nil, err
			}
		}
	}
	if current != 0 {
		return s.openDatabase(current, true)
	}
	db, err := s.openDatabase(1, false)
	if err != nil {
		return nil, err
	}
	if err := s.markComplete(db); err != nil {
		return nil, errors.Join(err, db.close())
	}
	return db, nil
}

func (s *State) openDatabase(generation uint64, mustExist bool) (db *database, err error) {
	db = &database{generation: generation}
	db.failure, db.fail = context.WithCancelCause(context.Background())
	path, options := s.getPath(generation), s.newOptions(db)
	if policy := options.Experimental.ValueSeparationPolicy(); policy.Enabled && policy.TargetGarbageRatio < 1 {
		return nil, fmt.Errorf("TargetGarbageRatio is %v, expected 1", policy.TargetGarbageRatio)
	}
	if err := errors.Join(options.Validate(), durable.MkdirAll(path)); err != nil {
		return nil, err
	}
	// Pebble writes its manifest soon after Open, so the database would fail at once.
	if usage, err := options.FS.GetDiskUsage(path); err == nil {
		if err := replica.CheckFreeSpace(usage); err != nil {
			return nil, err
		}
	}
	if db.lock, err = pebble.LockDirectory(path, vfs.Default); err != nil {
		return nil, err
	}
	names, err := options.FS.List(path)
	if err != nil {
		return nil, errors.Join(err, db.lock.Close())
	}
	db.uncheckedFS, db.readerOptions = options.FS, options.MakeReaderOptions()
	scheduler := newCompactionScheduler()
	options.Experimental.CompactionScheduler = scheduler
	db.freezingFS = &freezingFS{FS: bufferedFS{options.FS}, fail: db.fail}
	options.Lock, options.ErrorIfNotExists, options.FS = db.lock, mustExist, checkedFS{db.freezingFS, db}
	cache := newBlockCache(path)
	options.Cache = cache.Cache
	if db.DB, err = pebble.Open(path, options); err != nil {
		cache.Unref()
		// Pebble does not mark every parse error as corruption. With valid options and the lock held, an error that
		// does not come from the operating system is about the files' content. It can quote keys.
		if db.freezingFS.checkFrozen() {
			err = db.getFailure()
		} else if _, isSystemError := errors.AsType[syscall.Errno](err); mustExist && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
			err = fmt.Errorf("%w: %s", replica.ErrCorrupt, pebbleerrors.Redact(err))
		}
		return nil, errors.Join(err, db.lock.Close())
	}
	go cache.followDataSize(scheduler.stopped)
	if err := db.checkError(db.checkBlobFilesExist(path, names)); err != nil {
		return nil, errors.Join(err, db.close())
	}
	db.scheduling = scheduler.start(db.failure, db.DB)
	return db, nil
}

func (s *State) newOptions(db *database) *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		MemTableSize:       64 << 20,
		// The manifest names the first and last key of deleted tables too. Pebble now replaces it whenever it has more
		// changes than tables.
		MaxManifestFileSize: 1,
		Logger:              pebbleLogger{s.config.Logger},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Deeper levels inherit it.
	if s.config.ConfigureOptions != nil {
		s.config.ConfigureOptions(options)
	}
	options.EventListener = &pebble.EventListener{
		// Pebble's details can include keys, so only the path is reported.
		DataCorruption: func(info pebble.DataCorruptionInfo) { _ = db.reportCorruption(info.Path) },
		BackgroundError: func(err error) {
			// Pebble retries other errors, such as a canceled compaction.
			if _, isSystemError := errors.AsType[syscall.Errno](db.checkError(err)); isSystemError {
				db.fail(err)
			}
		},
	}
	options.EnsureDefaults()
	return options
}

func (db *database) getFailure() error { return context.Cause(db.failure) }

// checkError records corruption. It returns the database's failure if there is one, even if the operation ignored
// it, and else err.
func (db *database) checkError(err error) error {
	if errors.Is(err, replica.ErrCorrupt) {
		db.fail(err)
	} else if pebble.IsCorruptionError(err) {
		db.fail(fmt.Errorf("%w: Pebble database generation %d", replica.ErrCorrupt, db.generation))
	}
	if failure := db.getFailure(); failure != nil {
		return failure
	}
	return err
}

// runWrite returns when write does, or earlier if the database fails. Pebble blocks writes while its memtables are
// full, and retries a failed flush forever.
func (db *database) runWrite(write func() error) error {
	return db.runWriteUntil(context.Background(), write)
}

// runWriteUntil is runWrite, and also returns when ctx ends. write then continues.
func (db *database) runWriteUntil(ctx context.Context, write func() error) error {
	if err := db.getFailure(); err != nil {
		return err
	}
	result := make(chan error, 1)
	db.users.Go(func() { result <- write() })
	select {
	case err := <-result:
		return db.checkError(err)
	case <-ctx.Done():
		return db.checkError(ctx.Err())
	case <-db.failure.Done():
		return db.getFailure()
	}
}

// commitBatch takes ownership of batch.
func (db *database) commitBatch(batch *pebble.Batch) error {
	return db.runWrite(func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
}

func (db *database) flush() error {
	return db.runWrite(func() error {
		flushed, err := db.AsyncFlush()
		if err == nil {
			select {
			case <-flushed:
			case <-db.failure.Done():
			}
		}
		return err
	})
}

// openView returns a consistent view, and the function that closes it.
func (db *database) openView() (view pebble.Reader, closeView func() error) {
	closed := make(chan struct{})
	db.openViews.Store(closed, nil)
	view = db.NewSnapshot()
	return view, func() error {
		defer close(closed)
		defer db.openViews.Delete(closed)
		return view.Close()
	}
}

// waitForOpenViews waits until the views that are open now have been closed.
func (db *database) waitForOpenViews(ctx context.Context) error {
	for closed := range maps.Collect(db.openViews.Range) {
		select {
		case <-closed.(chan struct{}):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// close blocks while a write is stalled, which on a full disk lasts until there is space.
func (db *database) close() error {
	db.users.Wait()
	// This fails the running compaction, for which Close would wait. A stalled user would still have needed a flush.
	db.freezingFS.isClosing.Store(true)
	return errors.Join(db.Close(), db.freezingFS.removeUnlistedFiles(), db.lock.Close())
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

// Errorf omits the arguments, which can include keys.
func (l pebbleLogger) Errorf(format string, _ ...any) {
	l.logger.Error("Pebble error", "format", format)
}

// Fatalf must not return. Pebble calls it when an invariant fails, and the process ends.
// Of the arguments, it reports only system error numbers.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	message := "Pebble: " + format
	for _, argument := range arguments {
		err, _ := argument.(error)
		if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
			message += ": " + errno.Error()
		}
	}
	panic(message)
}
