package main

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestMain(m *testing.M) {
	testutil.SetMinParallelism(4)
	testscript.Main(m, map[string]func(){"hush": main})
}

func TestScripts(t *testing.T) {
	testutil.SkipInQuickTier(t, "the scripts start networks")
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("HUSH_PASSPHRASE", "test passphrase")
			env.Setenv("LATIN1_TEXT", "caf\xe9")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"acquire-cluster-slot": acquireClusterSlot, "start-unreplicated-cluster": startUnreplicatedCluster,
			"capture": captureOutput, "wait-output": waitForOutput, "cmp-report": compareReports,
			"extract-release": extractRelease, "save-utf16": saveAsUTF16, "save-windows-1252": saveAsWindows1252,
			"save-photo": savePhoto, "save-zeros": saveZeros,
		},
	})
}

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if command := commands[0]; command.Short == "" || !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%s has summary %q and example %q, expected a summary and an example of the command", command.CommandPath(), command.Short, command.Example)
		}
	}
}

// acquireClusterSlot implements "acquire-cluster-slot [small]", which precedes the start of a cluster. A small one is unreplicated.
func acquireClusterSlot(script *testscript.TestScript, _ bool, arguments []string) {
	size := testutil.ClusterLarge
	if slices.Contains(arguments, "small") {
		size = testutil.ClusterSmall
	}
	deferClusterStop(script, testutil.AcquireClusterSlots(size))
}

// startUnreplicatedCluster implements "start-unreplicated-cluster", for scripts that test only members' and moderators' commands.
func startUnreplicatedCluster(script *testscript.TestScript, _ bool, _ []string) {
	deferClusterStop(script, testutil.AcquireClusterSlots(testutil.ClusterSmall))
	script.Check(script.Exec("hush", "cluster", "up", "--dir", "network", "--detach", "--control-replicas", "1", "--round-interval-ms", "250"))
}

func deferClusterStop(script *testscript.TestScript, releaseSlot func()) {
	script.Defer(func() {
		// The cluster is detached, and so outlives the script. Without a cluster, this command fails.
		_ = exec.Command("hush", "cluster", "down", "--dir", script.MkAbs("network")).Run()
		releaseSlot()
	})
}

// waitForOutput implements "wait-output REGEXP COMMAND...", which repeats the command until its stdout matches.
func waitForOutput(script *testscript.TestScript, _ bool, arguments []string) {
	pattern := regexp.MustCompile(arguments[0])
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if script.Exec(arguments[1], arguments[2:]...) == nil && pattern.MatchString(script.ReadFile("stdout")) {
			return
		}
	}
	script.Fatalf("timed out waiting for stdout to match %s", pattern)
}

// captureOutput implements "capture VARIABLE REGEXP", which saves the first group of the last match in stdout.
func captureOutput(script *testscript.TestScript, _ bool, arguments []string) {
	matches := regexp.MustCompile(arguments[1]).FindAllStringSubmatch(script.ReadFile("stdout"), -1)
	if len(matches) == 0 {
		script.Fatalf("stdout has no match for %s", arguments[1])
	}
	script.Setenv(arguments[0], matches[len(matches)-1][1])
}

// compareReports implements "cmp-report NEW OLD". NEW must be a version 2 export of the version 1 report in OLD.
func compareReports(script *testscript.TestScript, _ bool, arguments []string) {
	report, attachments := reportwire.ParseFile([]byte(script.ReadFile(arguments[0])))
	if string(report) != script.ReadFile(arguments[1]) || attachments.GetDirectory() == nil {
		script.Fatalf("%s does not hold the report in %s and its directory", arguments[0], arguments[1])
	}
}
