package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A link is idle for most of a round, and then carries a burst for whose last byte the whole round waits. The
// kernel's defaults suit long flows instead. journal/forward-pass.md has each option's gain.
const (
	// congestionControl keeps its window through idle periods and random loss. Loss-based algorithms
	// restart from 10 packets in every round, unless a sysctl says otherwise.
	congestionControl = "bbr"
	// minRetransmissionTimeout replaces 200 ms, on Linux 6.15 and later. The kernel adds it to the round trip.
	minRetransmissionTimeout = 30 * time.Millisecond
	// receiveWindowSize lets a burst arrive in one round trip, also while its reader computes.
	receiveWindowSize = 2 << 20
)

// tuneSocket sets the options of a connection to another node. A system that lacks or forbids an option keeps its default.
func tuneSocket(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
		// The kernel grows the buffer to hold the low-water mark, and keeps that size. SO_RCVBUF would end the
		// buffer's automatic growth, at a size that is 208 KiB on most systems.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, receiveWindowSize)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

// setUserTimeout makes the kernel abort socket once sent bytes stay unacknowledged for connectTimeout. Retransmissions
// back off exponentially, so the connection would otherwise stay silent for as long again as an outage has lasted.
func setUserTimeout(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		// After an error, the keepalive timeout still applies.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(connectTimeout.Milliseconds()))
	})
}

// controlSocket does nothing if socket is closed or has no descriptor.
func controlSocket(socket net.Conn, control func(descriptor int)) {
	if system, isSystem := socket.(syscall.Conn); isSystem {
		if raw, err := system.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}
