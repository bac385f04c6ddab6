package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// setUserTimeout makes the kernel abort socket once sent bytes stay unacknowledged for connectTimeout. Retransmissions
// back off exponentially, so the connection would otherwise stay silent for as long again as an outage has lasted.
func setUserTimeout(socket net.Conn) {
	if system, isSystem := socket.(syscall.Conn); isSystem {
		if raw, err := system.SyscallConn(); err == nil {
			// After an error, the keepalive timeout still applies.
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(connectTimeout.Milliseconds()))
			})
		}
	}
}
