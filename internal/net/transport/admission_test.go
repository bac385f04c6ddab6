package transport_test

import (
	"context"
	"crypto/tls"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/testutil"
)

func TestUnauthenticatedConnectionsAreBounded(t *testing.T) {
	cluster := startEchoNetwork(t)
	address := cluster.Store.Topology(directory.Entry).FindNode("hop1-1").Address
	defer testutil.RequireConnectionLimit(t, "tcp", address, 1024)()
	testutil.RequireNoError(t, callEcho(t, newPool(t, cluster, directory.Entry, "hop1-2"), make([]byte, 1<<20)))
}

func TestRemovedNodeIsRefusedBeforeItsRequest(t *testing.T) {
	cluster := startEchoNetwork(t)
	connection := testutil.RequireValue(newPool(t, cluster, directory.Entry, "hop1-removed").Dial("hop1-1"))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, grpc_health_v1.Health_Check_FullMethodName)
	testutil.RequireNoError(t, err)
	if err := stream.RecvMsg(new(grpc_health_v1.HealthCheckResponse)); status.Code(err) != codes.Unauthenticated {
		t.Errorf("a call without its request returned %v, expected Unauthenticated", err)
	}
}

func TestRemovedNodeCannotAllocateBulkRequests(t *testing.T) {
	const connectionCount = 16
	cluster := startEchoNetwork(t)
	config := identitytls.NewClientTLSConfig(cluster.Network.IdentityKey(directory.Entry), "")
	config.NextProtos = []string{"hush-bulk/1"}
	config.Certificates = []tls.Certificate{testutil.RequireValue(identitytls.IssueCertificate(cluster.IdentityKeys[directory.Entry], "hop1-removed"))}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range connectionCount {
		connection := testutil.RequireValue(tls.Dial("tcp", cluster.Store.Topology(directory.Entry).FindNode("hop1-1").Address, config))
		defer connection.Close()
		testutil.RequireValue(connection.Write([]byte{0, 4, 0, 0, 0})) // The header of a frame of 64 MiB.
	}
	time.Sleep(200 * time.Millisecond)
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; size > 256<<20 {
		t.Errorf("%d frame headers allocated %d MiB, expected at most 256", connectionCount, size>>20)
	}
}

func TestRemovedNodeMakesOnlySmallAndRareRemovalCalls(t *testing.T) {
	cluster := startEchoNetwork(t)
	dialRemoval := func() hushrpc.RemovalClient {
		return hushrpc.NewRemovalClient(testutil.RequireValue(newPool(t, cluster, directory.Entry, "hop1-removed").Dial("hop1-1")))
	}
	if _, err := dialRemoval().ConfirmRemoval(t.Context(), &hushpb.ConfirmRemovalRequest{Group: strings.Repeat("x", 1<<20)}); status.Code(err) != codes.Unavailable {
		t.Errorf("a request of 1 MiB returned code %v, expected Unavailable from a closed connection", status.Code(err))
	}
	var isAnswered, isRefused atomic.Bool
	nodetest.WaitUntil(t, "one call is answered and another exceeds the rate", func() bool {
		client := dialRemoval()
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				_, err := client.GetOwnTopology(t.Context(), new(hushpb.GetOwnTopologyRequest))
				isAnswered.CompareAndSwap(false, err == nil)
				isRefused.CompareAndSwap(false, status.Code(err) == codes.Unauthenticated)
			})
		}
		calls.Wait()
		return isAnswered.Load() && isRefused.Load()
	})
}
