package chunkstore

// The control group keeps a record of each store (controlstate/holdings.go). A replica replaces it only after it has compared
// the store with it and has committed any loss, which the same update announces. Control refuses the update of a record that has
// changed meanwhile. So no evidence of a loss is overwritten, whichever groups were rolled back.

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
)

// addChunks calls propose, and returns once control has recorded its effect. Only then may the chunks be acknowledged.
func (s *Store) addChunks(ctx context.Context, running *instance, propose func() error) error {
	// A rollback restarts every replica. New chunks would restore the counts that show it.
	if !running.isChecked.Load() {
		if _, err := s.syncHoldings(ctx, running, 0); err != nil {
			return err
		}
	}
	if err := propose(); err != nil {
		return err
	}
	_, err := s.syncHoldings(ctx, running, 0)
	return err
}

// reportHoldings is a background step. It also repeats the announcements that a rollback of control has lost.
func (s *Store) reportHoldings(ctx context.Context, running *instance) error {
	if err := cmp.Or(s.Env.Clock.WaitUntil(ctx, s.Env.Network.OpenTime(0)), running.WaitReady(ctx)); err != nil {
		return err
	}
	if err := s.createMarker(); err != nil {
		return err
	}
	if _, err := s.syncHoldings(ctx, running, 0); err != nil || s.loadMarker() == nil {
		return err
	}
	return s.resetMarker()
}

// syncHoldings returns a record that covers every command that was committed before the call, and permits exportSerial.
func (s *Store) syncHoldings(ctx context.Context, running *instance, exportSerial uint64) (*hushpb.HoldingsRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		update, err := s.buildUpdate(ctx, running, exportSerial)
		if err != nil {
			return nil, err
		}
		record, err := role.CallControl(ctx, s.Env, directory.Mailbox,
			func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.HoldingsRecord, error) {
				return hushrpc.NewChunkHoldingsClient(connection).UpdateHoldings(ctx, update)
			})
		if err != nil {
			return nil, err
		}
		running.holdings.Store(record)
		next := update.Next
		if proto.Equal(record.Marker, next.Marker) && record.HoldsChunks == next.HoldsChunks && record.ExportSerial >= next.ExportSerial {
			running.isChecked.Store(true)
			return record, nil
		}
	}
}

// buildUpdate first commits the loss that the last known record shows, if any.
func (s *Store) buildUpdate(ctx context.Context, running *instance, exportSerial uint64) (*hushpb.HoldingsUpdate, error) {
	previous := cmp.Or(running.holdings.Load(), new(hushpb.HoldingsRecord))
	if err := running.ReadBarrier(ctx); err != nil { // An intact store now includes the state that previous describes.
		return nil, err
	}
	if err := s.commitLoss(ctx, running, previous); err != nil {
		return nil, err
	}
	head := running.head.Load()
	marker := &hushpb.ChunkMarker{
		Version: markerVersion, IncarnationId: running.Status().IncarnationID,
		StoredRound: head.StoredRound, ImportCount: head.ImportCount, UploadCount: head.UploadCount,
	}
	next := &hushpb.HoldingsRecord{
		Marker: marker, HoldsChunks: head.ChunkCount > 0, ExportSerial: max(head.ExportSerial, exportSerial), Round: s.Env.CurrentRound(),
	}
	return &hushpb.HoldingsUpdate{Shard: s.Shard, Previous: previous, Next: next, ExportSerial: head.ExportSerial, Losses: head.Losses}, nil
}

func (s *Store) commitLoss(ctx context.Context, running *instance, record *hushpb.HoldingsRecord) error {
	env, marker := s.Env, record.Marker
	if record.Revision == 0 {
		marker = s.loadMarker()
	} else if !record.HoldsChunks {
		return nil
	}
	if marker == nil {
		return nil
	}
	var loss *chunkstate.Loss
	overlapRounds := env.Network.CountRoundsCeil(dataflow.GetLaneTimeout(env.Network)) + 1
	if err := running.readState(func(reader *kv.Reader) {
		loss = s.rules.FindLoss(reader, marker, running.Status().IncarnationID, overlapRounds, max(env.CurrentRound(), record.Round))
	}); err != nil || loss == nil {
		return err
	}
	loss.EvidenceRound = max(loss.EvidenceRound, record.Round) // An import does not advance the stored round.
	env.Logger.Warn("the chunk store may have lost chunks, and announces that", "first_round", loss.FirstRound, "last_round", loss.LastRound)
	_, err := running.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_Loss_{Loss: loss}})
	return err
}
