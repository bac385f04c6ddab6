package transport_test

import (
	"bytes"
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// failingRequest is echoed, and then fails.
var failingRequest = []byte("fail")

func startLateErrorNetwork(t *testing.T) *transport.Pool {
	cluster := nodetest.Start(t, nodetest.Options{ReplicatedOperators: nodetest.ReplicateUnderRace(directory.Entry), BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		env.Server.RegisterBulkHandler(func(_ context.Context, request []byte, response *transport.BulkConn) error {
			if err := response.WriteFrame(request); err != nil || !bytes.Equal(request, failingRequest) {
				return err
			}
			return status.Error(codes.Aborted, "the handler failed after its frame")
		}, env.Operator)
		return nil, nil
	}})
	nodetest.WaitUntil(t, "hop1-1 serves", cluster.GetNode("hop1-1").Clock.IsAgreed)
	return newPool(t, cluster, directory.Entry, "hop1-2")
}

func TestErrorAfterACompleteResponseShiftsNoLaterResponse(t *testing.T) {
	pool := startLateErrorNetwork(t)
	testutil.RequireNoError(t, callEcho(t, pool, failingRequest))
	_ = callEcho(t, pool, []byte("next")) // It may get the unread error. callEcho checks any body.
	for index := range byte(3) {
		testutil.RequireNoError(t, callEcho(t, pool, []byte{'a' + index}))
	}
}

func TestErrorWithinAResponseKeepsItsCodeAndEndsTheConnection(t *testing.T) {
	pool := startLateErrorNetwork(t)
	_, err := transport.Hedge(t.Context(), pool, []string{"hop1-1"}, nil, func(ctx context.Context, attempt *transport.Attempt) (any, error) {
		err := attempt.CallBulk(ctx, failingRequest, func(response *transport.BulkConn) (err error) {
			for err == nil {
				_, err = response.ReadFrame(func(size int) []byte { return make([]byte, size) })
			}
			return err
		})
		if status.Code(err) != codes.Aborted || attempt.CountIdleConns() != 0 {
			t.Errorf("got %v and %d idle connections, expected code Aborted and none", err, attempt.CountIdleConns())
		}
		return nil, nil
	})
	testutil.RequireNoError(t, err)
}
