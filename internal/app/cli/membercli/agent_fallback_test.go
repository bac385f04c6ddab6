package membercli

import (
	"io"
	"os"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestAgentUsesTheCacheDirectoryIfTheProfileCannotHoldASocket(t *testing.T) {
	t.Chdir(t.TempDir())
	cacheDirectory := testutil.RequireValue(os.MkdirTemp("", "")) // The path of t.TempDir is too long for a socket.
	defer os.RemoveAll(cacheDirectory)
	for _, name := range []string{"XDG_CACHE_HOME", "HOME", "LocalAppData"} {
		t.Setenv(name, cacheDirectory)
	}
	testutil.RequireNoError(t, os.WriteFile("agent", nil, 0o600))
	listener, err := listenOnSocket(".")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = io.WriteString(connection, "agent")
			connection.Close()
		}
	}()
	connection := testutil.RequireValue(dialAgent(t.Context(), "."))
	defer connection.Close()
	if answer := string(testutil.RequireValue(io.ReadAll(connection))); answer != "agent" {
		t.Errorf("the answer is %q, expected %q", answer, "agent")
	}
}
