package session

import (
	"context"
	"fmt"
	"net"
	"strings"

	"hushmarket.example/hush/internal/net/browsersocket"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/invite"
)

// dialReplica takes a result of resolveAddress.
func dialReplica(ctx context.Context, webSocketURL string) (net.Conn, error) {
	return browsersocket.Dial(ctx, webSocketURL)
}

func watchResumption() <-chan struct{} { return browsersocket.WatchResumption() }

// countDialRoundTrips counts TCP, TLS and the HTTP upgrade.
func countDialRoundTrips() int { return 3 }

func listJoinAddresses(code invite.Code) ([]string, error) {
	if len(code.WebSocketURLs) == 0 {
		return nil, ErrNoBrowserAccess
	}
	return code.WebSocketURLs, nil
}

// resolveAddress returns the WebSocket URL of the entry node at a public address. A URL from an invite code resolves to itself.
func (s *Shared) resolveAddress(address string) (string, error) {
	if strings.Contains(address, "://") {
		return address, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.store != nil {
		for _, node := range s.store.Topology(directory.Entry).Nodes {
			if node.PublicAddress == address && node.WebsocketUrl != "" {
				return node.WebsocketUrl, nil
			}
		}
	}
	return "", fmt.Errorf("the entry node at %s accepts no WebSockets", address)
}
