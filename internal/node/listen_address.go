package node

import (
	"cmp"
	"net"
	"strings"
)

// resolveListenAddress returns the address to bind. configured may be empty, or omit its port, and inTopology supplies the rest.
func resolveListenAddress(configured, inTopology string) string {
	if !strings.HasSuffix(configured, ":") {
		return cmp.Or(configured, inTopology)
	}
	_, port, err := net.SplitHostPort(inTopology)
	if err != nil {
		return "" // The node has no such address.
	}
	return configured + port
}
