package transport_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// panickingService stands for a handler that lacks a check of its argument.
type panickingService struct {
	hushrpc.UnimplementedEntryRoundsServer
}

func (panickingService) StoreDecision(context.Context, *hushpb.Signed) (*hushpb.Signed, error) {
	panic("secret")
}

func (panickingService) WatchPlans(*hushpb.WatchPlansRequest, grpc.ServerStreamingServer[hushpb.WatchPlansResponse]) error {
	panic("secret")
}

func TestPanicFailsOnlyItsCall(t *testing.T) {
	t.Parallel()
	var pools, descriptions sync.Map
	cluster := nodetest.Start(t, nodetest.Options{IsUnreplicated: true, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		pools.Store(env.NodeName, env.Pool)
		env.Server.OnPanic = func(description string) { descriptions.Store(description, nil) }
		hushrpc.RegisterEntryRoundsServer(env.Server.AllowCallers(directory.Mailbox), panickingService{})
		env.Server.RegisterBulkService(transport.ShareService, func(context.Context, []byte, *transport.BulkConn) error {
			panic("secret")
		}, directory.Mailbox)
		return nil, nil
	}})
	nodetest.WaitUntil(t, "mailbox-1 runs", cluster.GetNode("mailbox-1").Clock.IsAgreed)
	pool, _ := pools.Load("mailbox-1")
	for kind, call := range map[string]func(context.Context, *transport.Attempt) error{
		"unary": func(ctx context.Context, attempt *transport.Attempt) error {
			_, err := hushrpc.NewEntryRoundsClient(attempt.Connection).StoreDecision(ctx, new(hushpb.Signed))
			return err
		},
		"stream": func(ctx context.Context, attempt *transport.Attempt) error {
			stream, err := hushrpc.NewEntryRoundsClient(attempt.Connection).WatchPlans(ctx, new(hushpb.WatchPlansRequest))
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		},
		"bulk": func(ctx context.Context, attempt *transport.Attempt) error {
			request := testutil.RequireValue(transport.ShareService.EncodeRequest(new(hushpb.ShareRequest)))
			return attempt.CallBulk(ctx, request, func(response *transport.BulkConn) error {
				_, err := response.ReadFrame(func(size int) []byte { return make([]byte, size) })
				return err
			})
		},
	} {
		nodetest.WaitUntil(t, "a "+kind+" call fails with INTERNAL", func() bool {
			code, _ := transport.Hedge(t.Context(), pool.(*transport.Pool), []string{"hop1-1"}, nil,
				func(ctx context.Context, attempt *transport.Attempt) (codes.Code, error) {
					return status.Code(call(ctx, attempt)), nil
				})
			return code == codes.Internal
		})
	}
	count := 0
	for description := range descriptions.Range {
		if count++; strings.Contains(description.(string), "secret") || !strings.Contains(description.(string), "transport_test.") {
			t.Errorf("the description is %q, expected the handler's location without the value", description)
		}
	}
	if count != 3 {
		t.Errorf("%d different panics were described, expected 3", count)
	}
}
