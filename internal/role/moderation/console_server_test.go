package moderation_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/testutil"
)

func measureHeapSize() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the heap.
func TestUnfinishedRequestsWithoutCredentialHoldNoMemory(t *testing.T) {
	const connectionCount, streamCount, requestSize, maxHeldSize = 32, 16, 256 << 10, 32 << 20
	// The pooled gRPC buffers of a fully replicated network vary by half of maxHeldSize.
	n := startFakeNetworkWithOptions(t, nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Moderation}})
	credential := modclient.NewCredential(n.Store, [modclient.TokenSize]byte{})
	body := append(binary.BigEndian.AppendUint32([]byte{0}, requestSize), make([]byte, requestSize-1)...)
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	initialSize := measureHeapSize()
	for range connectionCount {
		client := &http.Transport{TLSClientConfig: identitytls.NewClientTLSConfig(credential.IdentityKey, ""), ForceAttemptHTTP2: true}
		connection := testutil.RequireValue(client.NewClientConn(ctx, "https", credential.Addresses[0]))
		defer connection.Close()
		for range streamCount {
			lastByte, writer := io.Pipe()
			context.AfterFunc(ctx, func() { writer.Close() })
			url := "https://" + credential.Addresses[0] + hushrpc.ModerationConsoleV2_ListCases_FullMethodName
			request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodPost, url, io.MultiReader(bytes.NewReader(body), lastByte)))
			request.Header.Set("Content-Type", "application/grpc")
			request.Header.Set(modclient.TokenHeader, base64.StdEncoding.EncodeToString(make([]byte, modclient.TokenSize)))
			request.Header.Set(modclient.NonceHeader, base64.StdEncoding.EncodeToString(make([]byte, modclient.NonceSize)))
			calls.Go(func() {
				if response, err := connection.RoundTrip(request); err == nil {
					response.Body.Close()
				}
			})
		}
	}
	time.Sleep(2 * time.Second)
	heldSize := measureHeapSize() - initialSize
	t.Logf("%d connections hold %d MiB, including their clients", connectionCount, heldSize>>20)
	if heldSize > maxHeldSize {
		t.Errorf("expected at most %d MiB", maxHeldSize>>20)
	}
}
