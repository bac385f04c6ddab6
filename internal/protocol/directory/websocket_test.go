package directory

import (
	"net"
	"strings"
	"testing"
)

func TestParseWebSocketURL(t *testing.T) {
	for text, expected := range map[string]string{
		"wss://entry.example": "entry.example:443", "wss://entry.example:8443/": "entry.example:8443", "ws://[::1]:81": "[::1]:81",
		"ws://entry.example": "", "https://entry.example": "", "wss://entry.example/path": "", "wss://:443": "", "wss://a:0": "", "wss://a b": "",
	} {
		endpoint, err := ParseWebSocketURL(text)
		if (err == nil) != (expected != "") || err == nil && endpoint.GetAddress() != expected {
			t.Errorf("%q gives %+v and error %v, expected the address %q", text, endpoint, err, expected)
		}
	}
}

func FuzzParseWebSocketURL(f *testing.F) {
	f.Add("wss://entry.example:8443/")
	f.Fuzz(func(t *testing.T, text string) {
		if endpoint, err := ParseWebSocketURL(text); err == nil {
			if _, port, err := net.SplitHostPort(endpoint.GetAddress()); err == nil && port != endpoint.Port || strings.Contains(text, " ") {
				t.Errorf("%q gives %+v", text, endpoint)
			}
		}
	})
}
