package client

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestRepeatedUploadsLeaveQuotaForANewFile(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	bob.isOffline = true
	class, file := s.keys.GetClass(onion.ClassUpload), PreparedFile{Name: "large.bin", Data: generateBytes(1, MaxFileSize)}
	for slotCount := 0; slotCount <= class.BurstSlots; {
		alice.sendFile(id, file, "")
		attempt := alice.transfers.Uploads.TakeAttempt()
		alice.transfers.Uploads.FinishAttempt(attempt, s.storeChunks(alice, attempt.Upload, len(attempt.Upload.Operations)))
		slotCount += len(attempt.Upload.Operations)
		s.runUntilIdle()
		s.runRounds(2)
		s.skipTime(36 * time.Hour)
	}
	testutil.PanicOnError(alice.env.DB.Run(func() error {
		alice.transfers.Uploads.RepeatLostUploads(schema.RoundRange{FirstRound: 1, LastRound: s.round})
		return nil
	}))
	testutil.ExpectFailure(t, "the repetitions after a loss of chunks spend the quota of new files",
		getError(alice.SendFile(id, PreparedFile{Name: "small.bin", Data: generateBytes(2, 10_000)}, "", "")))
}

// No round runs beside the uploads' goroutine. The file is larger than a cover upload, so its early end reveals nothing more.
func TestCancellationEndsAnUploadWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, alice, _, id := newFilePair(t)
		nodes := []string{"hop1-1"}
		testutil.PanicOnError(alice.env.Documents.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{
			s.network.Sign(s.identityKeys[directory.Entry], &hushpb.Topology{
				Operator: directory.Entry, Version: 1, PartitionCount: 1, Nodes: []*hushpb.Node{{Name: nodes[0], PublicAddress: "entry.invalid:1"}},
				Control: nodes, Workers: nodes, Shards: []*hushpb.Shard{{Number: 1, Replicas: nodes}},
			}),
		}}))
		var dialCount atomic.Int64
		s.shared.Dial = func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, errors.New("the test refuses every connection")
		}
		sent := alice.sendFile(id, PreparedFile{Name: "large.bin", Data: generateBytes(1, 1<<20)}, "")
		go alice.transfers.Uploads.RunUploads(t.Context())
		if time.Sleep(time.Minute); dialCount.Load() == 0 {
			t.Fatal("the upload has not dialed, expected retries")
		}
		testutil.RequireValue(alice.CancelMessage(sent.ID))
		time.Sleep(time.Minute)
		dialCount.Store(0)
		time.Sleep(time.Minute)
		expectGroupIssue(t, "a cancellation does not end an upload that makes no progress", dialCount.Load(), 0)
	})
}
