package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestFailedChangeBlocksNoOtherOperatorsChange(t *testing.T) {
	cluster := testutil.RequireValue(Create(t.TempDir(), provision.TestNetwork{}, Options{}))
	testutil.PanicOnError(os.MkdirAll(cluster.getRunPath(""), 0o700))
	testutil.PanicOnError(os.WriteFile(cluster.getAppliedPath(directory.Entry), []byte("corrupt"), 0o600))
	testutil.RequireValue(cluster.beginChange(directory.Mailbox))
	if cluster.CompleteChanges(t.Context()) == nil {
		t.Error("CompleteChanges succeeded, expected the entry's error")
	}
	if _, err := cluster.loadAppliedTopology(directory.Mailbox); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("loading the mailbox tier's pending change gave %v, expected fs.ErrNotExist", err)
	}
}
