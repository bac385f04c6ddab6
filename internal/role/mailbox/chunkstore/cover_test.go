package chunkstore_test

import (
	"context"
	"errors"
	"math"
	"os"
	"testing"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// A full store refuses no slot of a cover upload. A file that ended at its first refusal would show the entry that it is real.
func TestRefusedUploadSendsAsManySlotsAsCover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	member := joinCluster(t, cluster)
	cluster.ChangeTopology(directory.Mailbox, func(topology *hushpb.Topology) { topology.ChunkReserveMib = math.MaxUint32 })
	nodetest.WaitUntil(t, "the store is full", func() bool { return cluster.GetMetric("mailbox-1", "hush_chunk_store_full_replicas", "") == 1 })

	file := generateFile((rendition.MaxCoverSlotCount - 1) * onion.ChunkSize)
	if err := member.tryUpload(file, nil); !errors.Is(err, session.ErrChunkRefused) {
		t.Fatalf("the upload got %v, expected ErrChunkRefused", err)
	}
	if count := file.progress.CountRemaining(); count != len(file.Operations) {
		t.Errorf("%d slots have no acknowledgement, expected the %d chunks", count, len(file.Operations))
	}
	if count := cluster.GetMetric("hop1-1", "hush_upload_lane_onions_total", ""); count < rendition.MaxCoverSlotCount {
		t.Errorf("the entry sealed %v slots, expected the size class of %d", count, rendition.MaxCoverSlotCount)
	}
}

// A shard answers a round without chunks at once, and without its store. So the entry can also time a round of cover uploads.
func TestRoundOfCoverDependsOnTheStoreAsAFileDoes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	member := joinCluster(t, cluster)
	member.sendFile(100)
	// The store cannot start, because its directory is a file.
	cluster.StopNode("mailbox-1")
	path := getChunkDirectory(cluster, "mailbox-1")
	testutil.RequireNoError(t, errors.Join(os.Rename(path, path+".moved"), os.WriteFile(path, nil, 0o600)))
	cluster.StartNode("mailbox-1")
	member.sendMessage()

	ctx, cancel := context.WithTimeout(member.ctx, testTimeout/2)
	defer cancel()
	var checkErr error
	if _, err := member.UploadChunks(ctx, session.Upload{Operations: rendition.ListCoverSlots(0)}); err == nil {
		checkErr = errors.New("a cover upload was acknowledged while no chunk can be stored")
	}
	testutil.ExpectFailure(t, "the entry can tell a round of only cover uploads from one with a file", checkErr)
}
