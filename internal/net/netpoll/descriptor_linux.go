package netpoll

import (
	"errors"
	"io"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// findDescriptor returns a number that is valid until conn is closed.
func findDescriptor(conn net.Conn) int {
	descriptor := noDescriptor
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		if rawConn, err := tcpConn.SyscallConn(); err == nil {
			_ = rawConn.Control(func(number uintptr) { descriptor = int(number) })
		}
	}
	return descriptor
}

// transferBytes runs recvfrom or sendto without an address. Neither blocks, so it bypasses the
// scheduler, which would otherwise move the goroutine's processor to another thread during a slow call.
func transferBytes(trap uintptr, descriptor int, buffer []byte) (int, error) {
	size, _, errno := unix.RawSyscall6(trap, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(size), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, ErrWouldBlock
	default:
		return 0, errno
	}
}

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	size, err := transferBytes(unix.SYS_RECVFROM, descriptor, buffer)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

// writeDescriptor returns a short size without an error if the kernel's buffer is full.
func writeDescriptor(descriptor int, data []byte) (int, error) {
	size, err := transferBytes(unix.SYS_SENDTO, descriptor, data)
	if errors.Is(err, ErrWouldBlock) {
		return 0, nil
	}
	return size, err
}

// flushAck leaves the socket in the mode that delays acknowledgements. Neither call blocks, and an error costs only a packet.
func flushAck(descriptor int) {
	for _, isQuick := range [...]int32{1, 0} {
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK,
			uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
	}
}

func closeDescriptor(descriptor int) { unix.Close(descriptor) }

// openRuntimeFile returns a duplicate of a non-blocking descriptor, which waits in the runtime's
// poller. While it is open, every event on descriptor wakes a thread.
func openRuntimeFile(descriptor int) (*os.File, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(duplicate), "socket"), nil
}
