package directory

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strconv"
)

var webSocketURLPattern = regexp.MustCompile(`^wss?://[a-z0-9.:\[\]-]{1,200}/?$`)

// WebSocketEndpoint is a parsed hushpb.Node.WebsocketUrl.
type WebSocketEndpoint struct {
	HostName, Port string
	IsSecure       bool
}

// ParseWebSocketURL accepts wss://HOST[:PORT]. It also accepts the scheme ws for a loopback host, which is the
// only one that a page from an HTTPS site may reach without TLS.
func ParseWebSocketURL(text string) (WebSocketEndpoint, error) {
	if parsed, err := url.Parse(text); err == nil && webSocketURLPattern.MatchString(text) {
		defaultPort := map[string]string{"ws": "80", "wss": "443"}[parsed.Scheme]
		endpoint := WebSocketEndpoint{HostName: parsed.Hostname(), Port: cmp.Or(parsed.Port(), defaultPort), IsSecure: parsed.Scheme == "wss"}
		isLoopback := endpoint.HostName == "localhost" || net.ParseIP(endpoint.HostName).IsLoopback()
		port, err := strconv.ParseUint(endpoint.Port, 10, 16)
		if err == nil && port > 0 && endpoint.HostName != "" && (endpoint.IsSecure || isLoopback) {
			return endpoint, nil
		}
	}
	return WebSocketEndpoint{}, fmt.Errorf("the WebSocket URL is %q, expected wss://HOST or wss://HOST:PORT in lower case", text)
}

// GetAddress returns the endpoint's host:port.
func (e WebSocketEndpoint) GetAddress() string { return net.JoinHostPort(e.HostName, e.Port) }
