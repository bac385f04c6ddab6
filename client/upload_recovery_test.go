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
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestRepeatedUploadsLeaveQuotaForANewFile(t *testing.T) {
	s, alice, bob, id := newFilePair(t)
	bob.isOffline = true
	class, file := s.keys.GetClass(onion.ClassUpload), PreparedFile{Name: "large.bin", Data: generateBytes(1, MaxFileSize)}
	slotCount := 0
	for slotCount <= class.BurstSlots {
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
	alice.sendFile(id, PreparedFile{Name: "small.bin", Data: generateBytes(2, 10_000)}, "")

	// The repetitions stop at the reserve, and go on as the budget refills.
	earlierCount := s.chunkStore.slotCounts[alice]
	repeatUploads := func() int {
		for attempt := alice.transfers.Uploads.TakeAttempt(); attempt != nil; attempt = alice.transfers.Uploads.TakeAttempt() {
			alice.transfers.Uploads.FinishAttempt(attempt, s.storeChunks(alice, attempt.Upload, len(attempt.Upload.Operations)))
		}
		return s.chunkStore.slotCounts[alice] - earlierCount
	}
	if count := repeatUploads(); count < class.BurstSlots/2 || count > class.BurstSlots*3/4 {
		t.Errorf("%d slots were sent at once, expected half to three quarters of %d", count, class.BurstSlots)
	}
	alice.sendFile(id, file, "")
	s.skipTime(4 * 24 * time.Hour)
	if count, expected := repeatUploads(), slotCount+rendition.CountUploadSlots(MaxFileSize); count < expected {
		t.Errorf("%d slots were sent since the loss, expected at least %d", count, expected)
	}
}

// The entry has not seen the smaller file, so its early end reveals nothing either.
func TestCancellationEndsAnUploadWithoutProgress(t *testing.T) {
	checkCancellationWithoutProgress(t, 1<<20)
	checkCancellationWithoutProgress(t, 10_000)
}

// No round runs beside the uploads' goroutine.
func checkCancellationWithoutProgress(t *testing.T, size int) {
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
		sent := alice.sendFile(id, PreparedFile{Name: "large.bin", Data: generateBytes(1, size)}, "")
		go alice.transfers.Uploads.RunUploads(t.Context())
		if time.Sleep(time.Minute); dialCount.Load() == 0 {
			t.Fatal("the upload has not dialed, expected retries")
		}
		expectEqual(t, "the problem", alice.getAttachmentView(sent).Problem, ProblemUnavailable)
		testutil.RequireValue(alice.CancelMessage(sent.ID))
		time.Sleep(time.Minute)
		dialCount.Store(0)
		time.Sleep(time.Minute)
		expectEqual(t, "the number of dials after the cancellation", dialCount.Load(), 0)
	})
}

// The entry charges the slots that the store refuses.
func TestFullStoreDoesNotSpendTheQuota(t *testing.T) {
	const duration, slotCount = 12 * time.Hour, 12
	s, alice, bob, id := newFilePair(t)
	bob.isOffline = true
	alice.sendFile(id, generatePhoto(1), "")
	attemptCount := 0
	for range duration / (5 * time.Minute) {
		if attempt := alice.transfers.Uploads.TakeAttempt(); attempt != nil {
			alice.transfers.Uploads.FinishAttempt(attempt, session.ErrChunkRefused)
			attemptCount++
		}
		s.skipTime(5 * time.Minute)
	}
	if limit := int(duration/s.keys.GetClass(onion.ClassUpload).SlotInterval) / slotCount; attemptCount < limit/3 || attemptCount > limit {
		t.Errorf("%d attempts were made, expected a third to all of the %d that the budget refills", attemptCount, limit)
	}
}
