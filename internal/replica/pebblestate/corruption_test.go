package pebblestate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/testutil"
)

// The fixture has three overlapping tables, each with a blob file.
const (
	fixtureIndex     = 30
	commandsPerTable = 10
)

func buildFixtureKey(index uint64) []byte {
	return fmt.Appendf(nil, "%d-%d", index%commandsPerTable, index)
}

func buildFixtureValue(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, 1000) }

// newFixtureConfig stores one value per command. A command that is not empty first reads all earlier values.
// If isCompacting is set, Open starts a background compaction that reads every file.
func newFixtureConfig(fileSystem vfs.FS, isCompacting bool) Config {
	return Config{
		Apply: func(batch *pebble.Batch, index uint64, command []byte) ([]byte, error) {
			if len(command) > 0 {
				if err := checkFixtureValues(batch, index-1); err != nil {
					return nil, err
				}
			}
			return nil, batch.Set(buildFixtureKey(index), buildFixtureValue(index), nil)
		},
		ConfigureOptions: func(options *pebble.Options) {
			options.FS, options.DisableAutomaticCompactions, options.L0CompactionThreshold = fileSystem, !isCompacting, 1
			options.DisableTableStats = true // They would open files before the fault.
			options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
			options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
				return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 16, MaxBlobReferenceDepth: 1, TargetGarbageRatio: 1}
			}
		},
	}
}

// checkFixtureValues panics at a wrong value, because State replaces a returned error with its own failure.
func checkFixtureValues(reader pebble.Reader, lastIndex uint64) error {
	for index := uint64(1); index <= lastIndex; index++ {
		value, err := getValue(reader, buildFixtureKey(index))
		if err != nil {
			return err
		}
		if !bytes.Equal(value, buildFixtureValue(index)) {
			panic(fmt.Sprintf("wrong value for index %d", index))
		}
	}
	return nil
}

// fixtureOperations each read the whole state, whose applied index is lastIndex.
var fixtureOperations = map[string]func(state *State, lastIndex uint64) error{
	"view": func(state *State, lastIndex uint64) error {
		return state.View(func(reader pebble.Reader) error { return checkFixtureValues(reader, lastIndex) })
	},
	"apply": func(state *State, lastIndex uint64) error {
		_, err := state.Apply(lastIndex+1, []byte("read"))
		return err
	},
	"snapshot": func(state *State, lastIndex uint64) error {
		snapshot, err := state.Snapshot()
		if err != nil {
			return err
		}
		var buffer bytes.Buffer
		_, err = snapshot.WriteTo(&buffer)
		if err := errors.Join(err, snapshot.Close()); err != nil {
			return err
		}
		for index := uint64(1); index <= lastIndex; index++ {
			if !bytes.Contains(buffer.Bytes(), appendField(buildFixtureKey(index), buildFixtureValue(index))) {
				return fmt.Errorf("the snapshot lacks the value of index %d", index)
			}
		}
		return nil
	},
	"compaction": func(state *State, _ uint64) error {
		return state.useDatabase(func(db *database) error {
			return db.compactRange(context.Background(), keyRange{start: []byte{0}, end: []byte{0xff}})
		})
	},
}

// listFileFaults returns, by name, damaged versions of content. nil stands for a missing file.
func listFileFaults(content []byte) map[string][]byte {
	faults := map[string][]byte{"remove": nil}
	addFault := func(name string, offset int, damaged []byte) {
		faults[fmt.Sprint(name, " at ", offset)] = damaged
	}
	size := len(content)
	addFault("append", size, slices.Concat(content, bytes.Repeat([]byte("suffix"), 20)))
	// The last 64 bytes hold the footer of a table or blob file.
	for _, offset := range []int{0, size / 3, size * 2 / 3, size - 100, size - 60, size - 36, size - 20, size - 12, size - 1} {
		if offset >= 0 && offset < size {
			addFault("truncate", offset, content[:offset])
			addFault("flip", offset, slices.Concat(content[:offset], []byte{content[offset] ^ 1}, content[offset+1:]))
			addFault("zero", offset, slices.Concat(content[:offset], make([]byte, size-offset)))
		}
	}
	return faults
}

// runWithFault returns nil only if every value is right. A damaged manifest can yield an earlier applied index, as a
// crash does. The replica then replays its log, or reports ErrCorrupt if the log starts later.
func runWithFault(fileSystem vfs.FS, directory, operation string, isOpen bool, injectFault func()) (err error) {
	if !isOpen {
		injectFault()
	}
	state, err := Open(directory, newFixtureConfig(fileSystem, operation == "compaction" && !isOpen))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	if isOpen {
		injectFault()
	}
	lastIndex, err := state.Sync()
	if err != nil {
		return err
	}
	if err := fixtureOperations[operation](state, lastIndex); errors.Is(err, replica.ErrCorrupt) {
		// The replica stops only if Apply fails, which it must do without reading the file again.
		if _, applyErr := state.Apply(lastIndex+1, nil); !errors.Is(applyErr, replica.ErrCorrupt) {
			return errors.Join(errors.New("the next Apply did not report the corruption"), applyErr)
		}
		return err
	} else if err != nil {
		return err
	}
	return fixtureOperations["view"](state, lastIndex)
}

func writeFixture(t *testing.T, fileSystem vfs.FS) (directory, databaseDirectory string) {
	directory = t.TempDir()
	databaseDirectory = filepath.Join(directory, databasePrefix+"1")
	testutil.RequireNoError(t, fileSystem.MkdirAll(databaseDirectory, 0o700))
	state := openState(t, directory, newFixtureConfig(fileSystem, false))
	for index := uint64(1); index <= fixtureIndex; index++ {
		_, err := state.Apply(index, nil)
		if err == nil && index%commandsPerTable == 0 {
			_, err = state.Sync()
		}
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, state.Close())
	return directory, databaseDirectory
}

// readMatchingFile reads the middle one of the files whose names contain fileType.
func readMatchingFile(t *testing.T, fileSystem vfs.FS, directory, fileType string) (path string, content []byte) {
	names, err := fileSystem.List(directory)
	testutil.RequireNoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, fileType) })
	slices.Sort(names)
	path = filepath.Join(directory, names[(len(names)-1)/2])
	file, err := fileSystem.Open(path)
	testutil.RequireNoError(t, err)
	content, err = io.ReadAll(file)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	return path, content
}

// replaceFile removes the file if content is nil.
func replaceFile(fileSystem vfs.FS, path string, content []byte) error {
	if content == nil {
		return fileSystem.RemoveAll(path)
	}
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(content)) // Write may modify its argument.
	return errors.Join(err, file.Close())
}

func TestDamagedFileYieldsCorruptionOrRightValues(t *testing.T) {
	for fileType, isRequired := range map[string]bool{
		tableExtension: true, blobExtension: true, "MANIFEST-": true, "marker.manifest": true,
		"marker.format-version": false, "OPTIONS-": false, ".log": false,
	} {
		for operation := range fixtureOperations {
			t.Run(fileType+"/"+operation, func(t *testing.T) {
				t.Parallel()
				original := vfs.NewMem()
				directory, databaseDirectory := writeFixture(t, original)
				path, content := readMatchingFile(t, original, databaseDirectory, fileType)
				for name, damaged := range listFileFaults(content) {
					for _, isOpen := range []bool{false, true} {
						clone := vfs.NewMem()
						_, err := vfs.Clone(original, clone, databaseDirectory, databaseDirectory)
						testutil.RequireNoError(t, err)
						err = runWithFault(clone, directory, operation, isOpen, func() { testutil.RequireNoError(t, replaceFile(clone, path, damaged)) })
						mustFail := isRequired && !isOpen && len(damaged) == 0
						if (err != nil || mustFail) && !errors.Is(err, replica.ErrCorrupt) {
							t.Errorf("%s, isOpen = %t: error = %v, expected ErrCorrupt", name, isOpen, err)
						}
					}
				}
			})
		}
	}
}

func TestTruncationOfOpenFileIsCorruption(t *testing.T) {
	directory, databaseDirectory := writeFixture(t, vfs.Default)
	state := openState(t, directory, newFixtureConfig(vfs.Default, false))
	// This opens the second blob file, and caches only its first block.
	testutil.RequireNoError(t, fixtureOperations["view"](state, commandsPerTable+1))
	path, _ := readMatchingFile(t, vfs.Default, databaseDirectory, blobExtension)
	testutil.RequireNoError(t, os.Truncate(path, 0))
	if err := fixtureOperations["view"](state, fixtureIndex); !errors.Is(err, replica.ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}
