package replica

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
)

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
	Name, Directory string
	// Members returns the desired node names. The result may change at run time.
	Members func() []string
	// Open opens the state machine. If the error wraps ErrCorrupt, StartGroup discards Directory and calls Open again.
	Open func(stateDirectory string) (StateMachine, error)
}

// A Host runs the replicas of one process and serves hush.v1.Replica.
type Host struct{}

// A Group is the local replica of one Raft group.
type Group struct{}

// Bootstrap writes the initial state of a new group to directory.
func Bootstrap(directory, nodeName string, members []string, incarnation uint64) error {
	return errors.ErrUnsupported
}

// NewHost returns a Host without groups.
func NewHost(config HostConfig) *Host { return &Host{} }

// Register registers the hush.v1.Replica service.
func (h *Host) Register(registrar grpc.ServiceRegistrar) {}

// Statuses returns the status of every group.
func (h *Host) Statuses() []Status { return nil }

// Close transfers leadership, stops every group and closes its state machine.
func (h *Host) Close() error { return nil }

// Failed delivers the first fatal disk or Apply error of a group.
func (h *Host) Failed() <-chan error { return nil }

// StartGroup opens the local replica. It does not block on peers.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) { return nil, errors.ErrUnsupported }

// Propose commits command at least once, from any replica, and returns the result of its first local Apply.
func (g *Group) Propose(ctx context.Context, command []byte) (result []byte, err error) {
	return nil, errors.ErrUnsupported
}

// ReadBarrier returns once the local state includes every command committed before the call.
func (g *Group) ReadBarrier(ctx context.Context) error { return errors.ErrUnsupported }

// RunAsLeader calls run in each leadership term, until ctx is done or the group stops.
func (g *Group) RunAsLeader(ctx context.Context, run func(ctx context.Context)) {}

// EraseHistory takes a snapshot and deletes the local log entries and snapshots that it covers.
func (g *Group) EraseHistory(ctx context.Context) error { return errors.ErrUnsupported }

// Status returns the current status.
func (g *Group) Status() Status { return Status{} }

// WaitReady blocks until Status().Ready.
func (g *Group) WaitReady(ctx context.Context) error { return errors.ErrUnsupported }
