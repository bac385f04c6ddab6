package client

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// TestMain runs the -short tier in GOMAXPROCS processes, because most tests are sequential simulations that use one core.
// That tier omits the examples: each starts a network, and an example cannot skip itself.
func TestMain(m *testing.M) {
	flag.Parse()
	hasSelection := false
	flag.Visit(func(set *flag.Flag) {
		hasSelection = hasSelection || regexp.MustCompile(`^test\.(run|skip|list|bench|fuzz|coverprofile)$`).MatchString(set.Name)
	})
	if !testing.Short() || hasSelection {
		m.Run()
	} else if err := runTestShards(runtime.GOMAXPROCS(0)); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
}

func runTestShards(shardCount int) error {
	listing, err := exec.Command(os.Args[0], "-test.list=^(Test|Fuzz)").Output()
	if err != nil {
		return err
	}
	shards := make([][]string, shardCount)
	for index, name := range strings.Fields(string(listing)) {
		shards[index%shardCount] = append(shards[index%shardCount], name)
	}
	var processes errgroup.Group
	for _, names := range shards {
		processes.Go(func() error {
			command := exec.Command(os.Args[0], os.Args[1:]...)
			command.Args = append(command.Args, "-test.testlogfile=", "-test.run=^("+strings.Join(names, "|")+")$")
			output, err := command.CombinedOutput()
			fmt.Print(strings.TrimSuffix(string(output), "PASS\n"))
			return err
		})
	}
	return processes.Wait()
}

func skipIfShort(t *testing.T, reason string) {
	t.Helper()
	if testing.Short() {
		t.Skip(reason)
	}
}
