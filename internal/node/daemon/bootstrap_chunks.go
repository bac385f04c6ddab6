package daemon

import (
	"errors"
	"io/fs"
	"path/filepath"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/chunkstore"
)

// bootstrapChunkGroup gives a chunk store its shard's new incarnation, or its own if options name only it.
func bootstrapChunkGroup(
	topology *directory.Topology, group role.Group, nodeName, dataDirectory string, options BootstrapOptions, isRepeated bool,
) error {
	groupDirectory, isWithShard := filepath.Join(dataDirectory, group.Name), options.SelectsGroup(role.ShardGroup(group.Shard))
	incarnationID, err := replica.ReadIncarnationID(groupDirectory)
	if options.KeepState {
		// A surviving shard may have no chunk store, or one that has never run. It then starts empty.
		mayStartEmpty := err == nil && isWithShard && (incarnationID == 0 || !chunkstore.HasMarker(groupDirectory))
		if err := group.BootstrapSurvivor(topology, nodeName, dataDirectory, options.Incarnation); err == nil || !mayStartEmpty {
			return err
		}
	}
	if options.DiscardState || options.KeepState {
		err = chunkstore.DiscardReplica(groupDirectory)
	}
	if err == nil {
		err = group.Bootstrap(topology, nodeName, dataDirectory, options.Incarnation)
	}
	// A shard that has lost only its records keeps its chunks.
	if errors.Is(err, fs.ErrExist) && (isWithShard || isRepeated) {
		return nil
	}
	return err
}
