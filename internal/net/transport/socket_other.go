//go:build !linux

package transport

import "net"

func tuneSocket(net.Conn) {}

func setUserTimeout(net.Conn) {}
