package mailbox_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// reportFullShard tells each control replica that a replica of shard is below its reserve, until the test ends.
func (h *harness) reportFullShard(shard uint32) {
	ctx, cancel := context.WithCancel(h.ctx)
	pool, names := h.chain.getEnvironment(directory.Mailbox).Pool, h.listMembers(role.ControlGroup)
	report := &hushpb.DiskReport{Shard: shard, WriteLimit: hushpb.WriteLimit_WRITE_LIMIT_REPORTS_ONLY}
	var reporters sync.WaitGroup
	h.tb.Cleanup(func() { cancel(); reporters.Wait() })
	for _, name := range names {
		sendReport := func() error {
			_, err := transport.Call(ctx, pool, []string{name}, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
				return hushrpc.NewMailboxControlClient(connection).ReportDisk(ctx, report)
			})
			return err
		}
		testutil.RequireNoError(h.tb, sendReport())
		reporters.Go(func() {
			for notify.Sleep(ctx, 100*time.Millisecond) == nil {
				_ = sendReport()
			}
		})
	}
}

func TestRoundStoresNoMessageWhileOneShardIsFull(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 2)
	h.runRounds(3)
	h.reportFullShard(2)
	var writes, queries []mailboxtest.Operation
	for _, address := range [][32]byte{{31: 1}, {0: 0xff, 1: 0xff, 31: 1}} { // Shard 1 owns the first, and shard 2 the second.
		write := h.GenerateWrite(h.random, address, 0)
		query := onion.Operation{Kind: onion.OperationQuery, Address: write.Address, WriteID: write.WriteID}
		writes, queries = append(writes, write), append(queries, mailboxtest.Operation{Operation: query})
	}
	h.waitForDecision(h.openRound(h.newPeelHandler(writes)), true)
	h.requireCommit(h.openRound(h.newPeelHandler(queries)), queries) // The model has neither write.
}
