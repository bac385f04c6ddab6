package node

import "testing"

func TestResolveListenAddress(t *testing.T) {
	for _, test := range []struct{ configured, inTopology, expected string }{
		{"", "entry.example.org:7401", "entry.example.org:7401"},
		{":", "entry.example.org:8443", ":8443"},
		{"[::1]:", "entry.example.org:8443", "[::1]:8443"},
		{":7401", "entry.example.org:443", ":7401"},
		{":", "", ""},
	} {
		if address := resolveListenAddress(test.configured, test.inTopology); address != test.expected {
			t.Errorf("the address is %q for %+v", address, test)
		}
	}
}
