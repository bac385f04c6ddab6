package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// MaxPartitionCount bounds P, the number of mix partitions of a round.
const MaxPartitionCount = 1024

var nodeNamePattern = regexp.MustCompile(`^[a-z0-9-]{1,62}[a-z0-9]$`)

var sitePattern = regexp.MustCompile(`^[a-z0-9-]{0,32}$`)

// ValidateSite accepts the empty site of a node without a label.
func ValidateSite(site string) error {
	if !sitePattern.MatchString(site) {
		return fmt.Errorf("site is %q, expected at most 32 of a-z, 0-9 and hyphens", site)
	}
	return nil
}

// Topology is one operator's verified list of machines. It is immutable.
type Topology struct {
	*hushpb.Topology
	Signed *hushpb.Signed

	nodesByName map[string]*hushpb.Node
	sites       []string
}

// ParseTopology verifies the signature of the operator that a topology names, and validates it.
func (n *Network) ParseTopology(signed *hushpb.Signed) (*Topology, error) {
	document, err := hushpb.Unmarshal[hushpb.Topology](signed.GetPayload())
	if err != nil {
		return nil, err
	}
	if err := n.verifyWithin(maxTopologySize, document.Operator, signed, document); err != nil {
		return nil, err
	}
	topology := &Topology{Topology: document, Signed: signed, nodesByName: map[string]*hushpb.Node{}}
	for _, node := range document.Nodes {
		topology.nodesByName[node.Name] = node
		topology.sites = append(topology.sites, node.Site)
	}
	slices.Sort(topology.sites)
	topology.sites = slices.Compact(topology.sites)
	_, classError := n.parseClasses(document.ReadClass, document.UploadClass)
	if err := errors.Join(topology.validate(), classError); err != nil {
		return nil, fmt.Errorf("topology of %s: %w", FormatOperator(document.Operator), err)
	}
	return topology, nil
}

func (t *Topology) validate() error {
	prefix := FormatOperator(t.Operator) + "-"
	for _, node := range t.Nodes {
		if !strings.HasPrefix(node.Name, prefix) || !nodeNamePattern.MatchString(node.Name) {
			return fmt.Errorf("node name %q must start with %q and hold only a-z, 0-9 and hyphens", node.Name, prefix)
		}
		if t.nodesByName[node.Name] != node {
			return fmt.Errorf("node %q is listed twice", node.Name)
		}
		if err := ValidateSite(node.Site); err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
	}
	problems := []error{t.validateGroup("control", t.Control)}
	if t.Operator <= Exit || len(t.Workers) > 0 {
		problems = append(problems, t.validateGroup("workers", t.Workers))
	}
	if len(t.ShareWorkers) > 0 {
		problems = append(problems, t.validateGroup("share_workers", t.ShareWorkers))
	}
	if len(t.Fronts) > 0 {
		problems = append(problems, t.validateGroup("fronts", t.Fronts))
	}
	var shardNodes []string
	for _, shard := range t.Shards {
		if slices.ContainsFunc(shard.Replicas, func(name string) bool { return slices.Contains(shardNodes, name) }) {
			return fmt.Errorf("shard %d shares a node with another shard", shard.Number)
		}
		shardNodes = append(shardNodes, shard.Replicas...)
		if shard.Number == 0 || t.FindShard(shard.Number) != shard {
			return fmt.Errorf("shard number %d must be positive and unique", shard.Number)
		}
		problems = append(problems, t.validateGroup(fmt.Sprintf("shard %d", shard.Number), shard.Replicas))
	}
	if (t.Operator == Entry || t.Operator == Mailbox) && len(t.ListActiveShards()) == 0 {
		return errors.New("at least one shard must not be draining")
	}
	if t.Operator == Entry && (t.PartitionCount == 0 || t.PartitionCount > MaxPartitionCount) {
		return fmt.Errorf("partition_count is %d, expected 1 to %d", t.PartitionCount, MaxPartitionCount)
	}
	return errors.Join(problems...)
}

func (t *Topology) validateGroup(groupName string, nodeNames []string) error {
	if len(nodeNames) == 0 {
		return fmt.Errorf("%s lists no node", groupName)
	}
	for index, name := range nodeNames {
		if t.nodesByName[name] == nil || slices.Index(nodeNames, name) != index {
			return fmt.Errorf("%s lists node %q, which is unknown or repeated", groupName, name)
		}
	}
	return nil
}

// FindNode returns the named node, or nil.
func (t *Topology) FindNode(name string) *hushpb.Node {
	return t.nodesByName[name]
}

// FindShard returns the numbered shard, or nil.
func (t *Topology) FindShard(number uint32) *hushpb.Shard {
	for _, shard := range t.Shards {
		if shard.Number == number {
			return shard
		}
	}
	return nil
}

// ListActiveShards returns the numbers of the shards that are not draining, ascending.
func (t *Topology) ListActiveShards() []uint32 {
	var numbers []uint32
	for _, shard := range t.Shards {
		if !shard.Draining {
			numbers = append(numbers, shard.Number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// AssignShard maps key to an active shard by rendezvous hashing, so that adding or draining a shard
// moves only that shard's share of the keys. The entry assigns members by member key.
func (t *Topology) AssignShard(key []byte) *hushpb.Shard {
	digest := sha256.Sum256(key)
	keyHash := binary.BigEndian.Uint64(digest[:])
	var best *hushpb.Shard
	var bestScore uint64
	for _, shard := range t.Shards {
		// SplitMix64 of the key's hash, at the shard's number.
		score := keyHash + uint64(shard.Number)*0x9e3779b97f4a7c15
		score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
		score = (score ^ score>>27) * 0x94d049bb133111eb
		if !shard.Draining && (best == nil || score > bestScore) {
			best, bestScore = shard, score
		}
	}
	return best
}
