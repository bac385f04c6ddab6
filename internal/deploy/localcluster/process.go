package localcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"hushmarket.example/hush/internal/node/daemon"
)

const (
	pidSuffix           = ".pid"
	processPollInterval = 10 * time.Millisecond
	startTimeout        = time.Minute
	exitTimeout         = daemon.ShutdownTimeout + 5*time.Second
)

// FindProcess returns the process ID of a running or paused node, or 0 if it is down.
func (c *Cluster) FindProcess(nodeName string) (int, error) {
	return daemon.FindProcess(c.getPIDPath(nodeName))
}

// Start starts those of the named nodes that are down, or of all on this machine if none is named.
// It does not wait for them to recover: see WaitReady.
func (c *Cluster) Start(nodeNames ...string) error {
	if len(nodeNames) == 0 {
		nodeNames = c.ListNodes()
	}
	return runForEach(nodeNames, c.StartNode)
}

// StartNode starts a node unless it is running, and returns once FindProcess finds it.
func (c *Cluster) StartNode(nodeName string) error {
	if _, err := c.findLocalTopology(nodeName); err != nil {
		return err
	}
	if err := os.MkdirAll(c.getRunPath(""), 0o700); err != nil {
		return err
	}
	startLock := flock.New(c.getRunPath(nodeName + ".start.lock"))
	if err := startLock.Lock(); err != nil {
		return err
	}
	defer startLock.Close()
	if pid, err := c.FindProcess(nodeName); pid != 0 || err != nil {
		return err
	}
	if err := os.RemoveAll(c.getPIDPath(nodeName)); err != nil {
		return err
	}
	command, err := c.spawnProcess(nodeName)
	if err != nil {
		return fmt.Errorf("start node %s: %w", nodeName, err)
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	timeout := time.After(startTimeout)
	for {
		select {
		case err := <-exited:
			return fmt.Errorf("node %s ended with %w: %s (see %s)", nodeName, cmp.Or(err, os.ErrProcessDone), c.readLastLogLine(nodeName), c.GetLogPath(nodeName))
		case <-timeout:
			return errors.Join(fmt.Errorf("node %s did not start within %v", nodeName, startTimeout), command.Process.Kill())
		case <-time.After(processPollInterval):
			if pid, err := c.FindProcess(nodeName); pid != 0 || err != nil {
				return err
			}
		}
	}
}

func (c *Cluster) spawnProcess(nodeName string) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(c.GetLogPath(nodeName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable, "node", "run", "--config", c.Deployment.GetNodeConfigPath(nodeName),
		"--data-dir", c.GetDataDirectory(nodeName), "--pid-file", c.getPIDPath(nodeName), "--clock-offset-file", c.getClockPath(nodeName))
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes(c.options.Attached)
	if c.options.Attached {
		// command holds the pipe's write end until Wait returns, and the kernel closes it if this process ends.
		command.Args = append(command.Args, "--exit-with-stdin")
		if _, err := command.StdinPipe(); err != nil {
			return nil, err
		}
	}
	return command, command.Start()
}

func (c *Cluster) readLastLogLine(nodeName string) []byte {
	content, _ := os.ReadFile(c.GetLogPath(nodeName)) // The line only adds detail to another error.
	content = bytes.TrimSpace(content)
	return content[bytes.LastIndexByte(content, '\n')+1:]
}

// Stop stops every node on this machine, including any that has left the topology, and keeps the data.
func (c *Cluster) Stop() error {
	names, err := c.listNodesWithRunFile(pidSuffix)
	if err != nil {
		return err
	}
	return runForEach(names, c.StopNode)
}

func (c *Cluster) listNodesWithRunFile(suffix string) (nodeNames []string, _ error) {
	entries, err := os.ReadDir(c.getRunPath(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if name, found := strings.CutSuffix(entry.Name(), suffix); found {
			nodeNames = append(nodeNames, name)
		}
	}
	return nodeNames, nil
}

// StopNode lets a node transfer its leadership and exit, and kills it after a timeout. It returns once the node is down.
func (c *Cluster) StopNode(nodeName string) error {
	if c.endProcess(nodeName, terminateProcess) == nil {
		return nil
	}
	return c.KillNode(nodeName)
}

// KillNode ends a node's process as a crash does. It returns once the node is down.
func (c *Cluster) KillNode(nodeName string) error { return c.endProcess(nodeName, (*os.Process).Kill) }

// PauseNode suspends a running node's process. It is not supported on Windows.
func (c *Cluster) PauseNode(nodeName string) error {
	pid, err := c.signalNode(nodeName, pauseProcess)
	if err == nil && pid == 0 {
		return fmt.Errorf("cannot pause node %s: it is down", nodeName)
	}
	return err
}

// ResumeNode undoes PauseNode.
func (c *Cluster) ResumeNode(nodeName string) error {
	_, err := c.signalNode(nodeName, resumeProcess)
	return err
}

// signalNode calls send with a node's process and returns its ID, or returns 0 if the node is down.
func (c *Cluster) signalNode(nodeName string, send func(*os.Process) error) (int, error) {
	pid, err := c.FindProcess(nodeName)
	if pid == 0 {
		return 0, err
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return 0, err
	}
	if err = send(process); errors.Is(err, os.ErrProcessDone) {
		err = nil
	}
	return pid, errors.Join(err, process.Release())
}

func (c *Cluster) endProcess(nodeName string, send func(*os.Process) error) error {
	signaledPID, err := c.signalNode(nodeName, send)
	if signaledPID == 0 || err != nil {
		return err
	}
	return c.waitForExit(nodeName, signaledPID)
}

func (c *Cluster) waitForExit(nodeName string, signaledPID int) error {
	for deadline := time.Now().Add(exitTimeout); time.Now().Before(deadline); time.Sleep(processPollInterval) {
		if pid, err := c.FindProcess(nodeName); pid != signaledPID {
			return err
		}
	}
	return fmt.Errorf("node %s (process %d) did not exit within %v", nodeName, signaledPID, exitTimeout)
}
