//go:build !linux

package netpoll

import (
	"errors"
	"net"
	"os"
)

// Poller has no state on this system, where each Socket has its own goroutine.
type Poller struct{}

func (*Poller) startPolling(*Socket, func() error, func(error)) error { return errors.ErrUnsupported }

func findDescriptor(net.Conn) int { return noDescriptor }

// These functions are unreachable, because no Socket has a descriptor.

func readDescriptor(int, []byte) (int, error)  { return 0, errors.ErrUnsupported }
func writeDescriptor(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
func openRuntimeFile(int) (*os.File, error)    { return nil, errors.ErrUnsupported }
func flushAck(int)                             {}
func closeDescriptor(int)                      {}
