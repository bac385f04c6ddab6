package membercli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
)

// oneShotSendTimeout bounds how long a command without --wait stays online to send.
const oneShotSendTimeout = 10 * time.Second

// oneShotBoostDuration lets the longest text leave within oneShotSendTimeout, on any data setting.
const oneShotBoostDuration = 12 * time.Second

const queueHint = "whatever was queued is kept, and is sent the next time this profile is online ('hush run')"

// invocation is one run of an action.
type invocation struct {
	*client.Client
	// ctx ends at the command's --timeout.
	ctx       context.Context
	command   *cobra.Command
	arguments []string
	caller    caller
	// goOnline starts the client, once. It is nil if the client runs already.
	goOnline            func()
	isConnected         bool
	hasSynced           bool
	hasReportedUnsent   bool
	hasWrittenNotices   bool
	hasCheckedNicknames bool
}

// caller is what an action needs from the user's own process.
type caller struct {
	Input            string
	Files            []client.PreparedFile
	WorkingDirectory string
	// Zone is nil unless the command is forwarded.
	Zone cli.Zone
}

func (i *invocation) runOneShot(run func(*invocation) error) error {
	var online sync.WaitGroup
	defer online.Wait()
	ctx, cancel := context.WithCancelCause(i.command.Context())
	defer cancel(nil)
	i.goOnline = sync.OnceFunc(func() {
		i.Boost(oneShotBoostDuration) // Every such command does, so this shows the entry nothing about its messages (I10).
		online.Go(func() { cancel(i.Run(ctx)) })
	})
	return i.runWithTimeout(ctx, run)
}

func (i *invocation) runWithTimeout(ctx context.Context, run func(*invocation) error) error {
	var cancel context.CancelFunc
	i.ctx, cancel = context.WithTimeout(ctx, getTimeout(i.command))
	defer cancel()
	defer cli.ExplainWait(i.command.ErrOrStderr(), func() string { return i.GetStatus().Cause })()
	err := run(i)
	if errors.Is(err, client.ErrSuspended) && i.goOnline != nil && !i.isConnected { // The stored suspension may have ended.
		if err = i.checkReinstatement(); err == nil {
			err = run(i)
		}
	}
	// Reading causes work, such as an automatic admission. A command that has failed, or has given up sending, waits no further.
	if i.isConnected && !i.hasReportedUnsent && (i.hasSynced || err == nil && i.GetStatus().Cause == "") {
		i.waitIfOneShot(i.FlushContactRepairs)
	}
	if i.isConnected && errors.Is(i.FlushGroupRepairs(i.ctx), context.DeadlineExceeded) {
		i.command.PrintErrln("The servers have lost a change of a group, such as a removal. It is repeated the next time this profile is online ('hush run').")
	} else if status := i.GetStatus(); i.isConnected && !i.hasReportedUnsent && err == nil && !status.IsSuspended {
		warnOfUnsentTexts(i.command, status)
	}
	err = explainDamage(err)
	if !i.hasWrittenNotices {
		writeNotices(i.command.ErrOrStderr(), i.caller.Zone, listCopyNotices(i.Client))
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		status := i.GetStatus()
		return fmt.Errorf("timed out after %v; the connection is %s\n%s",
			getTimeout(i.command), strings.TrimSuffix(formatConnection(status)+": "+status.Cause, ": "), queueHint)
	case errors.Is(err, client.ErrSuspended):
		return fmt.Errorf("%w\n%s", err, i.formatSuspension())
	case errors.Is(err, context.Canceled) && ctx.Err() != nil:
		return fmt.Errorf("%w\n%s", context.Cause(ctx), queueHint)
	default:
		return err
	}
}

func formatConnection(status client.Status) string {
	if status.IsStalled {
		return status.State + ", but the network is not delivering"
	}
	if status.IsStorageFull {
		return status.State + ", but the servers' disks are full and they refuse new messages"
	}
	return status.State
}

// connectClient makes sure that the client runs, and returns the context in which to wait for it.
func (i *invocation) connectClient() context.Context {
	if i.goOnline != nil {
		i.SetConversationsPaused(false)
		i.goOnline()
		i.isConnected = true
	}
	return i.ctx
}

// syncUnlessOffline reads what has arrived. The command needs addOfflineFlag.
func (i *invocation) syncUnlessOffline() error {
	if i.getBool("offline") {
		return nil
	}
	err := i.syncWithProgress()
	i.hasSynced = err == nil
	if errors.Is(err, client.ErrSuspended) {
		i.command.PrintErrln("A moderator has suspended this account, so nothing new arrives.", i.formatSuspension())
		return nil
	}
	return err
}

// waitIfOneShot keeps a one-shot command online during wait, for at most oneShotSendTimeout.
func (i *invocation) waitIfOneShot(wait func(context.Context) error) {
	if i.goOnline != nil {
		ctx, cancel := i.connectBriefly()
		defer cancel()
		_ = wait(ctx) // The next run finishes the work otherwise.
	}
}

// sendQueued calls waitSent if the command was given --wait. Otherwise a running client sends in
// its own time, and a one-shot command makes one brief attempt. The command needs addWaitFlag.
func (i *invocation) sendQueued(waitSent func(context.Context) error) error {
	if i.getBool("wait") {
		return waitSent(i.connectClient())
	}
	if i.goOnline == nil {
		return nil
	}
	ctx, cancel := i.connectBriefly()
	defer cancel()
	err := i.Flush(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		if i.GetStatus().IsStorageFull {
			i.command.PrintErrln("The servers' disks are full, and they refuse new messages.")
		}
		i.hasReportedUnsent = true
		i.command.PrintErrln("Not sent yet. It is queued for the next time this profile is online ('hush run').")
		return nil
	}
	return err
}

// printLine prints value as JSON, or else one formatted line.
func (i *invocation) printLine(value any, format string, arguments ...any) error {
	return cli.Print(i.command, value, func(output io.Writer) { fmt.Fprintf(output, format+"\n", arguments...) })
}

// confirmChange returns err, or else prints message.
func (i *invocation) confirmChange(err error, message string) error {
	if err != nil {
		return err
	}
	return i.printLine(map[string]bool{"ok": true}, "%s", message)
}

// confirmSent is confirmChange for a change that others must be told of.
func (i *invocation) confirmSent(err error, message string) error {
	if err != nil {
		return err
	}
	return i.confirmChange(i.sendQueued(i.Flush), message)
}

// resolvePath returns the file that path names in the caller's process. Except on Windows, ".." after a symbolic
// link is the parent of the link's target, so path must not be cleaned first.
func (i *invocation) resolvePath(path string) string {
	if !filepath.IsAbs(path) {
		path = i.caller.WorkingDirectory + string(filepath.Separator) + path
	}
	if runtime.GOOS == "windows" {
		return filepath.Clean(path)
	}
	parent, name := filepath.Split(path)
	if resolved, err := filepath.EvalSymlinks(parent); err == nil {
		return filepath.Join(resolved, name)
	}
	return path // The write reports the error.
}

func (i *invocation) getBool(flagName string) bool {
	return i.getString(flagName) == "true"
}

func (i *invocation) getString(flagName string) string {
	return i.command.Flag(flagName).Value.String()
}
