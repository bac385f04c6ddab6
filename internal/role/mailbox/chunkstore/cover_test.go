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

// Otherwise the entry could tell a cover upload from a file by the outcome of its rounds, or by their duration.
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
	if _, err := member.UploadChunks(ctx, session.Upload{Operations: rendition.ListCoverSlots(0)}); err == nil {
		t.Error("a cover upload was acknowledged while no chunk can be stored")
	}
}

func TestCoverUploadIsCommittedAndStoresNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nodetest.Options{IsUnreplicated: true})
	member := joinCluster(t, cluster)
	slots := rendition.ListCoverSlots(3)
	_, err := member.UploadChunks(member.ctx, session.Upload{Operations: slots})
	testutil.RequireNoError(t, err)

	if count := cluster.GetMetric("mailbox-1", "hush_chunk_store_uploads_total", "padding"); count < float64(len(slots)) {
		t.Errorf("the store committed %v padding chunks, expected %d", count, len(slots))
	}
	if count := cluster.GetMetric("mailbox-1", "hush_chunk_store_chunks", ""); count != 0 {
		t.Errorf("the store has %v chunks, expected none", count)
	}
	if count := cluster.GetMetric("mailbox-1", "hush_chunk_store_uploads_total", "refused"); count != 0 {
		t.Errorf("the store refused %v chunks, expected none", count)
	}
}
