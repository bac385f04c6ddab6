package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Bulk data bypasses HTTP/2, whose framing costs more than the encryption, and which passes all of a
// connection's bytes through one goroutine. A bulk connection uses the port and certificates of gRPC, and
// carries one call at a time: a request frame, and then the frames of the response.
//
//	frame = status code (1 byte) || body size (4 bytes) || body
//
// A frame whose code is not OK holds an error message, and ends the response. If it follows another frame of that
// response, it also ends the connection: only the caller knows whether the response was already complete, and an unread
// frame would shift every later response to the next call.
const (
	// bulkProtocol is the ALPN identifier.
	bulkProtocol    = "hush-bulk/1"
	frameHeaderSize = 5
	// minDirectSize is the size from which a part goes to TLS without a copy.
	minDirectSize = 32 << 10
)

// BulkConn is one end of a bulk connection. It is not safe for concurrent use.
type BulkConn struct {
	conn net.Conn
	// unsent is nil if every frame has been flushed.
	unsent *[]byte
	// writeError is the first failure of a write.
	writeError          error
	header, writeHeader [frameHeaderSize]byte
	// These describe the current call. They count the frames that have been started.
	readFrameCount, writtenFrameCount int
	remoteError                       error
}

// WriteFrame buffers or sends a frame whose body is prefix, followed by the concatenation of parts.
func (c *BulkConn) WriteFrame(prefix []byte, parts ...[]byte) error {
	c.appendFrame(codes.OK, prefix, parts)
	return c.writeError
}

// WriteUrgentFrame is WriteFrame, but sends prefix at once, and then lets other goroutines do the same. So the
// prefixes of concurrent responses precede all of their parts in the host's queues.
func (c *BulkConn) WriteUrgentFrame(prefix []byte, parts ...[]byte) error {
	c.appendHeader(codes.OK, prefix, parts)
	if err := c.Flush(); err != nil {
		return err
	}
	runtime.Gosched()
	c.appendBytes(parts...)
	return c.Flush()
}

func (c *BulkConn) appendFrame(code codes.Code, prefix []byte, parts [][]byte) {
	c.appendHeader(code, prefix, parts)
	c.appendBytes(parts...)
}

// appendHeader appends a frame up to the end of prefix.
func (c *BulkConn) appendHeader(code codes.Code, prefix []byte, parts [][]byte) {
	c.writtenFrameCount++
	size := len(prefix)
	for _, part := range parts {
		size += len(part)
	}
	c.writeHeader[0] = byte(code)
	binary.BigEndian.PutUint32(c.writeHeader[1:], uint32(size))
	c.appendBytes(c.writeHeader[:], prefix)
}

func (c *BulkConn) appendBytes(parts ...[]byte) {
	for _, part := range parts {
		if c.unsent == nil {
			c.unsent = plaintextBuffers.AcquireBuffer(0)
		}
		if len(part) >= minDirectSize || len(*c.unsent)+len(part) > writeBufferSize {
			c.sendUnsent(part)
		} else {
			appendBounded(c.unsent, part, writeBufferSize)
		}
	}
}

// Flush sends the buffered frames in one system call. After an error, every later write fails.
func (c *BulkConn) Flush() error {
	if c.unsent != nil {
		c.sendUnsent(nil)
	}
	return c.writeError
}

func (c *BulkConn) sendUnsent(suffix []byte) {
	if c.writeError == nil && len(*c.unsent)+len(suffix) > 0 {
		_ = c.conn.SetWriteDeadline(time.Now().Add(bulkWriteTimeout)) // It fails only if the write does.
		c.writeError = writeParts(c.conn, *c.unsent, suffix)
	}
	plaintextBuffers.ReleaseBuffer(c.unsent)
	c.unsent = nil
}

// ReadFrame returns the next frame's body, in a buffer from allocate, or the error that the peer sent.
func (c *BulkConn) ReadFrame(allocate func(size int) []byte) ([]byte, error) {
	return c.ReadUrgentFrame(allocate, nil)
}

// ReadUrgentFrame is ReadFrame. If the first read does not yield the whole body, it passes what it
// yields to inspect, which may be nil. After WriteUrgentFrame, that is normally the prefix.
func (c *BulkConn) ReadUrgentFrame(allocate func(size int) []byte, inspect func(start []byte)) ([]byte, error) {
	if _, err := io.ReadFull(c.conn, c.header[:]); err != nil {
		return nil, err
	}
	c.readFrameCount++
	code, size := codes.Code(c.header[0]), binary.BigEndian.Uint32(c.header[1:])
	if size > maxMessageSize {
		return nil, fmt.Errorf("bulk frame has %d bytes, the limit is %d", size, maxMessageSize)
	}
	body := allocate(int(size))
	var startSize int
	if inspect != nil && code == codes.OK {
		// A failure is repeated by the next read.
		if startSize, _ = c.conn.Read(body); startSize < len(body) {
			inspect(body[:startSize])
		}
	}
	if _, err := io.ReadFull(c.conn, body[startSize:]); err != nil {
		return nil, err
	}
	if code != codes.OK {
		c.remoteError = status.Error(code, string(body))
		return nil, c.remoteError
	}
	return body, nil
}
