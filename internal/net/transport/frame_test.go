package transport

import (
	"bytes"
	"net"
	"testing"

	"google.golang.org/grpc/codes"
)

type recordedConn struct {
	net.Conn
	reader *bytes.Reader
}

func (c recordedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 2, 7, 8, 9})
	f.Add([]byte{byte(codes.Aborted), 0, 0, 0, 1, 'x'})
	f.Add([]byte{0, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		conn := &BulkConn{conn: recordedConn{reader: bytes.NewReader(encoded)}}
		body, err := conn.ReadFrame(func(size int) []byte {
			if size > maxMessageSize {
				t.Fatalf("allocated %d bytes, the limit is %d", size, maxMessageSize)
			}
			return make([]byte, size)
		})
		if conn.appendFrame(codes.OK, body, nil); err == nil && !bytes.HasPrefix(encoded, *conn.unsent) {
			t.Error("the frame did not survive a round trip")
		}
	})
}
