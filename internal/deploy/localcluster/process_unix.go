//go:build unix

package localcluster

import (
	"errors"
	"os"
	"syscall"
)

// newProcessAttributes keeps terminal signals from a node. An attached node stays in its parent's
// session, so that the kernel sends it SIGHUP and SIGCONT if it is paused when the parent ends.
func newProcessAttributes(isAttached bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: isAttached, Setsid: !isAttached}
}

func terminateProcess(process *os.Process) error {
	return errors.Join(process.Signal(syscall.SIGTERM), resumeProcess(process))
}

func pauseProcess(process *os.Process) error  { return process.Signal(syscall.SIGSTOP) }
func resumeProcess(process *os.Process) error { return process.Signal(syscall.SIGCONT) }
