package operatorcli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/app/cli/operatorcli/operatortest"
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
