package membercli

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/gob"
	"net"
	"os"
	"testing"

	"golang.org/x/sync/semaphore"

	"hushmarket.example/hush/internal/testutil"
)

// startAgent serves the working directory's socket, without a profile.
func startAgent(t *testing.T) (socketPath string) {
	t.Chdir(t.TempDir())
	listener := testutil.RequireValue(listenOnSocket("."))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go answerCommand(t.Context(), connection, nil, semaphore.NewWeighted(1))
		}
	}()
	return testutil.RequireValue(getSocketPath("."))
}

func isHelpAnswered(connection net.Conn, dialError error) bool {
	if dialError != nil {
		return false
	}
	defer connection.Close()
	var response agentResponse
	return gob.NewEncoder(connection).Encode(agentRequest{Arguments: []string{"--help"}}) == nil &&
		gob.NewDecoder(connection).Decode(&response) == nil && len(response.Output) > 0
}

func TestAgentAnswersOnlyCallersWithItsKey(t *testing.T) {
	path := startAgent(t)
	otherKey := testutil.RequireValue(newAgentTLSConfig(make([]byte, ed25519.SeedSize)))
	otherKey.VerifyConnection = nil
	noKey := otherKey.Clone()
	noKey.Certificates = nil
	if isHelpAnswered(net.Dial("unix", path)) {
		t.Error("the agent answered a caller without TLS")
	}
	for name, config := range map[string]*tls.Config{"another key": otherKey, "no key": noKey} {
		if isHelpAnswered(tls.Dial("unix", path, config)) {
			t.Errorf("the agent answered a caller with %s", name)
		}
	}
	if !isHelpAnswered(dialAgent(t.Context(), ".")) {
		t.Error("the agent did not answer a caller with its key")
	}
}

func TestCallerRefusesAgentWithoutTheKey(t *testing.T) {
	testutil.RequireNoError(t, os.WriteFile(startAgent(t)+keyFileSuffix, make([]byte, ed25519.SeedSize), 0o600))
	if connection, err := dialAgent(t.Context(), "."); err == nil {
		connection.Close()
		t.Error("the caller accepted an agent with another key")
	}
}
