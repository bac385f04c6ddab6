package provision

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Allocator returns an unused host:port on the named node's host.
type Allocator func(nodeName string) (string, error)

// NewHostAllocator assigns nodes to hosts round-robin, so that consecutive nodes, such as the
// replicas of a group, are on different hosts. Each host's ports count up from firstPort.
func NewHostAllocator(hosts []string, firstPort uint16) Allocator {
	hostsByNode, portCounts := map[string]string{}, map[string]int{}
	return func(nodeName string) (string, error) {
		host, found := hostsByNode[nodeName]
		if !found {
			host = hosts[len(hostsByNode)%len(hosts)]
			hostsByNode[nodeName] = host
		}
		port := int(firstPort) + portCounts[host]
		if portCounts[host]++; port == 0 || port > math.MaxUint16 {
			return "", fmt.Errorf("host %s would need port %d: choose another first port", host, port)
		}
		return net.JoinHostPort(host, strconv.Itoa(port)), nil
	}
}

// AssignAddresses gives each node the addresses that it needs and lacks.
func AssignAddresses(topology *hushpb.Topology, allocate Allocator) (err error) {
	for _, node := range topology.Nodes {
		if node.Address == "" {
			if node.Address, err = allocate(node.Name); err != nil {
				return err
			}
		}
		if node.PublicAddress == "" && needsPublicAddress(topology, node.Name) {
			if node.PublicAddress, err = allocate(node.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

var hostNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// ParseHosts parses host names or IP addresses, separated by commas or white space. A # starts a comment.
func ParseHosts(data []byte) (hosts []string, err error) {
	text, err := io.ReadAll(newTextReader(data))
	if err != nil {
		return nil, err
	}
	for _, line := range strings.FieldsFunc(strings.ToLower(string(text)), func(r rune) bool { return r == '\r' || r == '\n' }) {
		line, _, _ = strings.Cut(line, "#")
		for host := range strings.FieldsSeq(strings.ReplaceAll(line, ",", " ")) {
			if _, err := netip.ParseAddr(host); err != nil && !hostNamePattern.MatchString(host) {
				return nil, fmt.Errorf("host is %q, expected a name or an IP address without a port", host)
			}
			if slices.Contains(hosts, host) {
				return nil, fmt.Errorf("host %s is listed twice", host)
			}
			hosts = append(hosts, host)
		}
	}
	if len(hosts) == 0 {
		return nil, errors.New("the list of hosts is empty")
	}
	return hosts, nil
}
