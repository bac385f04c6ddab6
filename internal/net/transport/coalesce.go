package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc/credentials"

	"hushmarket.example/hush/internal/base/bytepool"
)

// crypto/tls makes one system call, and so sends at least one packet, for each record of 16 KiB. The
// wrappers here, one below TLS and one above, turn the records of one write into one call for each batchSize.
//
//	gRPC or BulkConn ─▶ coalescingConn ─▶ tls.Conn ─▶ recordConn ─▶ socket

// batchSize holds the records of a chunk of shares, and stays in a core's cache.
const batchSize = 288 << 10

// maxShortWriteSize is the size up to which a buffer of these pools grows in steps.
const maxShortWriteSize = 16 << 10

var batchBuffers, plaintextBuffers bytepool.Pool

// appendBounded appends data to a buffer that never exceeds maxSize. The steps of append would allocate five times that.
func appendBounded(buffer *[]byte, data []byte, maxSize int) {
	if len(*buffer)+len(data) > maxShortWriteSize && cap(*buffer) < maxSize {
		*buffer = append(make([]byte, 0, maxSize), *buffer...)
	}
	*buffer = append(*buffer, data...)
}

// partWriter is a connection that can send the concatenation of two slices without copying them together.
type partWriter interface {
	writeParts(first, second []byte) error
}

func writeParts(conn net.Conn, first, second []byte) error {
	if writer, isPartWriter := conn.(partWriter); isPartWriter {
		return writer.writeParts(first, second)
	}
	_, err := conn.Write(slices.Concat(first, second))
	return err
}

// recordConn buffers reads. It buffers writes between startBatch and flushBatch.
type recordConn struct {
	net.Conn
	reader *bufio.Reader

	// mutex is held during each write, because TLS also writes from Read and Close, and records must stay in order.
	mutex sync.Mutex
	// batch is nil outside a batch.
	batch *[]byte
}

func newRecordConn(socket net.Conn) *recordConn {
	return &recordConn{Conn: socket, reader: bufio.NewReaderSize(socket, readBufferSize)}
}

func (c *recordConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *recordConn) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(record)
	}
	if len(*c.batch)+len(record) > batchSize {
		if _, err := c.Conn.Write(*c.batch); err != nil {
			return 0, err
		}
		*c.batch = (*c.batch)[:0]
	}
	appendBounded(c.batch, record, batchSize)
	return len(record), nil
}

func (c *recordConn) startBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = batchBuffers.AcquireBuffer(0) // It grows with use, so a miss of the pool costs a short write little.
}

func (c *recordConn) flushBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.Conn.Write(*c.batch)
	batchBuffers.ReleaseBuffer(c.batch)
	c.batch = nil
	return err
}

// coalescingConn is a TLS connection over records.
type coalescingConn struct {
	net.Conn
	records *recordConn
	// mutex allows one batch at a time.
	mutex sync.Mutex
}

func (c *coalescingConn) Write(plaintext []byte) (int, error) {
	if err := c.writeParts(plaintext, nil); err != nil {
		return 0, err
	}
	return len(plaintext), nil
}

func (c *coalescingConn) writeParts(first, second []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.records.startBatch()
	_, err := c.Conn.Write(first)
	if err == nil && len(second) > 0 {
		_, err = c.Conn.Write(second)
	}
	if err = cmp.Or(err, c.records.flushBatch()); err != nil {
		c.records.Close() // TLS has counted the records as sent.
	}
	return err
}

// Close closes the socket, which interrupts a blocked Write. A TLS closure alert would wait behind that
// Write, and is not needed because HTTP/2 and bulk frames carry their own lengths.
func (c *coalescingConn) Close() error { return c.records.Close() }

type coalescingCredentials struct {
	credentials.TransportCredentials
}

func newCredentials(config *tls.Config) credentials.TransportCredentials {
	return coalescingCredentials{credentials.NewTLS(config)}
}

func (c coalescingCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return wrapHandshake(socket, func(records net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return c.TransportCredentials.ClientHandshake(ctx, authority, records)
	})
}

func (c coalescingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return wrapHandshake(socket, c.TransportCredentials.ServerHandshake)
}

func (c coalescingCredentials) Clone() credentials.TransportCredentials {
	return coalescingCredentials{c.TransportCredentials.Clone()}
}

func wrapHandshake(socket net.Conn, runHandshake func(net.Conn) (net.Conn, credentials.AuthInfo, error)) (net.Conn, credentials.AuthInfo, error) {
	records := newRecordConn(socket)
	secured, authInfo, err := runHandshake(records)
	if err != nil {
		return nil, nil, err
	}
	return &coalescingConn{Conn: secured, records: records}, authInfo, nil
}
