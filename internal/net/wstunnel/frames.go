package wstunnel

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/gobwas/ws"

	"hushmarket.example/hush/internal/base/bytepool"
)

var errTextFrame = errors.New("the peer has sent a text frame, expected binary frames")

// frameBuffers lends a buffer for the duration of one write, so that an idle connection holds none.
var frameBuffers bytepool.Pool

// frameStream is one side of the payload of binary frames. After a temporary error of carrier, the next Read
// continues the frame, so a poller can drive it. One goroutine may read while any number write.
type frameStream struct {
	carrier io.ReadWriter
	prefix  replayReader
	// Only the reader uses state, which adds ws.StateFragmented to side.
	side, state ws.State
	// header is that of the newest data frame, of whose payload offset bytes have been read.
	header ws.Header
	offset int64
	// writeMutex guards isCloseSent, after which RFC 6455 allows no frame.
	writeMutex  sync.Mutex
	isCloseSent bool
}

// newFrameStream takes ws.StateServerSide or ws.StateClientSide.
func newFrameStream(carrier io.ReadWriter, side ws.State) *frameStream {
	return &frameStream{carrier: carrier, prefix: replayReader{source: carrier}, side: side, state: side}
}

// Read returns io.EOF after a close frame.
func (s *frameStream) Read(buffer []byte) (int, error) {
	for s.offset == s.header.Length {
		if err := s.readPrefix(); err != nil {
			return 0, err
		}
	}
	size, err := s.carrier.Read(buffer[:min(int64(len(buffer)), s.header.Length-s.offset)])
	ws.Cipher(buffer[:size], s.header.Mask, int(s.offset%int64(len(s.header.Mask))))
	s.offset += int64(size)
	return size, err
}

// readPrefix consumes the header of a data frame, or a whole control frame.
func (s *frameStream) readPrefix() error {
	s.prefix.offset = 0
	header, err := ws.ReadHeader(&s.prefix)
	if err = cmp.Or(err, ws.CheckHeader(header, s.state)); err != nil {
		return err
	}
	switch header.OpCode {
	case ws.OpText:
		return errTextFrame
	case ws.OpBinary, ws.OpContinuation:
		if s.header, s.offset, s.state = header, 0, s.side; !header.Fin {
			s.state |= ws.StateFragmented
		}
	default:
		if err := s.answerControlFrame(header); err != nil {
			return err
		}
	}
	s.prefix.saved = s.prefix.saved[:0]
	return nil
}

func (s *frameStream) answerControlFrame(header ws.Header) error {
	payload := make([]byte, header.Length)
	if _, err := io.ReadFull(&s.prefix, payload); err != nil {
		return err
	}
	ws.Cipher(payload, header.Mask, 0)
	switch header.OpCode {
	case ws.OpPing:
		return s.writeFrame(ws.NewPongFrame(payload))
	case ws.OpClose:
		_ = s.writeFrame(ws.NewCloseFrame(nil)) // The stream ends either way.
		return io.EOF
	default:
		return nil
	}
}

func (s *frameStream) Write(data []byte) (int, error) {
	if err := s.writeFrame(ws.NewBinaryFrame(data)); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeFrame makes one write, so that concurrent frames do not interleave.
func (s *frameStream) writeFrame(frame ws.Frame) error {
	if s.side.ClientSide() {
		frame = ws.MaskFrame(frame)
	}
	buffer := frameBuffers.AcquireBuffer(ws.MaxHeaderSize + len(frame.Payload))
	defer frameBuffers.ReleaseBuffer(buffer)
	encoded := bytes.NewBuffer(*buffer)
	if err := ws.WriteFrame(encoded, frame); err != nil {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isCloseSent {
		return net.ErrClosed
	}
	s.isCloseSent = frame.Header.OpCode == ws.OpClose
	_, err := s.carrier.Write(encoded.Bytes())
	return err
}

// replayReader saves what it reads from source, so that a parser that was interrupted can start again at offset 0.
type replayReader struct {
	source io.Reader
	saved  []byte
	offset int
}

func (r *replayReader) Read(buffer []byte) (size int, err error) {
	if size = copy(buffer, r.saved[r.offset:]); size == 0 {
		size, err = r.source.Read(buffer)
		r.saved = append(r.saved, buffer[:size]...)
	}
	r.offset += size
	return size, err
}
