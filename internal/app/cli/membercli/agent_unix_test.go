//go:build unix

package membercli

import (
	"errors"
	"os"
	"testing"
)

func TestExistingSocketDirectoryBecomesPrivate(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.Mkdir("agent", 0o700), os.Chmod("agent", 0o777)); err != nil {
		t.Fatal(err)
	}
	listener, err := listenOnSocket(".")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if info, err := os.Stat("agent"); err != nil {
		t.Fatal(err)
	} else if mode := info.Mode().Perm(); mode != 0o700 {
		t.Errorf("the socket's directory has mode %o, expected 700", mode)
	}
}
