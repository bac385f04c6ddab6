package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"hushmarket.example/hush/internal/testutil"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"hush-bench": main})
}

// evaluateCondition defines [tun], which holds if this user may create the device of network.sites.
func evaluateCondition(name string) (bool, error) {
	if name != "tun" {
		return false, fmt.Errorf("the condition is %q, expected tun", name)
	}
	device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	return err == nil && device.Close() == nil, nil
}

func TestScripts(t *testing.T) {
	testutil.SkipInQuickTier(t, "the scripts start networks")
	testscript.Run(t, testscript.Params{Dir: "testdata", Condition: evaluateCondition, Setup: func(env *testscript.Env) error {
		size := testutil.ClusterLarge
		if filepath.Base(env.WorkDir) == "script-sites" {
			size = testutil.ClusterSole // Its limit on the gap in delivery holds only while the network gets a core.
		}
		env.Defer(testutil.AcquireClusterSlots(size))
		workloads, err := filepath.Abs("../../workloads")
		env.Setenv("WORKLOADS", workloads)
		return err
	}})
}
