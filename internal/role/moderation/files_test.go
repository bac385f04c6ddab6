package moderation_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

type fakeChunkStore struct {
	hushrpc.UnimplementedReportCopiesServer
	chunks    sync.Map
	callCount atomic.Int64
	// holdsChunks, if set, reports whether a shard holds the chunks during a call.
	holdsChunks atomic.Pointer[func(shard uint32) bool]
}

func (s *fakeChunkStore) FindChunks(_ context.Context, request *hushpb.FindChunksRequest) (*hushpb.ChunkList, error) {
	s.callCount.Add(1)
	list := new(hushpb.ChunkList)
	if holdsChunks := s.holdsChunks.Load(); holdsChunks != nil && !(*holdsChunks)(request.Shard) {
		return list, nil
	}
	for _, address := range request.Addresses {
		if data, isStored := s.chunks.Load([32]byte(address)); isStored {
			list.Chunks = append(list.Chunks, &hushpb.StoredChunk{Address: address, Data: data.([]byte)})
		}
	}
	return list, nil
}

// storeCopy stores the reporter's copy of file, with flippedBits in its first byte.
func (s *fakeChunkStore) storeCopy(report sealedReport, file []byte, flippedBits byte) {
	sealed := testutil.RequireValue(rendition.Seal(report.Secret.DeriveAnswerSecret().DeriveCopySeed(), file))
	assembly := testutil.RequireValue(rendition.NewAssembly(sealed.Descriptor, sealed.Locator))
	sealed.Operations[0].Body[0] ^= flippedBits
	for index, operation := range sealed.Operations {
		s.chunks.Store(assembly.BuildRead(index*onion.ChunkBlockCount).Address, operation.Body)
	}
}

func TestReportedFileComesFromALaterCopyAndOutlivesIt(t *testing.T) {
	t.Parallel()
	n := startFakeNetworkWithOptions(t, nodetest.Options{IsUnreplicated: true})
	sender, _ := frankingtest.NewMember()
	file := bytes.Repeat([]byte("notice"), franking.MaxFileSize/6)
	attachment := franking.Attachment{Name: "notice.pdf", File: franking.DescribeRendition(franking.MediaOther, file)}
	genuine := testutil.RequireValue(n.chain.BuildReport(sender, 1,
		franking.Content{Kind: franking.KindText, Attachment: attachment}).Encode())
	reports := n.sealReports(genuine, genuine, genuine, bytes.Replace(genuine, []byte("notice"), []byte("forged"), 1))
	wrong, late, forged := reports[1], reports[2], reports[3]
	n.chunkStore.storeCopy(wrong, file, 1)
	n.chunkStore.storeCopy(forged, file, 0)
	n.mailbox.commitRound(reports...)
	if n.waitForAnswer(late, 0).Verdict != franking.VerdictVerified || n.waitForAnswer(forged, 0).Verdict != franking.VerdictRejected {
		t.Fatal("the verdicts depend on the copies")
	}
	if count := n.chunkStore.callCount.Load(); count != 0 {
		t.Errorf("the intake made %d calls to the chunk store, expected none", count)
	}
	request := &hushpb.GetCaseFileRequest{Id: n.listCases()[0].Id}
	getFile := func() *hushpb.CaseFile { return testutil.RequireValue(n.admin.GetCaseFile(n.ctx, request)) }
	if found := getFile(); len(found.Data) > 0 || found.WrongCopyCount != 1 || found.IsShardUnavailable {
		t.Fatalf("got %d bytes and %d wrong copies, expected only one wrong copy", len(found.Data), found.WrongCopyCount)
	}
	n.chunkStore.storeCopy(late, file, 0)
	if !bytes.Equal(getFile().Data, file) {
		t.Fatal("the late copy was not returned")
	}

	// A leader retains the files of the cases that are long overdue.
	n.SetClockOffset(reportwire.ReviewPeriod + 4*day + time.Hour)
	n.stopOperator(directory.Moderation)
	n.startOperator(directory.Moderation)
	nodetest.WaitUntil(t, "the file is returned without a read of chunks", func() bool {
		count := n.chunkStore.callCount.Load()
		return getFile().Data != nil && n.chunkStore.callCount.Load() == count
	})
	n.chunkStore.chunks.Clear()
	if !bytes.Equal(getFile().Data, file) {
		t.Error("the file expired with its copies")
	}
}
