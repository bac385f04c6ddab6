package replica

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// versionSeparator precedes GroupConfig.Version in a message's group name. Version 1 has no suffix. The version is not
// a field of its own, because release 1 ignores unknown fields but refuses unknown group names.
const versionSeparator = "/v"

func formatWireName(name string, version int) string {
	if version == 1 {
		return name
	}
	return name + versionSeparator + strconv.Itoa(version)
}

// findGroup returns the recipient of the first message of a stream. It refuses a peer with another version.
func (s *server) findGroup(message *hushpb.ReplicaMessage) (*Group, error) {
	name, _, _ := strings.Cut(message.GetGroup(), versionSeparator)
	group := s.host.findGroup(name)
	if group == nil {
		return nil, status.Errorf(codes.Unavailable, "group %q is not started", name)
	}
	isCompatible := message.Group == group.wireName
	group.recordCompatibility(message.FromName, isCompatible)
	if !isCompatible {
		return nil, status.Errorf(codes.FailedPrecondition, "the sender's group and version are %q, expected %q", message.Group, group.wireName)
	}
	return group, nil
}

func (g *Group) recordCompatibility(peerName string, isCompatible bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isCompatible {
		delete(g.incompatiblePeers, peerName)
	} else if !g.incompatiblePeers[peerName] && slices.Contains(g.listMembers(), peerName) {
		g.incompatiblePeers[peerName] = true
		g.logger.Error(ExplainIncompatibility(g.name, []string{peerName}))
	}
}

func (g *Group) listIncompatiblePeers() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	members := g.listMembers()
	maps.DeleteFunc(g.incompatiblePeers, func(name string, _ bool) bool { return !slices.Contains(members, name) })
	return slices.Sorted(maps.Keys(g.incompatiblePeers))
}

// ExplainIncompatibility returns the cause and the remedy of a nonempty Status.IncompatiblePeers.
func ExplainIncompatibility(groupName string, peerNames []string) string {
	return fmt.Sprintf("%s has another state machine version on %s: upgrade all of its replicas to the same release", groupName, strings.Join(peerNames, ", "))
}
