package provision

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Operators overwrite public/ with each other's copies, so it tells neither which version an editable topology is
// based on, nor which one the network has. An operator's subdirectory holds both, as signed topologies. In a
// directory of an earlier release, they start as the one in public/.
const (
	baseFileName      = "base.topology"
	publishedFileName = "published.topology"
	// signedFileName is a PublicState with every version that was signed since the published one.
	signedFileName = "unpublished.topologies"
	// replacedSuffix marks an outdated editable topology until all other files are replaced.
	replacedSuffix = ".replaced"
)

// ErrOutdatedEdit means that an editable topology has been replaced, because it would have reverted a later change.
var ErrOutdatedEdit = errors.New("repeat the edit, which is saved in topology.toml.old")

func (d Deployment) saveOwnTopology(fileName string, topology *directory.Topology) error {
	return writeFile(d.joinPath(directory.FormatOperator(topology.Operator), fileName), hushpb.Marshal(topology.Signed))
}

// loadOwnTopology returns the topology in fileName. If that file is missing, it saves initial there.
func (d Deployment) loadOwnTopology(network *directory.Network, fileName string, initial *directory.Topology) (*directory.Topology, error) {
	topology, err := loadTopologyFile(d.joinPath(directory.FormatOperator(initial.Operator), fileName), network, initial.Operator)
	if errors.Is(err, fs.ErrNotExist) {
		return initial, d.saveOwnTopology(fileName, initial)
	}
	return topology, err
}

// MarkPublished records that a running node holds topology. It does nothing if the deployment cannot edit that topology.
func (d Deployment) MarkPublished(topology *directory.Topology) error {
	if _, err := os.Stat(d.GetTopologyPath(topology.Operator)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := d.saveOwnTopology(publishedFileName, topology); err != nil {
		return err
	}
	return os.RemoveAll(d.getUnpublishedPath(topology.Operator))
}

func (d Deployment) getUnpublishedPath(operator directory.Operator) string {
	return d.joinPath(directory.FormatOperator(operator), signedFileName)
}

// ListUnpublishedOperators returns the operators of which the deployment has signed a version that no node is known to hold.
func (d Deployment) ListUnpublishedOperators() []directory.Operator {
	return slices.DeleteFunc(slices.Clone(directory.Operators), func(operator directory.Operator) bool {
		_, err := os.Stat(d.getUnpublishedPath(operator))
		return errors.Is(err, fs.ErrNotExist)
	})
}

func (d Deployment) loadUnpublished(operator directory.Operator) (*hushpb.PublicState, error) {
	unpublished, err := parseFile(d.getUnpublishedPath(operator), hushpb.Unmarshal[hushpb.PublicState])
	if errors.Is(err, fs.ErrNotExist) {
		return new(hushpb.PublicState), nil
	}
	return unpublished, err
}

func (d Deployment) addUnpublished(topology *directory.Topology) error {
	unpublished, err := d.loadUnpublished(topology.Operator)
	if err != nil {
		return err
	}
	unpublished.Topologies = append(unpublished.Topologies, topology.Signed)
	return writeFile(d.getUnpublishedPath(topology.Operator), hushpb.Marshal(unpublished))
}

// DiscardDivergedVersions resets the deployment to running, and fails, if it holds a signed topology that conflicts with running.
func (d Deployment) DiscardDivergedVersions(network *directory.Network, running *directory.Topology) error {
	if err := d.discardUnpublishedVersions(network, running); err != nil {
		return err
	}
	saved, err := d.loadSignedTopology(network, running.Operator)
	if err != nil || saved.Version != running.Version || proto.Equal(saved.Topology, running.Topology) {
		return err
	}
	if err := d.saveSignedTopology(running); err != nil {
		return err
	}
	return fmt.Errorf("%s held another version %d than the network, and now holds the network's\nsend it to its operator, who must repeat the edit and sign again",
		d.GetSignedTopologyPath(running.Operator), running.Version)
}

// discardUnpublishedVersions returns ErrOutdatedEdit if another directory has published running, and this one
// has signed other versions meanwhile. It then resets the deployment to running, as RebaseTopology does.
func (d Deployment) discardUnpublishedVersions(network *directory.Network, running *directory.Topology) error {
	unpublished, err := d.loadUnpublished(running.Operator)
	if err != nil || len(unpublished.Topologies) == 0 {
		return err
	}
	published, err := d.loadOwnTopology(network, publishedFileName, running)
	if err != nil {
		return err
	}
	if running.Version <= published.Version ||
		slices.ContainsFunc(unpublished.Topologies, func(signed *hushpb.Signed) bool { return bytes.Equal(signed.Payload, running.Signed.Payload) }) {
		return nil
	}
	if err := d.saveSignedTopology(running); err != nil {
		return err
	}
	return d.replaceOutdatedEdit(published.Version, running)
}

// RebaseTopology returns the newer of current and the base of the editable topology. If current supersedes that base,
// it renames the editable topology to topology.toml.old, rewrites it, and returns ErrOutdatedEdit.
func (d Deployment) RebaseTopology(network *directory.Network, current *directory.Topology) (*directory.Topology, error) {
	saved, err := d.loadSignedTopology(network, current.Operator)
	if err != nil {
		return nil, err
	}
	if d.isReplacementInterrupted(current.Operator) {
		return nil, cmp.Or(d.completeReplacement(current), fmt.Errorf("an interrupted command has replaced %s: %w", d.GetTopologyPath(current.Operator), ErrOutdatedEdit))
	}
	if err := d.restoreEditableTopology(saved); err != nil {
		return nil, err
	}
	path := d.GetTopologyPath(current.Operator)
	edited, err := parseFile(path, parseTopology)
	if errors.Is(err, fs.ErrNotExist) {
		return current, nil
	} else if err == nil {
		edited.Version, edited.RemovedShards = current.Version, current.RemovedShards
	}
	base, err := d.loadOwnTopology(network, baseFileName, saved)
	if err != nil || base.Version > current.Version || proto.Equal(base.Topology, current.Topology) {
		return base, err
	}
	if proto.Equal(edited, current.Topology) {
		return current, d.saveOwnTopology(baseFileName, current)
	}
	return nil, d.replaceOutdatedEdit(base.Version, current)
}

// hasUnsignedEdit reports whether the editable topology differs from its base, which defaults to saved.
func (d Deployment) hasUnsignedEdit(network *directory.Network, saved *directory.Topology) bool {
	if d.isReplacementInterrupted(saved.Operator) {
		return true
	}
	edited, err := parseFile(d.GetTopologyPath(saved.Operator), parseTopology)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	base, err := d.loadOwnTopology(network, baseFileName, saved)
	if err != nil {
		return true
	}
	edited.Version, edited.RemovedShards = base.Version, base.RemovedShards
	return !proto.Equal(edited, base.Topology)
}

func (d Deployment) replaceOutdatedEdit(baseVersion uint64, current *directory.Topology) error {
	path := d.GetTopologyPath(current.Operator)
	if !d.isReplacementInterrupted(current.Operator) {
		if err := durable.Rename(path, path+replacedSuffix); err != nil {
			return err
		}
	}
	outdatedErr := fmt.Errorf("%s was based on version %d, and now holds the network's version %d: %w", path, baseVersion, current.Version, ErrOutdatedEdit)
	return cmp.Or(d.completeReplacement(current), outdatedErr)
}

func (d Deployment) isReplacementInterrupted(operator directory.Operator) bool {
	return fileExists(d.GetTopologyPath(operator) + replacedSuffix)
}

func (d Deployment) completeReplacement(current *directory.Topology) error {
	if err := d.WriteTopology(current.Topology); err != nil {
		return err
	}
	if err := cmp.Or(d.saveOwnTopology(baseFileName, current), d.MarkPublished(current), d.saveSignedTopology(current)); err != nil {
		return err
	}
	path := d.GetTopologyPath(current.Operator)
	return durable.Rename(path+replacedSuffix, path+".old")
}

// recordUnpublishedChange applies the quorum check to all changes since the network's version together, since a
// node may skip the versions in between. It then records next as one of them.
func (d Deployment) recordUnpublishedChange(network *directory.Network, previous, next *directory.Topology) error {
	published, err := d.loadOwnTopology(network, publishedFileName, previous)
	if err != nil || next.Version == previous.Version {
		return err
	}
	if err := validateQuorums(published, next); err != nil {
		return fmt.Errorf("%w\nthe network may still have version %d: run 'hush operator sync', and wait until the new replicas are voters", err, published.Version)
	}
	return d.addUnpublished(next)
}
