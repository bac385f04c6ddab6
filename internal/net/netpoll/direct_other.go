//go:build !linux || race

package netpoll

import "net"

// BypassScheduler returns conn. The race detector learns the order of a write and a read only from package syscall.
func BypassScheduler(conn net.Conn) net.Conn { return conn }
