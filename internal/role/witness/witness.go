// Package witness is the role that stores moderation's checkpoints, from which a starting entry shard learns that its
// suspension list is outdated. It runs on the control replicas of role.WitnessOperators, and cannot read a checkpoint.
//
// It needs no Raft group: moderation writes to a majority of one operator's replicas, and the entry reads a majority of each's.
//
//	file = 0x01 || SuspensionCheckpoints
package witness

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

const (
	fileName          = "suspension-checkpoints"
	fileVersion       = 1
	maxCheckpointSize = 256
)

// Witness is one node's store.
type Witness struct {
	hushrpc.UnimplementedSuspensionWitnessServer
	env  *role.Environment
	path string
	// writeSlot is held while the file is written, so that a hung disk blocks no call beyond its deadline.
	writeSlot chan struct{}

	mutex sync.Mutex
	// held is immutable.
	held *hushpb.SuspensionCheckpoints
}

// New loads the checkpoints and registers the service. A damaged file counts as empty, because moderation repeats them.
func New(env *role.Environment) *Witness {
	w := &Witness{env: env, path: filepath.Join(env.DataDirectory, fileName), writeSlot: make(chan struct{}, 1)}
	durable.RemoveTemporaryFiles(w.path)
	w.held = new(hushpb.SuspensionCheckpoints)
	encoded, err := os.ReadFile(w.path)
	if !errors.Is(err, fs.ErrNotExist) && (len(encoded) == 0 || encoded[0] != fileVersion || proto.Unmarshal(encoded[1:], w.held) != nil) {
		env.Logger.Warn("ignoring a damaged file", "path", w.path, "error", err)
		w.held.Reset()
	}
	hushrpc.RegisterSuspensionWitnessServer(env.Server.AllowCallers(directory.Entry, directory.Moderation), w)
	return w
}

// Run implements role.Role. It returns once no write is running.
func (w *Witness) Run(ctx context.Context) error {
	<-ctx.Done()
	w.writeSlot <- struct{}{}
	return nil
}

// ListCheckpoints implements hushrpc.SuspensionWitnessServer.
func (w *Witness) ListCheckpoints(context.Context, *hushpb.ListCheckpointsRequest) (*hushpb.SuspensionCheckpoints, error) {
	return w.getHeld(), nil
}

func (w *Witness) getHeld() *hushpb.SuspensionCheckpoints {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.held
}

// StoreCheckpoint implements hushrpc.SuspensionWitnessServer.
func (w *Witness) StoreCheckpoint(ctx context.Context, checkpoint *hushpb.SuspensionCheckpoint) (*hushpb.StoreCheckpointResponse, error) {
	operator, nodeName := transport.GetCaller(ctx)
	if operator != directory.Moderation {
		return nil, status.Error(codes.PermissionDenied, "only moderation stores a checkpoint")
	}
	if size := proto.Size(checkpoint); size > maxCheckpointSize {
		return nil, status.Errorf(codes.InvalidArgument, "the checkpoint has %d bytes, expected at most %d", size, maxCheckpointSize)
	}
	w.replaceCheckpoint(nodeName, checkpoint)
	select {
	case w.writeSlot <- struct{}{}:
		defer func() { <-w.writeSlot }()
		return new(hushpb.StoreCheckpointResponse), durable.WriteFile(w.path, append([]byte{fileVersion}, hushpb.Marshal(w.getHeld())...))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// replaceCheckpoint also drops those of the nodes that moderation's topology no longer lists.
func (w *Witness) replaceCheckpoint(nodeName string, checkpoint *hushpb.SuspensionCheckpoint) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if previous := w.held.Checkpoints[nodeName]; previous.GetProcessId() == checkpoint.ProcessId && previous.GetSequence() > checkpoint.Sequence {
		return
	}
	replicas, next := w.env.Store.Topology(directory.Moderation).GetControl(), map[string]*hushpb.SuspensionCheckpoint{}
	maps.Copy(next, w.held.Checkpoints)
	maps.DeleteFunc(next, func(name string, _ *hushpb.SuspensionCheckpoint) bool { return !slices.Contains(replicas, name) })
	next[nodeName] = checkpoint
	w.held = &hushpb.SuspensionCheckpoints{Checkpoints: next}
}
