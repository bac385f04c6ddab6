package load

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/digestsize"
	"hushmarket.example/hush/internal/bench/wan"
	"hushmarket.example/hush/internal/protocol/digest"
)

// A run is too short to contain the digests of a real absence. So a phone first downloads as many bytes as those take in a
// production network, over its emulated link, and only then connects. That costs half a round trip more than in life, where
// the digests follow the Welcome. The bytes use the members' common address, and so are not counted as the open's.

const (
	// downloadLeadTime is how long before an open its download's connection is made.
	downloadLeadTime = 3 * time.Second
	downloadTimeout  = 5 * time.Minute
	// maxDownloadSize exceeds the digests of 30 days.
	maxDownloadSize = 64 << 20
)

// downloadRequest asks for Size bytes, from StartUnixNs on.
type downloadRequest struct {
	Size        uint64
	StartUnixNs int64
}

// computeDigestSize returns the bytes of a production network's digests, for an absence that ends at a random time of day.
func (g *Generator) computeDigestSize(absence time.Duration) int {
	spans := digest.NewSpans(g.Network)
	firstRound := spans.DayRounds + rand.Uint64N(spans.DayRounds)
	size := digestsize.Production.ComputeSize(spans, g.Network.RoundInterval, firstRound, firstRound+g.Network.CountRounds(absence))
	return size.Bucket + size.Group
}

// startDownloadServer listens at the first site until ctx ends, and returns its address.
func startDownloadServer(ctx context.Context) (address string, _ error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(wan.Config{SiteCount: 1}.ListHosts()[0].Name, "0"))
	if err != nil {
		return "", err
	}
	go func() { _ = ServeDownloads(ctx, listener) }() // The phones report failed downloads.
	return listener.Addr().String(), nil
}

// ServeDownloads sends the phones the bytes that stand for their digests, until ctx ends. It closes listener.
func ServeDownloads(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	content := make([]byte, maxDownloadSize)
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go serveDownload(ctx, connection, content)
	}
}

func serveDownload(ctx context.Context, connection net.Conn, content []byte) {
	defer connection.Close()
	var request downloadRequest
	if connection.SetDeadline(time.Now().Add(downloadTimeout)) != nil || binary.Read(connection, binary.BigEndian, &request) != nil {
		return
	}
	if notify.Sleep(ctx, min(time.Until(time.Unix(0, request.StartUnixNs)), downloadTimeout)) == nil {
		_, _ = connection.Write(content[:min(request.Size, maxDownloadSize)]) // The phone reports a short download.
	}
}

// downloadBytes returns once the server at address has sent size bytes, from startTime on.
func downloadBytes(ctx context.Context, address string, size int, startTime time.Time) error {
	if err := notify.Sleep(ctx, time.Until(startTime)-downloadLeadTime); err != nil {
		return err
	}
	connection, err := dialFromSource(ctx, address)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if err := binary.Write(connection, binary.BigEndian, downloadRequest{uint64(size), startTime.UnixNano()}); err != nil {
		return err
	}
	_, err = io.CopyN(io.Discard, connection, int64(size))
	return err
}
