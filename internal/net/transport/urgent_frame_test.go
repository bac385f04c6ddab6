package transport

import (
	"bytes"
	"net"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// net.Pipe has no buffer, so each read returns one write.
func TestUrgentPrefixArrivesBeforeItsParts(t *testing.T) {
	sender, receiver := net.Pipe()
	defer sender.Close()
	prefix, part := []byte("prefix"), bytes.Repeat([]byte{1}, 1000)
	written := make(chan error, 1)
	go func() { written <- (&BulkConn{conn: sender}).WriteUrgentFrame(prefix, part) }()
	var inspected []byte
	body, err := (&BulkConn{conn: receiver}).ReadUrgentFrame(func(size int) []byte { return make([]byte, size) }, func(start []byte) { inspected = bytes.Clone(start) })
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, <-written)
	if !bytes.Equal(inspected, prefix) || !bytes.Equal(body, append(prefix, part...)) {
		t.Errorf("inspected %q and read %d bytes, expected %q and the whole frame", inspected, len(body), prefix)
	}
}
