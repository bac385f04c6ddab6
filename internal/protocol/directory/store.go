package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// directoryRetention exceeds ReportWindow so that moderation can drain a backlog of reports. It is
// measured from the newest directory, which six operators signed, and so depends on no local clock.
const directoryRetention = 2 * ReportWindow

// Store holds the newest topologies and the retained directories, in memory. It admits only
// correctly signed documents, so they may come from anyone. It is safe for concurrent use.
type Store struct {
	// Signal is broadcast after each change.
	notify.Signal
	Network *Network

	mergeMutex sync.Mutex
	state      atomic.Pointer[storeState]
}

type storeState struct {
	topologies  [Moderation]*Topology
	directories []*Directory // ascending by serial
}

// NewStore returns an empty store.
func NewStore(network *Network) *Store {
	state := new(storeState)
	for index, operator := range Operators {
		state.topologies[index] = &Topology{Topology: &hushpb.Topology{Operator: operator}}
	}
	store := &Store{Network: network}
	store.state.Store(state)
	return store
}

// Topology returns an operator's newest topology. Until one is known, it is empty and has version 0.
func (s *Store) Topology(operator Operator) *Topology {
	return s.state.Load().topologies[operator-Entry]
}

// FindDirectory returns the directory with the given serial, or nil.
func (s *Store) FindDirectory(serial uint64) *Directory {
	directories := s.state.Load().directories
	if index, found := slices.BinarySearchFunc(directories, serial, compareSerial); found {
		return directories[index]
	}
	return nil
}

// WaitForDirectory returns the directory with the given serial once the store holds it, or ctx's error.
func (s *Store) WaitForDirectory(ctx context.Context, serial uint64) (found *Directory, err error) {
	err = s.WaitUntil(ctx, func() bool {
		found = s.FindDirectory(serial)
		return found != nil
	})
	return found, err
}

// HasDirectory reports whether the store holds the directory with the given Digest.
func (s *Store) HasDirectory(digest []byte) bool {
	return slices.ContainsFunc(s.state.Load().directories, func(d *Directory) bool { return bytes.Equal(d.Digest[:], digest) })
}

// ListAllDirectories returns the directories of every epoch, ascending by serial. The caller must not modify the result.
func (s *Store) ListAllDirectories() []*Directory { return s.state.Load().directories }

// FindNewestDirectory returns the directory under which a new round runs, or nil.
func (s *Store) FindNewestDirectory(round uint64) *Directory {
	if directories := s.ListDirectories(round); len(directories) > 0 {
		return directories[0]
	}
	return nil
}

// ListDirectories returns the directories of round's epoch, newest first. There is more than one
// only if a hop replaced its keys. A trailer is valid if it verifies under any of them.
func (s *Store) ListDirectories(round uint64) []*Directory {
	epoch := s.Network.EpochOf(round)
	var matches []*Directory
	for _, directory := range slices.Backward(s.state.Load().directories) {
		if directory.Epoch == epoch {
			matches = append(matches, directory)
		}
	}
	return matches
}

// Summarize identifies the documents that the store holds.
func (s *Store) Summarize() *hushpb.SyncRequest {
	state, summary := s.state.Load(), new(hushpb.SyncRequest)
	for _, topology := range state.topologies {
		summary.TopologyVersions = append(summary.TopologyVersions, topology.Version)
	}
	for _, directory := range state.directories {
		summary.DirectorySerials = append(summary.DirectorySerials, directory.Serial)
	}
	return summary
}

// Export returns the documents that the holder of summary lacks: all of them if summary is nil.
func (s *Store) Export(summary *hushpb.SyncRequest) *hushpb.PublicState {
	state, missing := s.state.Load(), new(hushpb.PublicState)
	var versions [Moderation]uint64
	copy(versions[:], summary.GetTopologyVersions())
	for index, topology := range state.topologies {
		if topology.Version > versions[index] {
			missing.Topologies = append(missing.Topologies, topology.Signed)
		}
	}
	for _, directory := range state.directories {
		if !slices.Contains(summary.GetDirectorySerials(), directory.Serial) {
			missing.Directories = append(missing.Directories, directory.Signed)
		}
	}
	return missing
}

// Merge adds every valid document that is new, and returns an error if any was invalid.
func (s *Store) Merge(documents *hushpb.PublicState) error {
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	previous := s.state.Load()
	next := &storeState{topologies: previous.topologies, directories: slices.Clone(previous.directories)}
	var problems []error
	for _, signed := range documents.GetTopologies() {
		topology, err := s.Network.ParseTopology(signed)
		if err != nil {
			problems = append(problems, err)
		} else if held := &next.topologies[topology.Operator-Entry]; topology.Version > (*held).Version {
			*held = topology
		}
	}
	for _, signed := range documents.GetDirectories() {
		directory, err := s.Network.ParseDirectory(signed)
		if err != nil {
			problems = append(problems, err)
		} else if index, found := slices.BinarySearchFunc(next.directories, directory.Serial, compareSerial); !found {
			next.directories = slices.Insert(next.directories, index, directory)
		}
	}
	next.directories = dropExcess(s.dropExpired(next.directories))
	if next.topologies != previous.topologies || !slices.Equal(next.directories, previous.directories) {
		s.state.Store(next)
		s.Broadcast()
	}
	return errors.Join(problems...)
}

// ReplaceTopology replaces held, if the store still has it, by a parsed topology of the same operator and version.
func (s *Store) ReplaceTopology(held, replacement *Topology) (isReplaced bool) {
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	if s.Topology(replacement.Operator) != held || replacement.Version != held.Version {
		return false
	}
	next := *s.state.Load()
	next.topologies[held.Operator-Entry] = replacement
	s.state.Store(&next)
	s.Broadcast()
	return true
}

func (s *Store) dropExpired(directories []*Directory) []*Directory {
	var newestEpoch uint64
	for _, directory := range directories {
		newestEpoch = max(newestEpoch, directory.Epoch)
	}
	retainedEpochs := s.Network.EpochOf(s.Network.CountRounds(directoryRetention)) + PublishedEpochs
	return slices.DeleteFunc(directories, func(d *Directory) bool { return d.Epoch+retainedEpochs < newestEpoch })
}

func compareSerial(directory *Directory, serial uint64) int {
	return cmp.Compare(directory.Serial, serial)
}
