package main

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"hushmarket.example/hush/internal/testutil"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"hush-bench": main})
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{Dir: "testdata", Setup: func(env *testscript.Env) error {
		env.Defer(testutil.AcquireClusterSlot())
		workloads, err := filepath.Abs("../../workloads")
		env.Setenv("WORKLOADS", workloads)
		return err
	}})
}
