// Package proxydial opens TCP connections through the proxy that the environment names.
//
// The first variable that is set, of ALL_PROXY, all_proxy, HTTPS_PROXY and https_proxy, holds a URL with the scheme socks5, socks5h,
// http or https. The proxy resolves every host name. If it fails or its URL is invalid, so does the connection.
// Only the hosts in NO_PROXY are dialed directly and, as in net/http, loopback hosts if the proxy is an HTTP proxy.
package proxydial

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	"golang.org/x/net/proxy"
)

// direct disables TCP keepalives, because its callers send pings.
var direct = &net.Dialer{KeepAlive: -1}

func findVariable() (name, value string) {
	for _, name := range []string{"ALL_PROXY", "all_proxy", "HTTPS_PROXY", "https_proxy"} {
		if value := strings.TrimSpace(os.Getenv(name)); value != "" {
			return name, value
		}
	}
	return "", ""
}

// IsConfigured reports whether the environment names a proxy.
func IsConfigured() bool {
	name, _ := findVariable()
	return name != ""
}

// DialContext connects to the host:port address. Its errors omit the proxy's URL, which may hold a password.
func DialContext(ctx context.Context, address string) (net.Conn, error) {
	name, value := findVariable()
	exemptHosts := strings.TrimSpace(cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy")))
	if name == "" || exemptHosts == "*" {
		return direct.DialContext(ctx, "tcp", address)
	}
	if !strings.Contains(value, "://") {
		value = "http://" + value
	}
	proxyURL, err := url.Parse(value)
	if err != nil || proxyURL.Hostname() == "" {
		return nil, fmt.Errorf("the proxy variable %s is not a URL, expected a value such as socks5h://127.0.0.1:9050", name)
	}
	var dialer proxy.Dialer
	if proxyURL.Scheme == "http" || proxyURL.Scheme == "https" {
		dialer, exemptHosts = tunnelDialer{proxyURL}, exemptHosts+",localhost,127.0.0.0/8,::1"
	} else if dialer, err = proxy.FromURL(proxyURL, direct); err != nil {
		return nil, fmt.Errorf("the proxy variable %s has the scheme %q, expected socks5h, socks5, http or https", name, proxyURL.Scheme)
	}
	perHost := proxy.NewPerHost(dialer, direct)
	perHost.AddFromString(exemptHosts)
	conn, err := perHost.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("with the proxy in %s: %w", name, err)
	}
	return conn, nil
}
