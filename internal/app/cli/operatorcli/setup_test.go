package operatorcli_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/app/cli/operatorcli/operatortest"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/testutil"
)

func TestSetupPrintsTheNextExchangeAndBacksUpTheKey(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	arguments := []string{"operator", "setup", "--dir", directory, "../../../../deploy/operator.toml"}
	output := testutil.RequireValue(operatortest.ExecuteCommand(t.Context(), t.Output(), arguments))
	outgoing, missing, _ := strings.Cut(output, "once you have received")
	if !strings.Contains(outgoing, "hop2.identity") || strings.Count(missing, ".identity") != 6 || !strings.Contains(missing, "genesis") {
		t.Errorf("the output is %q, expected one identity to send, and six and the genesis to receive", output)
	}
	testutil.RequireValue(os.Stat(filepath.Join(directory, "hop2-identity.age")))
}

// An operator cannot tell a command that was killed after its last write from one that was killed earlier.
func TestCompleteBootstrapRepeatsOnlyWithTheSameArguments(t *testing.T) {
	t.Parallel()
	deployment := provision.Deployment(t.TempDir())
	testutil.RequireNoError(t, deployment.CreateTestNetwork(provision.TestNetwork{Shape: provision.Shape{ControlCount: 1}}))
	for _, nodeName := range []string{"mailbox-1", "moderation-1"} {
		arguments := []string{"node", "bootstrap", "--config", deployment.GetNodeConfigPath(nodeName), "--data-dir", t.TempDir()}
		for range 2 {
			testutil.RequireValue(operatortest.ExecuteCommand(t.Context(), t.Output(), arguments))
		}
		if _, err := operatortest.ExecuteCommand(t.Context(), t.Output(), append(arguments, "--incarnation=2")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("another incarnation of %s returned %v, expected fs.ErrExist", nodeName, err)
		}
	}
}
