package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestStalledDialIsHedged(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	late, latePeer := net.Pipe()
	expected, _ := net.Pipe()
	var hasDialed atomic.Bool
	socket, err := dialHedged(ctx, func(ctx context.Context, _ string) (net.Conn, error) {
		if hasDialed.Swap(true) {
			return expected, nil
		}
		<-ctx.Done()
		return late, nil
	}, "")
	if err != nil || socket != expected {
		t.Fatalf("got error %v, expected the second dial's socket", err)
	}
	_ = latePeer.SetReadDeadline(time.Now().Add(20 * time.Second)) // It fails if late is already closed.
	if _, err := latePeer.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("got %v, expected the first dial's socket to be closed", err)
	}
}
