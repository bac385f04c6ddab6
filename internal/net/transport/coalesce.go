package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"

	"hushmarket.example/hush/internal/base/bytepool"
)

// crypto/tls makes one system call, and so sends at least one packet, for each record of 16 KiB. The
// wrappers here, one below TLS and one above, turn all records of one write into one call.
//
//	gRPC or BulkConn ─▶ coalescingConn ─▶ tls.Conn ─▶ recordConn ─▶ socket

var writeBuffers bytepool.Pool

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
	*c.batch = append(*c.batch, record...)
	return len(record), nil
}

func (c *recordConn) startBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = writeBuffers.AcquireBuffer(0)
}

func (c *recordConn) flushBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.Conn.Write(*c.batch)
	writeBuffers.ReleaseBuffer(c.batch)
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.records.startBatch()
	size, err := c.Conn.Write(plaintext)
	if err := c.records.flushBatch(); err != nil {
		c.records.Close() // TLS has counted the records as sent.
		return 0, err
	}
	return size, err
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
