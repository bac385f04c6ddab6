package chunkstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
)

// Each replica that has been ready keeps a marker beside its directory, on the disk of the shard's records. Without a marker on any
// replica the group is new, and creates itself. A marker that is ahead of the group's state shows that the group has lost chunks.
// If the markers are lost too, then so are the records of those rounds, and the shard announces that loss.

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
		isNew, err = s.checkIsNew(ctx, s.group.ListMembers(topology))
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

// checkIsNew fails unless one of members has a marker, or all have answered. A node of an earlier release does not answer.
func (s *Store) checkIsNew(ctx context.Context, members []string) (isNew bool, failure error) {
	for _, name := range members {
		ctx, cancel := context.WithTimeout(ctx, checkInterval)
		response, err := transport.Call(ctx, s.Env.Pool, []string{name},
			func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.GetChunkMarkerResponse, error) {
				return hushrpc.NewChunkStoreClient(connection).GetChunkMarker(ctx, new(hushpb.GetChunkMarkerRequest))
			})
		if cancel(); response.GetHasMarker() {
			return false, nil
		}
		failure = errors.Join(failure, err)
	}
	return failure == nil, failure
}

// markerKeeper maintains the marker during one start of the replica.
type markerKeeper struct {
	store   *Store
	running *instance
	// saved is nil until the earlier marker has been checked.
	saved *hushpb.ChunkMarker
}

// maintainMarker saves the marker in each checkInterval, and once more when ctx ends.
func (k *markerKeeper) maintainMarker(ctx context.Context) {
	if k.store.repeatStep(ctx, "save the chunk store's marker", k.saveMarker); k.saved != nil {
		_ = k.saveMarker(ctx) // The previous marker stays valid.
	}
}

func (k *markerKeeper) saveMarker(ctx context.Context) error {
	if k.saved == nil {
		if err := k.checkMarker(ctx); err != nil {
			return err
		}
	}
	head := k.running.head.Load()
	marker := &hushpb.ChunkMarker{
		Version: markerVersion, IncarnationId: k.running.Status().IncarnationID, StoredRound: head.StoredRound, ImportCount: head.ImportCount,
	}
	if !proto.Equal(marker, k.saved) {
		if err := durable.WriteFile(k.store.directory+markerSuffix, hushpb.Marshal(marker)); err != nil {
			return err
		}
	}
	k.saved = marker
	k.running.hasMarker.Store(true)
	return nil
}

// checkMarker commits the loss that the marker of the previous start shows, if any.
func (k *markerKeeper) checkMarker(ctx context.Context) error {
	env := k.store.Env
	if err := errors.Join(env.Clock.WaitUntil(ctx, env.Network.OpenTime(0)), k.running.WaitReady(ctx)); err != nil {
		return err
	}
	if err := k.running.ReadBarrier(ctx); err != nil {
		return err
	}
	// The other replicas have markers too, so a damaged one is replaced.
	encoded, _ := os.ReadFile(k.store.directory + markerSuffix)
	marker, err := hushpb.Unmarshal[hushpb.ChunkMarker](encoded)
	if err != nil || marker.Version != markerVersion {
		return nil
	}
	var loss *hushpb.ChunkCommand_Loss
	overlapRounds := env.Network.CountRoundsCeil(dataflow.GetLaneTimeout(env.Network)) + 1
	if err := k.running.readState(func(reader *kv.Reader) {
		loss = k.store.rules.FindLoss(reader, marker, k.running.Status().IncarnationID, overlapRounds, env.CurrentRound())
	}); err != nil || loss == nil {
		return err
	}
	env.Logger.Warn("the chunk store may have lost chunks, and announces that", "first_round", loss.FirstRound, "last_round", loss.LastRound)
	_, err = k.running.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_Loss_{Loss: loss}})
	return err
}

// AppendLosses returns losses and the ranges of upload rounds whose chunks may be lost. It does not modify losses.
func (s *Store) AppendLosses(losses []*hushpb.AcceptedLoss) []*hushpb.AcceptedLoss {
	return slices.Concat(losses, s.getHead().GetLosses())
}
