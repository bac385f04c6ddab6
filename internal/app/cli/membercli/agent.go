package membercli

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/net/connlimit"
)

const maxConcurrentCommands = 64

// agentGracePeriod is how long after its --timeout a caller waits for the running client's own, more specific error.
const agentGracePeriod = 3 * time.Second

type agentRequest struct {
	Arguments []string
	Caller    caller
	// CanAcknowledge means that the caller answers agentResponse.NeedsAcknowledgement.
	CanAcknowledge bool
	// CanWriteFiles means that the caller writes agentResponse.File.
	CanWriteFiles bool
}

// forwardedKey is the context key of a forwardedCall.
type forwardedKey struct{}

type forwardedCall struct {
	member *client.Client
	caller caller
	stream *responseStream
}

// RunAgent keeps member online, and runs the commands that the user's other processes forward for
// the profile at home, until ctx ends. It serves only callers that can read its key file.
func RunAgent(ctx context.Context, home string, member *client.Client) error {
	listener, err := listenOnSocket(home)
	if err != nil {
		fmt.Fprintf(os.Stderr, "This profile's other commands cannot run until this one stops, because it has no socket: %v\n", err)
		return runUntilCanceled(ctx, member)
	}
	var handlers errgroup.Group
	commandSlots := semaphore.NewWeighted(maxConcurrentCommands)
	ctx, cancel := context.WithCancel(ctx)
	handlers.Go(func() error {
		for {
			connection, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return nil
			} else if err != nil {
				cancel()
				return err
			}
			handlers.Go(func() error {
				answerCommand(ctx, connection, member, commandSlots)
				return nil
			})
		}
	})
	err = runUntilCanceled(ctx, member)
	cancel()
	return errors.Join(err, listener.Close(), handlers.Wait())
}

func runUntilCanceled(ctx context.Context, member *client.Client) error {
	if err := member.Run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func answerCommand(ctx context.Context, connection net.Conn, member *client.Client, commandSlots *semaphore.Weighted) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	if connection.(*tls.Conn).Handshake() != nil {
		return
	}
	connlimit.MarkAuthenticated(connection.LocalAddr())
	var request agentRequest
	if gob.NewDecoder(connection).Decode(&request) != nil {
		return
	}
	stream := &responseStream{encoder: gob.NewEncoder(connection), canWriteFiles: request.CanWriteFiles}
	if request.CanAcknowledge {
		stream.acknowledgements = make(chan struct{}, 1)
	}
	go func() {
		stream.readAcknowledgements(connection)
		cancel()
	}()
	if commandSlots.Acquire(ctx, 1) != nil {
		return
	}
	defer commandSlots.Release(1)
	root := &cobra.Command{Use: "hush", SilenceErrors: true, SilenceUsage: true}
	AddCommands(root, "")
	root.SetArgs(request.Arguments)
	root.SetOut(writerFunc(stream.writeOutput))
	root.SetErr(writerFunc(stream.writeErrorOutput))
	err := root.ExecuteContext(context.WithValue(cli.WithZone(ctx, request.Caller.Zone), forwardedKey{}, forwardedCall{member, request.Caller, stream}))
	response := agentResponse{IsFinal: true}
	if err != nil {
		response.Error = err.Error()
	}
	_ = stream.sendResponse(response) // It fails only if the caller has exited.
}

// forwardCommand runs call in the profile's running client. It returns false if there is none.
func forwardCommand(home string, call *invocation) (isAnswered bool, err error) {
	ctx, cancel := context.WithCancelCause(call.command.Context())
	defer cancel(nil)
	deadline := time.Now().Add(getTimeout(call.command)).Add(agentGracePeriod)
	timer := time.AfterFunc(time.Until(deadline), func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	// A slow disk, or a slow reader such as a pager, does not use up the timeout.
	pauseTimer := func() (resume func()) {
		if !timer.Stop() {
			return func() {}
		}
		return func() { timer.Reset(max(time.Until(deadline), agentGracePeriod)) }
	}
	output := writerFunc(func(data []byte) (int, error) {
		if len(data) > 0 {
			defer pauseTimer()()
		}
		return call.command.OutOrStdout().Write(data)
	})
	defer func() {
		if errors.Is(context.Cause(ctx), context.DeadlineExceeded) && (err != nil || !isAnswered) {
			isAnswered, err = true, explainUnanswered(fmt.Errorf("timed out after %v", getTimeout(call.command)))
		}
	}()
	connection, err := dialAgent(ctx, home)
	if err != nil {
		return false, nil
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	arguments := strings.Fields(call.command.CommandPath())[1:]
	call.command.Flags().Visit(func(flag *pflag.Flag) { arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String()) })
	request := agentRequest{
		Arguments: append(append(arguments, "--"), call.arguments...), Caller: call.caller, CanAcknowledge: true, CanWriteFiles: true,
	}
	request.Caller.Zone = cli.NewZone(time.Now())
	if err := gob.NewEncoder(connection).Encode(request); err != nil {
		return true, explainUnanswered(err)
	}
	return true, copyResponses(connection, output, call.command.ErrOrStderr(), func(file outputFile, write contentWriter) error {
		defer pauseTimer()()
		return call.writeOutput(file, func(destination io.Writer) error { // The timeout applies to each part.
			timer.Reset(getTimeout(call.command))
			defer timer.Stop()
			return write(writerFunc(func(part []byte) (int, error) {
				timer.Stop()
				defer timer.Reset(getTimeout(call.command))
				return destination.Write(part)
			}))
		})
	})
}
