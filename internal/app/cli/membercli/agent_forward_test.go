package membercli

import (
	"context"
	"encoding/gob"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/testutil"
)

func TestFlushOutputFailsUnlessTheCallerHasWritten(t *testing.T) {
	for _, writeErr := range []error{nil, io.ErrClosedPipe} {
		agentEnd, callerEnd := net.Pipe()
		stream := &responseStream{encoder: gob.NewEncoder(agentEnd), output: []byte("text"), acknowledgements: make(chan struct{}, 1)}
		ctx, cancel := context.WithCancel(context.WithValue(t.Context(), forwardedKey{}, forwardedCall{stream: stream}))
		go func() {
			defer cancel()
			stream.readAcknowledgements(agentEnd)
		}()
		go func() {
			defer callerEnd.Close()
			_ = copyResponses(callerEnd, writerFunc(func(data []byte) (int, error) { return len(data), writeErr }), io.Discard, nil)
		}()
		if err := flushOutput(ctx); (err == nil) != (writeErr == nil) {
			t.Errorf("flushOutput returned %v after the caller's write returned %v", err, writeErr)
		}
		agentEnd.Close()
	}
}

func TestForwardedCommandTimesOutIfTheAgentIsStopped(t *testing.T) {
	home := t.TempDir()
	defer testutil.RequireValue(listenOnSocket(home)).Close()
	command := &cobra.Command{Use: "read"}
	command.Flags().Duration("timeout", 0, "")
	command.SetContext(t.Context())
	if isAnswered, err := forwardCommand(home, &invocation{command: command}); !isAnswered || err == nil || !strings.Contains(err.Error(), "timed out") {
		t.Fatalf("forwardCommand returned %t and %v, expected a timeout", isAnswered, err)
	}
}
