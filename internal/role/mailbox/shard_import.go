package mailbox

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
)

// runMigration imports the partitions that the current migration, if any, moves to this shard. It
// returns when the migration changes.
func (s *Shard) runMigration(ctx context.Context) error {
	partitionMap := s.group.head.Load().PartitionMap
	migrationID, imports := partitionMap.GetMigration().GetId(), partitionmap.ListImports(partitionMap, s.config.Shard)
	s.group.runUntil(ctx, func(head *shardstate.Head) bool { return head.PartitionMap.GetMigration().GetId() != migrationID }, func(ctx context.Context) {
		var importers sync.WaitGroup
		for source := range imports {
			importers.Go(func() {
				s.env.RepeatStep(ctx, "import records", func(ctx context.Context) error { return s.importBatch(ctx, migrationID, source) })
			})
			importers.Go(func() {
				s.env.TransferLeadershipIfIsolated(ctx, s.group.Group, directory.Mailbox, func(topology *directory.Topology) []string {
					return topology.FindShard(source).GetReplicas()
				})
			})
		}
		if len(imports) > 0 {
			s.env.RetryStep(ctx, "request the handover", func(ctx context.Context) error { return s.requestHandover(ctx, migrationID) })
		}
		<-ctx.Done()
		importers.Wait()
	})
	return nil
}

func (s *Shard) importBatch(ctx context.Context, migrationID uint64, source uint32) error {
	batch := &hushpb.MailboxShardCommand_Import{MigrationId: migrationID, DefersLoss: true}
	_, err := s.group.waitForHead(ctx, func(head *shardstate.Head) bool {
		batch.Request = s.config.BuildExportRequest(head, source)
		return batch.Request != nil
	})
	if err != nil {
		return err
	}
	// The timeout makes the next attempt use the newest topology.
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	batch.Response, err = transport.Call(ctx, s.env.Pool, s.env.Topology().FindShard(source).GetReplicas(),
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.ExportRecordsResponse, error) {
			return hushrpc.NewMailboxShardClient(connection).ExportRecords(ctx, batch.Request)
		})
	if err != nil {
		return err
	}
	return s.proposeCommand(ctx, &shardstate.Command{Command: &hushpb.MailboxShardCommand_Import_{Import: batch}})
}

func (s *Shard) requestHandover(ctx context.Context, migrationID uint64) error {
	if _, err := s.group.waitForHead(ctx, s.config.HasCaughtUp); err != nil {
		return err
	}
	_, err := role.CallControl(ctx, s.env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
		return hushrpc.NewMailboxControlClient(connection).ReportImported(ctx, &hushpb.ImportedReport{Shard: s.config.Shard, MigrationId: migrationID})
	})
	return err
}
