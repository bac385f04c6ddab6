package daemon

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	dto "github.com/prometheus/client_model/go"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/version"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
)

// Status is the response of GET /status.
type Status struct {
	Name      string `json:"name"`
	NetworkID string `json:"network_id"`
	Version   string `json:"version"`
	// Ready means that the node has the agreed time and the current directory, and that all of its
	// replicas, a chunk store's too, have recovered and none is halted or stalled, and that its disk is not full.
	Ready bool `json:"ready"`
	// RoleWait is as in node.Status.
	RoleWait string `json:"role_wait,omitempty"`
	// RoleProblem is as in node.Status.
	RoleProblem string `json:"role_problem,omitempty"`
	// Failure names a full disk, or the recent error since which the node has not become ready.
	Failure       string `json:"failure,omitempty"`
	HasAgreedTime bool   `json:"has_agreed_time"`
	HasDirectory  bool   `json:"has_directory"`
	gossip.Unreachable
	// DiskFreeBytes and DiskSizeBytes describe the file system of data_dir.
	DiskFreeBytes uint64 `json:"disk_free_bytes"`
	DiskSizeBytes uint64 `json:"disk_size_bytes"`
	// Round accepts submissions now, by the operator's agreed clock.
	Round uint64 `json:"round"`
	// DecidedRound and CommittedRound are the newest that a control replica has observed.
	DecidedRound   uint64 `json:"decided_round,omitempty"`
	CommittedRound uint64 `json:"committed_round,omitempty"`
	// LostRound is positive while a mailbox group is halted. See Topology.accepted_loss_round.
	LostRound uint64 `json:"lost_round,omitempty"`
	// IsLossAccepted means that the topology's accepted_loss_round covers LostRound.
	IsLossAccepted bool `json:"is_loss_accepted,omitempty"`
	// OutlierLevel is positive while the node leaves its work to faster peers. It does not affect Ready.
	OutlierLevel health.Level `json:"outlier_level,omitempty"`
	// UnlistedShards holds those of OccupiedShards that the topology lacks, if the node is otherwise ready or halted.
	UnlistedShards []uint32 `json:"unlisted_shards,omitempty"`
	// UsedShards lists, on a mailbox control replica, the shards that have ever taken part in a committed round.
	UsedShards []uint32 `json:"used_shards,omitempty"`
	// OccupiedShards lists, on a mailbox control replica, the shards that hold addresses or chunks.
	OccupiedShards   []uint32          `json:"occupied_shards,omitempty"`
	TopologyVersions map[string]uint64 `json:"topology_versions"`
	Replicas         []ReplicaStatus   `json:"replicas,omitempty"`
	// StartingGroups names the Raft groups whose replicas are not yet in Replicas. A chunk store starts after the others.
	StartingGroups []string     `json:"starting_groups,omitempty"`
	Tasks          []TaskStatus `json:"tasks,omitempty"`
}

// ReplicaStatus describes the node's replica of one Raft group.
type ReplicaStatus struct {
	RaftGroup string   `json:"raft_group"`
	Ready     bool     `json:"ready"`
	Leader    string   `json:"leader"`
	Voters    []string `json:"voters"`
	// Scrubbed means that the replica has caught up and has verified the checksums of its files since it started. Ready does not wait for it.
	Scrubbed bool `json:"scrubbed"`
	// IncompatiblePeers run a release with which this replica cannot share a log.
	IncompatiblePeers []string `json:"incompatible_peers,omitempty"`
	// HasRecovered is as in replica.Status.
	HasRecovered bool `json:"has_recovered"`
	// IsStalled is as in replica.Status. Ready is then false.
	IsStalled bool `json:"is_stalled,omitempty"`
}

// TaskStatus describes a running task of a round.
type TaskStatus struct {
	Round     uint64 `json:"round"`
	Stage     string `json:"stage"`
	Partition uint32 `json:"partition"`
	// ComputeSeconds is how long the task has had all of its inputs, or 0 while it waits for one.
	ComputeSeconds float64 `json:"compute_seconds"`
}

// String implements fmt.Stringer.
func (t TaskStatus) String() string {
	if t.ComputeSeconds == 0 {
		return fmt.Sprintf("%s %d waits for an input", t.Stage, t.Partition)
	}
	return fmt.Sprintf("%s %d has computed for %.2f s", t.Stage, t.Partition, t.ComputeSeconds)
}

func (d *daemon) getStatus() *Status {
	current := d.node.GetStatus()
	status := &Status{
		Name: d.config.Name, NetworkID: hex.EncodeToString(d.store.Network.ID[:]), Failure: current.Failure, RoleWait: current.RoleWait, RoleProblem: current.RoleProblem,
		Round: current.Round, DecidedRound: d.rounds.decidedRound.Load(), CommittedRound: d.rounds.committedRound.Load(),
		Version: version.Get(), HasAgreedTime: current.HasAgreedTime, HasDirectory: current.HasDirectory, Unreachable: current.Unreachable,
		TopologyVersions: map[string]uint64{}, StartingGroups: current.StartingGroups,
	}
	if usage, err := vfs.Default.GetDiskUsage(d.config.DataDirectory); err == nil {
		status.setDisk(usage)
	}
	for _, operator := range directory.Operators {
		status.TopologyVersions[directory.FormatOperator(operator)] = d.store.Topology(operator).Version
	}
	for _, group := range current.Groups {
		status.Replicas = append(status.Replicas, ReplicaStatus{
			RaftGroup: group.Name, Ready: group.Ready && !group.IsStalled, Leader: group.Leader, Voters: group.Voters, Scrubbed: group.Scrubbed,
			IncompatiblePeers: group.IncompatiblePeers, HasRecovered: group.HasRecovered, IsStalled: group.IsStalled,
		})
	}
	for _, task := range current.Tasks {
		status.Tasks = append(status.Tasks, TaskStatus{task.Round, dataflow.FormatStage(task.Task.Stage), task.Task.Partition, task.ComputeTime.Seconds()})
	}
	families, _ := d.node.Gather() // After an error, families holds the metrics that could be gathered.
	for _, family := range families {
		for _, metric := range family.Metric {
			status.readGauge(family.GetName(), metric)
		}
	}
	status.IsLossAccepted = status.LostRound != 0 && d.store.Topology(directory.Mailbox).GetAcceptedLossRound() >= status.LostRound
	if current.Ready && status.Failure == "" {
		isListed := func(shard uint32) bool { return d.store.Topology(directory.Mailbox).FindShard(shard) != nil }
		status.UnlistedShards = slices.DeleteFunc(slices.Clone(status.OccupiedShards), isListed)
		status.Ready = status.LostRound == 0 && len(status.UnlistedShards) == 0
	}
	return status
}

func (s *Status) setDisk(usage vfs.DiskUsage) {
	s.DiskFreeBytes, s.DiskSizeBytes = usage.AvailBytes, usage.TotalBytes
	if err := replica.CheckFreeSpace(usage); err != nil {
		s.Failure = err.Error()
	}
}

// readGauge copies the state that the roles export as metrics.
func (s *Status) readGauge(name string, metric *dto.Metric) {
	switch value := uint64(metric.GetGauge().GetValue()); name {
	case "hush_mailbox_control_lost_round", "hush_mailbox_shard_lost_round":
		s.LostRound = max(s.LostRound, value)
	case "hush_outlier_level":
		s.OutlierLevel = health.Level(value)
	case "hush_mailbox_shard_partitions":
		s.OccupiedShards = appendShardLabel(s.OccupiedShards, metric)
	case "hush_mailbox_shard_first_round":
		s.UsedShards = appendShardLabel(s.UsedShards, metric)
	}
}

// appendShardLabel appends the shard number that labels a positive gauge.
func appendShardLabel(shards []uint32, metric *dto.Metric) []uint32 {
	if shard, err := strconv.ParseUint(metric.Label[0].GetValue(), 10, 32); err == nil && metric.GetGauge().GetValue() > 0 {
		return append(shards, uint32(shard))
	}
	return shards
}

// IsControlReplica reports whether the node hosts a replica of its operator's control group.
func (s *Status) IsControlReplica() bool { return s.FindReplica(role.ControlGroup).RaftGroup != "" }

// IsScrubbed reports whether every replica of the node has its data, and has verified it.
func (s *Status) IsScrubbed() bool {
	return len(s.StartingGroups) == 0 && !slices.ContainsFunc(s.Replicas, func(replica ReplicaStatus) bool { return !replica.Scrubbed })
}

// FindReplica returns the status of the node's replica of group, or the zero value.
func (s *Status) FindReplica(group role.Group) ReplicaStatus {
	for _, replica := range s.Replicas {
		if replica.RaftGroup == group.Name {
			return replica
		}
	}
	return ReplicaStatus{}
}

// ExplainRecovery says what a node that is not ready is waiting for.
func (s *Status) ExplainRecovery() string {
	if s.Failure != "" {
		return s.Failure
	}
	if s.LostRound != 0 && (!s.IsLossAccepted || len(s.UnlistedShards) == 0) {
		return fmt.Sprintf("halted, because it lost round %d: restore its disks, or publish accepted_loss_round = %d", s.LostRound, s.Round)
	}
	if len(s.UnlistedShards) > 0 {
		return fmt.Sprintf(
			"the topology lacks shard %d, which holds addresses or chunks: publish it again with its previous replicas and 'draining = true'",
			s.UnlistedShards[0])
	}
	cause := s.describeWait()
	if len(s.Peers) > 0 {
		cause += "; no answer from " + strings.Join(s.Peers, ", ")
	}
	if len(s.Operators) > 0 {
		cause += "; no answer from any control replica of " + strings.Join(s.Operators, ", ")
	}
	return cause
}

// ExplainStart says why the first of StartingGroups has not started.
func (s *Status) ExplainStart() string {
	if s.RoleProblem != "" {
		return s.StartingGroups[0] + " has not started; the node " + s.RoleProblem
	}
	return s.StartingGroups[0] + " has not started"
}

func (s *Status) describeWait() string {
	for _, group := range s.Replicas {
		switch {
		case group.Ready:
		case group.IsStalled:
			return group.RaftGroup + " waits for a write to its disk, which has stalled"
		case len(group.IncompatiblePeers) > 0:
			return replica.ExplainIncompatibility(group.RaftGroup, group.IncompatiblePeers)
		case len(group.Voters) == 0:
			return group.RaftGroup + " has no state yet, and waits for its peers"
		case group.Leader == "":
			return group.RaftGroup + " waits for its peers or for a leader"
		default:
			return group.RaftGroup + " is catching up"
		}
	}
	if len(s.StartingGroups) > 0 && s.RoleWait == "" {
		return s.ExplainStart()
	}
	if !s.HasAgreedTime {
		return "waits for a majority of its control replicas to answer, with clocks within 1 s of each other"
	}
	if s.HasDirectory && s.RoleWait != "" {
		return s.RoleWait
	}
	return "waits for the current directory, which moderation issues once all five hops run ('hush node status' on a control replica names those that do not)"
}
