package moderation

// A reported file is read from its reporters' copies when a moderator asks for it. No report starts a read, so neither a
// forged one nor a flood costs any, and the mailbox tier cannot tell from a read's time which report had a file.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/role/moderation/filecopy"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	// maxConcurrentSearches bounds a replica's memory for files. Other calls wait, and the console's limits bound those.
	maxConcurrentSearches = 8
	// shardReadTimeout bounds the wait for a shard. The other shards may hold the whole copy.
	shardReadTimeout = 3 * time.Second
	// The file of a case that is overdue by retentionDelay is retained, about 25 days before its first copy expires.
	retentionDelay    = 4 * 24 * time.Hour
	retentionInterval = 12 * time.Hour
)

// describeAttachment returns nil for a zero attachment.
func describeAttachment(attachment franking.Attachment) *hushpb.ReportedAttachment {
	if attachment.IsZero() {
		return nil
	}
	describeRendition := func(r franking.Rendition) *hushpb.ReportedRendition {
		return &hushpb.ReportedRendition{Type: uint32(r.Type), Size: r.Size, Digest: r.Digest[:]}
	}
	described := &hushpb.ReportedAttachment{File: describeRendition(attachment.File), DurationMs: attachment.DurationMs}
	if attachment.IsPhoto() {
		described.Preview, described.Placeholder = describeRendition(attachment.Preview), attachment.Placeholder[:]
		described.Width, described.Height = uint32(attachment.Width), uint32(attachment.Height)
	}
	return described
}

func (c *console) GetCaseFile(ctx context.Context, request *hushpb.GetCaseFileRequest) (*hushpb.CaseFile, error) {
	request.Id = normalizeIdentifier(request.Id)
	var described state.CaseRendition
	var retained []byte
	var refusal error
	if err := c.readState(func(view *state.View) {
		if described, refusal = view.FindRendition(getCaller(ctx).moderator, request); refusal == nil {
			retained = view.GetRetainedFile(described)
		}
	}); err != nil || refusal != nil || retained != nil {
		return &hushpb.CaseFile{Data: retained, Type: uint32(described.Type)}, cmp.Or(err, refusal)
	}
	return c.fetchFile(ctx, described)
}

// fetchFile searches the reporters' copies.
func (m *Moderation) fetchFile(ctx context.Context, described state.CaseRendition) (*hushpb.CaseFile, error) {
	if err := m.fileSearches.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.fileSearches.Release(1)
	var token []byte
	reader := chunkReader{Moderation: m, failures: map[uint32]error{}}
	plaintext, wrongCount, err := filecopy.Search{
		Descriptor: rendition.Descriptor{Size: int(described.Size), Digest: described.Digest},
		NextSeeds: func(count int) (seeds []rendition.Seed, err error) {
			err = m.readState(func(view *state.View) { seeds, token = view.ListCopySeeds(described.CaseID, token, count) })
			return seeds, err
		},
		ReadChunks: reader.readChunks,
	}.FindCopy(ctx)
	return &hushpb.CaseFile{
		Data: plaintext, Type: uint32(described.Type), WrongCopyCount: uint32(wrongCount), IsShardUnavailable: len(reader.failures) > 0,
	}, err
}

// chunkReader serves one search. It skips a shard after its first failure.
type chunkReader struct {
	*Moderation
	failures map[uint32]error
}

// readChunks asks every shard, because a chunk stays where it was stored when its address gets another owner.
// It asks the draining shards first, so that it finds a chunk which one of them hands over meanwhile.
func (r chunkReader) readChunks(ctx context.Context, addresses []filecopy.Address) (map[filecopy.Address][]byte, error) {
	var encoded [][]byte
	for _, address := range addresses {
		encoded = append(encoded, address[:])
	}
	chunks, shards := map[filecopy.Address][]byte{}, r.env.Store.Topology(directory.Mailbox).Shards
	for _, isDraining := range []bool{true, false} {
		selected := slices.DeleteFunc(slices.Clone(shards), func(shard *hushpb.Shard) bool { return shard.Draining != isDraining })
		r.askShards(ctx, selected, encoded, chunks)
	}
	return chunks, ctx.Err()
}

// askShards adds to chunks what shards hold at addresses.
func (r chunkReader) askShards(ctx context.Context, shards []*hushpb.Shard, addresses [][]byte, chunks map[filecopy.Address][]byte) {
	shardContext, cancel := context.WithTimeout(ctx, shardReadTimeout)
	defer cancel()
	lists, failures := make([]*hushpb.ChunkList, len(shards)), make([]error, len(shards))
	var calls sync.WaitGroup
	for index, shard := range shards {
		if r.failures[shard.Number] == nil {
			calls.Go(func() {
				lists[index], failures[index] = transport.Call(shardContext, r.env.Pool, shard.Replicas,
					func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.ChunkList, error) {
						return hushrpc.NewReportCopiesClient(connection).FindChunks(ctx, &hushpb.FindChunksRequest{Shard: shard.Number, Addresses: addresses})
					})
			})
		}
	}
	calls.Wait()
	for index, shard := range shards {
		if failures[index] != nil {
			r.failures[shard.Number] = failures[index]
		}
		for _, chunk := range lists[index].GetChunks() {
			if len(chunk.Address) == len(filecopy.Address{}) {
				chunks[filecopy.Address(chunk.Address)] = chunk.Data
			}
		}
	}
}

// retainOverdueFiles is a step of the leader. It reads in random order, which does not show the order of the reports.
func (m *Moderation) retainOverdueFiles(ctx context.Context) error {
	var missing []state.CaseRendition
	if err := m.readState(func(view *state.View) {
		missing = view.ListUnretainedRenditions(m.getNowUnixMs() - uint64(retentionDelay.Milliseconds()))
	}); err != nil {
		return err
	}
	random.Shuffle(missing)
	for _, described := range missing {
		if err := m.retainFile(ctx, described); err != nil && ctx.Err() == nil {
			m.env.Logger.Warn("a reported file could not be retained, and will be read again later", "error", err)
		}
	}
	return notify.Sleep(ctx, retentionInterval)
}

func (m *Moderation) retainFile(ctx context.Context, described state.CaseRendition) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var isFull bool
	if err := m.readState(func(view *state.View) {
		isFull = view.Totals.RetainedSize+uint64(described.Size) > state.MaxRetainedSize
	}); err != nil || isFull {
		return err
	}
	file, err := m.fetchFile(ctx, described)
	if err != nil || file.Data == nil {
		return err
	}
	command := &hushpb.ModerationCommand_RetainFile{CaseId: described.CaseID, Data: file.Data}
	return m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RetainFile_{RetainFile: command}})
}
