package node

import (
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"

	"hushmarket.example/hush/internal/net/wstunnel"
	"hushmarket.example/hush/internal/protocol/directory"
)

const acmeDirectoryName = "acme"

// listenPublic also accepts WebSockets, if topology gives the node a URL for them. If that fails, the node
// still serves its direct connections: it may be a replica that its shard needs.
func (n *Node) listenPublic(topology *directory.Topology) (net.Listener, error) {
	address := n.getPublicListenAddress(topology)
	if address == "" {
		return nil, fmt.Errorf("node %s needs a public address", n.config.Name)
	}
	direct, err := n.config.Listen("tcp", address)
	webSocketURL := n.getWebSocketURL(topology)
	if err != nil || webSocketURL == "" {
		return direct, err
	}
	webSockets, config, err := n.listenForWebSockets(webSocketURL)
	if err != nil {
		n.config.Logger.Error("cannot accept WebSockets: correct node.toml and restart the node", "url", webSocketURL, "error", err)
		return direct, nil
	}
	return wstunnel.MergeListeners(direct, webSockets, config), nil
}

func (n *Node) getWebSocketURL(topology *directory.Topology) string {
	return topology.FindNode(n.config.Name).GetWebsocketUrl()
}

func (n *Node) listenForWebSockets(webSocketURL string) (listener net.Listener, config *tls.Config, err error) {
	endpoint, err := directory.ParseWebSocketURL(webSocketURL)
	if err != nil {
		return nil, nil, err
	}
	address := endpoint.GetAddress()
	if endpoint.IsSecure {
		source := n.config.WebSocketCertificate
		source.CacheDirectory, source.Logger = filepath.Join(n.config.DataDirectory, acmeDirectoryName), n.config.Logger
		if config, err = source.NewTLSConfig(endpoint.HostName); err != nil {
			return nil, nil, err
		}
		if net.ParseIP(endpoint.HostName) == nil && endpoint.HostName != "localhost" { // A machine often resolves its own name to loopback.
			address = ":" + endpoint.Port
		}
	}
	listener, err = n.config.Listen("tcp", resolveListenAddress(n.config.WebSocketListenAddress, address))
	return listener, config, err
}
