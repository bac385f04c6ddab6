package provision

import (
	"cmp"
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

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Allocator returns an unused host:port on a node's host. It also sets the node's site, if it knows one.
type Allocator func(node *hushpb.Node) (string, error)

// Host is a machine. Site may be empty.
type Host struct{ Name, Site string }

func normalizeSite(site string) string { return strings.ToLower(strings.TrimSpace(site)) }

// interleaveSites orders hosts so that consecutive ones are in different sites, while several sites have hosts left.
func interleaveSites(hosts []Host) []Host {
	ranks, counts := map[Host]int{}, map[string]int{}
	for _, host := range hosts {
		ranks[host] = counts[host.Site]
		counts[host.Site]++
	}
	return slices.SortedStableFunc(slices.Values(hosts), func(a, b Host) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(a.Site, b.Site))
	})
}

// NewHostAllocator assigns nodes to sites round-robin, and likewise to the hosts of each site, so that consecutive nodes,
// such as the replicas of a group, are in different sites and on different hosts. Each host's ports count up from firstPort.
func NewHostAllocator(hosts []Host, firstPort uint16) Allocator {
	hostsByNode, portCounts, hosts := map[string]Host{}, map[string]int{}, interleaveSites(hosts)
	return func(node *hushpb.Node) (string, error) {
		if _, found := hostsByNode[node.Name]; !found {
			hostsByNode[node.Name] = hosts[len(hostsByNode)%len(hosts)]
		}
		host := hostsByNode[node.Name].Name
		node.Site = hostsByNode[node.Name].Site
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
			if node.Address, err = allocate(node); err != nil {
				return err
			}
		}
		if node.PublicAddress == "" && needsPublicAddress(topology, node.Name) {
			if node.PublicAddress, err = allocate(node); err != nil {
				return err
			}
			if err := assignLoopbackWebSocket(topology, node); err != nil {
				return err
			}
		}
	}
	return nil
}

var hostNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// ParseHosts parses host names or IP addresses, separated by commas or white space. A # starts a comment.
// Either every host is followed by @SITE, or none is.
func ParseHosts(data []byte) (hosts []Host, err error) {
	text, err := io.ReadAll(newTextReader(data))
	if err != nil {
		return nil, err
	}
	for _, line := range strings.FieldsFunc(strings.ToLower(string(text)), func(r rune) bool { return r == '\r' || r == '\n' }) {
		line, _, _ = strings.Cut(line, "#")
		for field := range strings.FieldsSeq(strings.ReplaceAll(line, ",", " ")) {
			host, site, _ := strings.Cut(field, "@")
			if err := directory.ValidateSite(site); err != nil {
				return nil, fmt.Errorf("host %s: %w", host, err)
			}
			if len(hosts) > 0 && (site == "") != (hosts[0].Site == "") {
				return nil, fmt.Errorf("only one of the hosts %s and %s has a site, expected HOST@SITE for all or none", hosts[0].Name, host)
			}
			if _, err := netip.ParseAddr(host); err != nil && !hostNamePattern.MatchString(host) {
				return nil, fmt.Errorf("host is %q, expected a name or an IP address without a port", host)
			}
			if slices.ContainsFunc(hosts, func(other Host) bool { return other.Name == host }) {
				return nil, fmt.Errorf("host %s is listed twice", host)
			}
			hosts = append(hosts, Host{host, site})
		}
	}
	if len(hosts) == 0 {
		return nil, errors.New("the list of hosts is empty")
	}
	return hosts, nil
}
