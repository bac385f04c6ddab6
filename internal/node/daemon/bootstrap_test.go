package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func TestInterruptedFirstBootstrapRepeats(t *testing.T) {
	topology, dataDirectory := &directory.Topology{Topology: provision.Shape{}.BuildTopology(directory.Entry)}, t.TempDir()
	bootstrapNode := func() error {
		return Bootstrap(topology, "hop1-1", dataDirectory, BootstrapOptions{Incarnation: FirstIncarnation})
	}
	obstaclePath := filepath.Join(dataDirectory, role.RoundsGroup.Name)
	testutil.RequireNoError(t, os.WriteFile(obstaclePath, nil, 0o600))
	if bootstrapNode() == nil {
		t.Fatal("the first call succeeded")
	}
	testutil.RequireNoError(t, os.Remove(obstaclePath))
	testutil.RequireNoError(t, bootstrapNode())
	if err := bootstrapNode(); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a call after a complete one returned %v, expected fs.ErrExist", err)
	}
}
