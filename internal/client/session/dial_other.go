//go:build !js

package session

import (
	"context"
	"net"

	"hushmarket.example/hush/internal/net/proxydial"
	"hushmarket.example/hush/internal/protocol/invite"
)

// dialReplica uses the member's proxy, if there is one.
func dialReplica(ctx context.Context, address string) (net.Conn, error) {
	return proxydial.DialContext(ctx, address)
}

// countDialRoundTrips returns how many round trips dialReplica may need.
func countDialRoundTrips() int {
	if proxydial.IsConfigured() {
		return 3
	}
	return 1
}

func listJoinAddresses(code invite.Code) ([]string, error) { return code.Addresses, nil }

func (*Shared) resolveAddress(address string) (string, error) { return address, nil }

// watchResumption returns a channel that never closes. Only a browser reports a wake-up or a change of network.
func watchResumption() <-chan struct{} { return nil }
