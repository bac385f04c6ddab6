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

// isChunkGroupOf reports whether group is a mailbox shard, and name is that of its chunk store.
func isChunkGroupOf(topology *directory.Topology, group role.Group, name string) bool {
	return topology.Operator == directory.Mailbox && group.Shard != 0 && role.ChunkGroup(group.Shard).Name == name
}

// bootstrapChunkGroups gives a chunk store its shard's new incarnation, or its own if options name only it.
func bootstrapChunkGroups(topology *directory.Topology, nodeName, dataDirectory string, options BootstrapOptions) error {
	for _, shard := range role.ListGroups(topology, nodeName) {
		group := role.ChunkGroup(shard.Shard)
		if !isChunkGroupOf(topology, shard, group.Name) || !options.SelectsGroup(shard) && !options.SelectsGroup(group) {
			continue
		}
		groupDirectory := filepath.Join(dataDirectory, group.Name)
		incarnationID, err := replica.ReadIncarnationID(groupDirectory)
		if options.KeepState {
			// A surviving shard may have no chunk store, or one that has never run. It then starts empty.
			mayStartEmpty := err == nil && options.SelectsGroup(shard) && (incarnationID == 0 || !chunkstore.HasMarker(groupDirectory))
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
		if err != nil && (!errors.Is(err, fs.ErrExist) || !options.SelectsGroup(shard)) {
			return err
		}
	}
	return nil
}
