package main

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"hush": main})
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("HUSH_PASSPHRASE", "test passphrase")
			env.Defer(func() {
				// A script that fails leaves its detached cluster running. One that has none makes this fail.
				_ = exec.Command("hush", "cluster", "down", "--dir", filepath.Join(env.WorkDir, "network")).Run()
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"capture": captureOutput},
	})
}

// captureOutput implements "capture VARIABLE REGEXP", which saves the first group of the last match in stdout.
func captureOutput(script *testscript.TestScript, _ bool, arguments []string) {
	matches := regexp.MustCompile(arguments[1]).FindAllStringSubmatch(script.ReadFile("stdout"), -1)
	if len(matches) == 0 {
		script.Fatalf("stdout has no match for %s", arguments[1])
	}
	script.Setenv(arguments[0], matches[len(matches)-1][1])
}
