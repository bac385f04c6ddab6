package removal

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
)

// ownReplicas describes this node's replicas of the groups that have removed it.
type ownReplicas interface {
	readIncarnationID(role.Group) (uint64, error)
	// buildDeparture may be called concurrently for different groups.
	buildDeparture(role.Group) (*hushpb.ReplicaDeparture, error)
}

// runningReplicas implements ownReplicas with the replicas of a Host.
type runningReplicas struct{ host *replica.Host }

func (r runningReplicas) listGroups() (groups []role.Group) {
	for _, status := range r.host.Statuses() {
		group, _ := role.ParseGroup(status.Name)
		groups = append(groups, group)
	}
	return groups
}

func (r runningReplicas) readIncarnationID(group role.Group) (uint64, error) {
	for _, status := range r.host.Statuses() {
		if status.Name == group.Name {
			return status.IncarnationID, nil
		}
	}
	return 0, replica.ErrStopped
}

func (r runningReplicas) buildDeparture(group role.Group) (*hushpb.ReplicaDeparture, error) {
	return r.host.BuildDeparture(group.Name)
}

// storedReplicas implements ownReplicas with the directories of replicas that are not started.
type storedReplicas struct {
	dataDirectory string
	// incarnationIDs caches the successful reads.
	incarnationIDs map[role.Group]uint64
}

func newStoredReplicas(dataDirectory string) *storedReplicas {
	return &storedReplicas{dataDirectory, map[role.Group]uint64{}}
}

// listStoredGroups omits the groups whose directories are inside another's. See role.Group.ListNested.
func listStoredGroups(dataDirectory string) (groups []role.Group, err error) {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		if group, isGroup := role.ParseGroup(entry.Name()); isGroup {
			groups = append(groups, group)
		}
	}
	return groups, err
}

func (r *storedReplicas) getDirectory(group role.Group) string {
	return filepath.Join(r.dataDirectory, group.Name)
}

func (r *storedReplicas) readIncarnationID(group role.Group) (id uint64, err error) {
	id, isKnown := r.incarnationIDs[group]
	if !isKnown {
		if id, err = replica.ReadIncarnationID(r.getDirectory(group)); err == nil {
			r.incarnationIDs[group] = id
		}
	}
	return id, err
}

func (r *storedReplicas) buildDeparture(group role.Group) (*hushpb.ReplicaDeparture, error) {
	return replica.ReadDeparture(r.getDirectory(group))
}

// eraseGroups erases each nested group before its parent. It continues after an error, because a mount point cannot be deleted.
func (r *storedReplicas) eraseGroups(groups []role.Group, erase func(groupName, directory string) error) (err error) {
	for _, group := range slices.Backward(groups) {
		if _, statErr := os.Stat(r.getDirectory(group)); !errors.Is(statErr, os.ErrNotExist) {
			err = errors.Join(err, erase(group.Name, r.getDirectory(group)))
		}
	}
	return err
}
