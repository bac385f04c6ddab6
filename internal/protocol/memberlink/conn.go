// Package memberlink implements what both ends of the link between a member and the entry share:
// the framed TLS connection, the signature in Hello, and submission digests and receipts.
// docs/entry.md specifies the formats.
//
// Frames may follow Hello without waiting for Welcome. The entry pushes new topologies, directories, warnings and slot
// allowances. A member's delay is its time to a receipt minus ServerFrame.submission_age_ms.
package memberlink

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/bytepool"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/live"
)

// Numbers fixed by the protocol.
const (
	// Protocol is the ALPN name, and so the version, of the link.
	Protocol = "hush-member/1"
	// MaxMissingDirectoryCount bounds Welcome.MissingDirectorySerials.
	MaxMissingDirectoryCount = 8
	// MaxClientFrameSize bounds an encoded ClientFrame.
	MaxClientFrameSize = 128 << 10
	// MaxServerFrameSize bounds an encoded ServerFrame.
	MaxServerFrameSize = 4 << 20
	// MaxLiveClientFrameSize bounds an encoded LiveClientFrame.
	MaxLiveClientFrameSize = 4 << 10
	// MaxLiveServerFrameSize bounds an encoded LiveServerFrame.
	MaxLiveServerFrameSize = 1 << 20
	// MaxIndexDelayRounds bounds Submission.index_delay_ms.
	MaxIndexDelayRounds = 16

	headerSize = 4
)

// ErrMalformedFrame is wrapped by the error for a frame that is too large or does not decode.
var ErrMalformedFrame = errors.New("malformed frame")

// bufferPool lends a buffer for the duration of one frame, so that an idle connection holds none.
var bufferPool bytepool.Pool

// Conn carries length-prefixed protobuf frames. One goroutine may read while any number write.
// After an error other than netpoll.ErrWouldBlock, the connection must be closed.
type Conn struct {
	stream *tls.Conn
	// ReadLimit is the size of the largest frame that ReadFrame accepts. Only the reader may change it.
	ReadLimit int
	partial   partialFrame
}

// Dial connects to the entry replica at address.
func Dial(ctx context.Context, address string, entryKey ed25519.PublicKey) (*Conn, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return NewClient(ctx, raw, entryKey)
}

// NewClient runs the member's side of the handshake. It accepts only a node certified by entryKey,
// the entry's identity key. It closes raw on failure.
func NewClient(ctx context.Context, raw net.Conn, entryKey ed25519.PublicKey) (*Conn, error) {
	return newClient(ctx, raw, entryKey, Protocol, MaxServerFrameSize)
}

// NewLiveClient is NewClient for a live connection, whose frames are LiveClientFrame and LiveServerFrame.
// The handshake with a node that has no front fails.
func NewLiveClient(ctx context.Context, raw net.Conn, entryKey ed25519.PublicKey) (*Conn, error) {
	return newClient(ctx, raw, entryKey, live.Protocol, MaxLiveServerFrameSize)
}

func newClient(ctx context.Context, raw net.Conn, entryKey ed25519.PublicKey, protocol string, readLimit int) (*Conn, error) {
	return runHandshake(ctx, tls.Client, raw, identitytls.NewClientTLSConfig(entryKey, ""), readLimit, protocol)
}

// NewServer runs the entry's side of the handshake, for either kind of connection. It closes raw on failure.
func NewServer(ctx context.Context, raw net.Conn, certificate tls.Certificate) (*Conn, error) {
	return runHandshake(ctx, tls.Server, raw, identitytls.NewPublicTLSConfig(certificate), MaxClientFrameSize, Protocol, live.Protocol)
}

// IsLive reports whether the handshake chose live.Protocol.
func (c *Conn) IsLive() bool { return c.stream.ConnectionState().NegotiatedProtocol == live.Protocol }

func runHandshake(ctx context.Context, secure func(net.Conn, *tls.Config) *tls.Conn, raw net.Conn, config *tls.Config, readLimit int, protocols ...string) (*Conn, error) {
	config.NextProtos = protocols
	// crypto/tls makes one system call per record, and would start with records of one TCP segment.
	config.DynamicRecordSizingDisabled = true
	conn := &Conn{stream: secure(raw, config), ReadLimit: readLimit}
	err := conn.stream.HandshakeContext(ctx)
	if err == nil && !slices.Contains(protocols, conn.stream.ConnectionState().NegotiatedProtocol) {
		err = fmt.Errorf("peer does not support protocol %s", protocols[0])
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// ReadFrame decodes the next frame into message. It returns io.EOF if the peer closed between frames.
// After netpoll.ErrWouldBlock, the next call continues the frame.
func (c *Conn) ReadFrame(message proto.Message) error {
	return c.partial.readFrame(c.stream, c.ReadLimit, func(body []byte) error { return proto.Unmarshal(body, message) })
}

// partialFrame holds the bytes that have been read of the next frame.
type partialFrame struct {
	header       [headerSize]byte
	headerLength int
	// body is from bufferPool. It is nil until header is complete.
	body *[]byte
}

func (f *partialFrame) readFrame(reader io.Reader, sizeLimit int, decode func([]byte) error) error {
	err := f.readRemainder(reader, sizeLimit)
	if err != nil {
		if f.headerLength > 0 && errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		}
		return err
	}
	if err = decode(*f.body); err != nil {
		err = fmt.Errorf("%w: %w", ErrMalformedFrame, err)
	}
	bufferPool.ReleaseBuffer(f.body)
	*f = partialFrame{}
	return err
}

func (f *partialFrame) readRemainder(reader io.Reader, sizeLimit int) error {
	count, err := io.ReadFull(reader, f.header[f.headerLength:])
	if f.headerLength += count; err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint32(f.header[:]))
	if size > int64(sizeLimit) {
		return fmt.Errorf("%w: size %d exceeds the limit of %d bytes", ErrMalformedFrame, size, sizeLimit)
	}
	if f.body == nil {
		f.body = bufferPool.AcquireBuffer(int(size))
	}
	body := *f.body
	count, err = io.ReadFull(reader, body[len(body):size])
	*f.body = body[:len(body)+count]
	return err
}

// WriteFrame sends each message as a frame, in one system call for every 16 KiB.
func (c *Conn) WriteFrame(messages ...proto.Message) (err error) {
	buffer := bufferPool.AcquireBuffer(0)
	defer bufferPool.ReleaseBuffer(buffer)
	encoded := *buffer
	for _, message := range messages {
		start := len(encoded)
		encoded = append(encoded, make([]byte, headerSize)...)
		if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded, message); err != nil {
			return err
		}
		binary.BigEndian.PutUint32(encoded[start:], uint32(len(encoded)-start-headerSize))
	}
	*buffer = encoded
	_, err = c.stream.Write(encoded)
	return err
}

// SetReadDeadline sets the deadline of current and future ReadFrame calls.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.stream.SetReadDeadline(deadline) }

// SetWriteDeadline sets the deadline of current and future WriteFrame calls.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.stream.SetWriteDeadline(deadline) }

// Close closes the socket, which interrupts reads and writes. It never blocks: it sends no TLS
// closure alert, because frames carry their own lengths.
func (c *Conn) Close() error { return c.stream.NetConn().Close() }
