package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// MaxMessageSize is the size of gRPC message that a Host's server must accept.
const MaxMessageSize = MaxCommandSize + 1<<20

// HostConfig configures a Host.
type HostConfig struct {
	NodeName string
	// Dial returns a connection to a peer without blocking. The Host calls it for every new stream and never
	// closes the result, so it should return a cached connection.
	Dial    func(nodeName string) (grpc.ClientConnInterface, error)
	Logger  *slog.Logger          // optional
	Metrics prometheus.Registerer // optional
}

// GroupConfig configures the local replica of a group.
type GroupConfig struct {
	Name string
	// Version identifies the rules of StateMachine.Apply, and defaults to 1. Replicas with different versions exchange no
	// messages. Increase it when the previous version would apply a new command differently. A new version must still
	// apply the commands of earlier ones as they did, because it replays their log.
	Version int
	// Directory belongs to the replica, which deletes all of its content if it is corrupt.
	Directory string
	// Members returns the desired node names. The result may change at run time: the leader adds new names as
	// learners, promotes them, and removes the others. It is called often, and must not block or call the Group.
	Members func() []string
	// Successors is optional, and as in consensus.Config. The same rules apply as to Members.
	Successors func() []string
	// OnLeaderLost, if not nil, is called with each node that this replica stops regarding as the leader. It must not block.
	OnLeaderLost func(nodeName string)
	// Open opens the state machine. If the error wraps ErrCorrupt, StartGroup discards Directory and calls Open again.
	Open func(stateDirectory string) (StateMachine, error)
	// IsIsolated keeps the group's fatal error from Host.Failed. Its owner calls Host.StopGroup, and starts it again.
	IsIsolated bool
}

// A Host runs the replicas of one process and serves hush.v1.Replica.
type Host struct {
	config   HostConfig
	metrics  *metrics
	failures chan error

	lifecycleMutex sync.Mutex // serializes StartGroup and Close
	isClosed       bool

	mutex  sync.Mutex
	groups map[string]*Group
}

// NewHost returns a Host without groups.
func NewHost(config HostConfig) *Host {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	h := &Host{config: config, failures: make(chan error, 1), groups: map[string]*Group{}}
	h.metrics = newMetrics(h.Statuses)
	if config.Metrics != nil {
		if err := config.Metrics.Register(h.metrics); err != nil {
			config.Logger.Warn("replica metrics are not registered", "error", err)
			h.config.Metrics = nil
		}
	}
	return h
}

// Register registers the hush.v1.Replica service. The server must admit only the operator's own nodes to it.
func (h *Host) Register(registrar grpc.ServiceRegistrar) {
	hushrpc.RegisterReplicaServer(registrar, &server{host: h})
}

// StartGroup opens the local replica of a group. It does not block on peers. With an empty Directory, the replica
// waits for the group's leader to add it.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.isClosed {
		return nil, ErrStopped
	}
	if h.findGroup(config.Name) != nil {
		return nil, fmt.Errorf("replica: group %q is already started", config.Name)
	}
	group, err := startGroup(h, config)
	if err != nil {
		return nil, fmt.Errorf("start group %q: %w", config.Name, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.groups[config.Name] = group
	return group, nil
}

// StopGroup closes a group that StartGroup has returned, which can then be started again.
func (h *Host) StopGroup(group *Group) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.isClosed {
		return nil
	}
	h.mutex.Lock()
	delete(h.groups, group.name)
	h.mutex.Unlock()
	return group.close()
}

func (h *Host) findGroup(name string) *Group {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.groups[name]
}

func (h *Host) listGroups() []*Group {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.SortedFunc(maps.Values(h.groups), func(a, b *Group) int { return strings.Compare(a.name, b.name) })
}

// Statuses returns the status of every group, sorted by name.
func (h *Host) Statuses() []Status {
	var statuses []Status
	for _, group := range h.listGroups() {
		statuses = append(statuses, group.Status())
	}
	return statuses
}

// ReadCommittedStatus returns the status of the named group after a Group.ReadBarrier.
func (h *Host) ReadCommittedStatus(ctx context.Context, groupName string) (Status, error) {
	group := h.findGroup(groupName)
	if group == nil {
		return Status{}, fmt.Errorf("replica: group %q is not started", groupName)
	}
	err := group.ReadBarrier(ctx)
	return group.Status(), err
}

// EraseGroup deletes directory, the GroupConfig.Directory of a group that is not started. After an interruption,
// the rest of directory is never used as a replica's state.
func (h *Host) EraseGroup(groupName, directory string) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.findGroup(groupName) != nil {
		return fmt.Errorf("replica: group %q is started", groupName)
	}
	return removeDirectory(directory)
}

// TransferLeaderships calls TransferLeadership on every group.
func (h *Host) TransferLeaderships() {
	for _, group := range h.listGroups() {
		group.TransferLeadership()
	}
}

// RequestLeadership asks the leader of the named group for a transfer to this replica. It does not wait.
func (h *Host) RequestLeadership(groupName string) {
	if group := h.findGroup(groupName); group != nil {
		group.updateNode(group.node.RequestLeadership)
	}
}

// Failed delivers the first fatal disk or state machine error of a group that is not isolated, which has then stopped.
// Close the Host and start a new one. If the error wraps ErrCorrupt, the next StartGroup discards the group's directory.
func (h *Host) Failed() <-chan error { return h.failures }

// Close transfers leadership, stops every group and closes its state machine. It is idempotent.
func (h *Host) Close() error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.isClosed {
		return nil
	}
	h.isClosed = true
	groups := h.listGroups()
	closeErrors := make([]error, len(groups))
	var closers sync.WaitGroup
	for i, group := range groups {
		closers.Go(func() { closeErrors[i] = group.close() })
	}
	closers.Wait()
	if h.config.Metrics != nil {
		h.config.Metrics.Unregister(h.metrics)
	}
	return errors.Join(closeErrors...)
}
