//go:build !linux

package netpoll

import (
	"errors"
	"net"
	"os"
	"time"
)

// Poller has no state on this system, where each Socket blocks in Read.
type Poller struct{}

// Serve returns the result of readAvailable, whose reads never return ErrWouldBlock.
func (*Poller) Serve(socket *Socket, readAvailable func() error) error {
	_ = socket.SetReadDeadline(time.Time{}) // It fails only if the read does.
	return readAvailable()
}

func findDescriptor(net.Conn) int { return noDescriptor }

// These functions are unreachable, because no Socket has a descriptor.

func readDescriptor(int, []byte) (int, error)  { return 0, errors.ErrUnsupported }
func writeDescriptor(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
func openRuntimeFile(int) (*os.File, error)    { return nil, errors.ErrUnsupported }
func closeDescriptor(int)                      {}
