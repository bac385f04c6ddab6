package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
)

// Each replica that has been ready keeps a marker file beside its directory, on the disk of the shard's records. Without one on any
// replica the group is new, and creates itself. If it was lost instead, its record at control shows that (holdings.go).

const (
	markerSuffix  = ".marker"
	markerVersion = 1
	// firstIncarnation is the one that a bootstrap of a new shard uses too.
	firstIncarnation = 1
)

// HasMarker reports whether the replica in groupDirectory has ever been ready. It is true if that is unknown.
func HasMarker(groupDirectory string) bool {
	_, err := os.Stat(groupDirectory + markerSuffix)
	return !errors.Is(err, fs.ErrNotExist)
}

// DiscardReplica empties groupDirectory, which may be a mount point, and keeps its marker.
func DiscardReplica(groupDirectory string) error {
	entries, err := os.ReadDir(groupDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(groupDirectory, entry.Name())))
		}
	}
	return err
}

// bootstrapIfNew returns once an empty replica has either heard of a marker, and so waits for the leader, or has bootstrapped.
func (s *Store) bootstrapIfNew(ctx context.Context) error {
	if HasMarker(s.directory) {
		return nil
	}
	if incarnationID, err := replica.ReadIncarnationID(s.directory); err != nil || incarnationID != 0 {
		return err
	}
	s.isCreating.Store(true)
	defer s.isCreating.Store(false)
	topology, isNew := s.Env.Topology(), false
	s.Env.RetryStep(ctx, "ask whether the chunk store exists", func(ctx context.Context) (err error) {
		topology = s.Env.Topology()
		isNew, err = s.checkIsNew(ctx, slices.Sorted(slices.Values(s.group.ListMembers(topology))))
		return err
	})
	if !isNew {
		return ctx.Err()
	}
	if err := DiscardReplica(s.directory); err != nil { // It may be marked as corrupt.
		return err
	}
	return s.group.Bootstrap(topology, s.Env.NodeName, s.Env.DataDirectory, firstIncarnation)
}

// checkIsNew fails unless one of the sorted members has a marker, or all have answered and are the shard's committed voters.
// The topology alone may be that of an old bundle. A node of an earlier release does not answer.
func (s *Store) checkIsNew(ctx context.Context, members []string) (isNew bool, failure error) {
	request := &hushpb.GetChunkMarkerRequest{Shard: s.Shard, Voters: members}
	for _, name := range members {
		ctx, cancel := context.WithTimeout(ctx, checkInterval)
		response, err := transport.Call(ctx, s.Env.Pool, []string{name},
			func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.GetChunkMarkerResponse, error) {
				return hushrpc.NewChunkStoreClient(connection).GetChunkMarker(ctx, request)
			})
		if cancel(); response.GetHasMarker() {
			return false, nil
		}
		failure = errors.Join(failure, err)
	}
	if failure != nil {
		return false, failure
	}
	ctx, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	shard, err := s.Env.Replicas.ReadCommittedStatus(ctx, role.ShardGroup(s.Shard).Name)
	if err == nil && (!shard.Ready || !slices.Equal(shard.Voters, members)) {
		err = fmt.Errorf("the shard's replica is not ready with the voters %v", members)
	}
	return err == nil, err
}

// createMarker writes the marker file, unless it exists.
func (s *Store) createMarker() error {
	if HasMarker(s.directory) {
		return nil
	}
	return s.resetMarker()
}

// resetMarker writes a marker file that describes no state.
func (s *Store) resetMarker() error {
	return durable.WriteFile(s.directory+markerSuffix, hushpb.Marshal(&hushpb.ChunkMarker{Version: markerVersion}))
}

// loadMarker returns the state that the marker file describes, or nil. Only version 1 of the store has recorded its state there.
func (s *Store) loadMarker() *hushpb.ChunkMarker {
	encoded, _ := os.ReadFile(s.directory + markerSuffix) // The other replicas have markers too.
	marker, err := hushpb.Unmarshal[hushpb.ChunkMarker](encoded)
	if err == nil && marker.Version == markerVersion && marker.IncarnationId != 0 {
		return marker
	}
	return nil
}
