package provision

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestBundleForAHostNameFixesNoPort(t *testing.T) {
	d, _ := createNetwork(t, Shape{})
	config := testutil.RequireValue(LoadNodeConfig(testutil.RequireValue(d.WriteBundle(t.TempDir(), "hop1-1", "data", DefaultAdminAddress))))
	if config.ListenAddress != ":" || config.PublicListenAddress != ":" {
		t.Errorf("the listen addresses are %q and %q, expected all interfaces and no port", config.ListenAddress, config.PublicListenAddress)
	}
}
