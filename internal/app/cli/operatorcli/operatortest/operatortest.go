// Package operatortest takes the steps of docs/operations.md, in one directory for each of six operators.
package operatortest

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/cli/operatorcli"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "hush", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(operatorcli.NewCommands()...)
	return root
}

// RunTests is the TestMain of a package whose test binary also runs its nodes.
func RunTests(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(cli.Execute(newRootCommand()))
	}
	os.Setenv("GOMAXPROCS", "2") // For the nodes, of which a hundred share the machine.
	m.Run()
}

// ExecuteCommand runs an operator's command in this process, and returns its standard output.
func ExecuteCommand(ctx context.Context, errorOutput io.Writer, arguments []string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(errorOutput)
	err := root.ExecuteContext(ctx)
	return output.String(), err
}

// Network has operators that share only their public files.
type Network struct {
	Root   string
	Groups []string
	// AdminAddresses has an entry for each started node, by name.
	AdminAddresses map[string]string
	t              *testing.T
}

func (n *Network) runCommand(arguments ...string) string {
	n.t.Helper()
	output, err := ExecuteCommand(n.t.Context(), n.t.Output(), arguments)
	if err != nil {
		n.t.Fatalf("hush %v: %v", arguments, err)
	}
	return output
}

// GetDirectory returns the directory of group's operator.
func (n *Network) GetDirectory(group string) string {
	return filepath.Join(n.Root, strings.Replace(group, "mailbox", "hop5", 1))
}

// GetConfigFlag returns the flag that selects a node's configuration.
func (n *Network) GetConfigFlag(nodeName string) string {
	return "--config=" + filepath.Join(n.Root, nodeName, "node.toml")
}

// RunAs runs "hush operator" in the directory of group's operator.
func (n *Network) RunAs(group string, arguments ...string) string {
	n.t.Helper()
	return n.runCommand(append([]string{"operator", "--dir=" + n.GetDirectory(group)}, arguments...)...)
}

func (n *Network) sharePublicFile(owner, fileName string) {
	content := testutil.RequireValue(os.ReadFile(filepath.Join(n.GetDirectory(owner), "public", fileName)))
	for _, group := range n.Groups {
		publicDirectory := filepath.Join(n.GetDirectory(group), "public")
		testutil.PanicOnError(os.MkdirAll(publicDirectory, 0o700))
		testutil.PanicOnError(os.WriteFile(filepath.Join(publicDirectory, fileName), content, 0o600))
	}
}

// StartNode bundles and bootstraps a node, and runs it until the test ends.
func (n *Network) StartNode(group, nodeName string) {
	n.AdminAddresses[nodeName] = testutil.RequireValue(provision.AllocateLoopback(nil))
	n.RunAs(group, "bundle", nodeName, "--output", filepath.Join(n.Root, nodeName), "--data-dir=data", "--admin-address", n.AdminAddresses[nodeName])
	n.runCommand("node", "check", n.GetConfigFlag(nodeName))
	n.runCommand("node", "bootstrap", n.GetConfigFlag(nodeName))
	process := exec.Command(testutil.RequireValue(os.Executable()), "node", "run", "--exit-with-stdin", n.GetConfigFlag(nodeName))
	input := testutil.RequireValue(process.StdinPipe())
	testutil.PanicOnError(process.Start())
	n.t.Cleanup(func() {
		input.Close()
		testutil.PanicOnError(process.Wait())
	})
}

// WaitForNode blocks until a node is ready.
func (n *Network) WaitForNode(nodeName string) (status daemon.Status) {
	testutil.PanicOnError(json.Unmarshal([]byte(n.runCommand("node", "status", n.GetConfigFlag(nodeName), "--wait=2m", "--json")), &status))
	return status
}

// EditTopology replaces the text of group's topology file.
func (n *Network) EditTopology(group string, edit func(string) string) {
	path := filepath.Join(n.GetDirectory(group), group, "topology.toml")
	testutil.PanicOnError(os.WriteFile(path, []byte(edit(string(testutil.RequireValue(os.ReadFile(path))))), 0o600))
}

// CreateNetwork creates and exchanges the operators' keys and topologies. It starts no node.
func CreateNetwork(t *testing.T) *Network {
	n := &Network{t: t, Root: t.TempDir(), AdminAddresses: map[string]string{}}
	for _, operator := range directory.Operators {
		n.Groups = append(n.Groups, directory.FormatOperator(operator))
	}
	for _, group := range n.Groups {
		n.RunAs(group, "init", group, "a.invalid", "b.invalid", "c.invalid")
		n.EditTopology(group, func(text string) string {
			return regexp.MustCompile(`.\.invalid:\d+`).ReplaceAllStringFunc(text, func(string) string { return testutil.RequireValue(provision.AllocateLoopback(nil)) })
		})
		n.sharePublicFile(group, group+".identity")
	}
	n.RunAs("hop3", "genesis", "--round-interval-ms=250")
	n.sharePublicFile("hop3", "genesis")
	for _, group := range n.Groups {
		n.RunAs(group, "sign", group)
		n.sharePublicFile(group, group+".topology")
	}
	return n
}
