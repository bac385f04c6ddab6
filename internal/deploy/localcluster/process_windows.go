package localcluster

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/windows"
)

// newProcessAttributes detaches a node from its parent's console.
func newProcessAttributes(bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP | windows.DETACHED_PROCESS}
}

// terminateProcess kills, because Windows cannot signal a process that has no console.
func terminateProcess(process *os.Process) error { return process.Kill() }

func pauseProcess(*os.Process) error  { return errors.ErrUnsupported }
func resumeProcess(*os.Process) error { return errors.ErrUnsupported }
