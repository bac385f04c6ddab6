// Package wan emulates the links between sites on one Linux machine. A run and its cluster execute in a
// private network namespace, whose packets pass through a delay line behind a TUN device. The kernel's TCP
// therefore meets real round trips, losses and outages. The hush binary does not contain this package.
package wan

import (
	"fmt"
	"net/netip"
	"time"

	"hushmarket.example/hush/internal/deploy/provision"
)

// MaxSiteCount bounds Config.SiteCount. Sites are named a, b, c and so on.
const MaxSiteCount = 8

const (
	// Hosts of site i are 127.(firstSiteOctet+i).x.y. Members connect from memberAddress.
	firstSiteOctet = 101
	hostsPerSite   = 1000
	// memberSite is the index of the members' location.
	memberSite = -1
)

var memberAddress = netip.AddrFrom4([4]byte{127, firstSiteOctet + memberSite, 0, 1})

// MaxPhoneAddressCount bounds the argument of GetPhoneAddress.
const MaxPhoneAddressCount = 250 * 250

// GetPhoneAddress returns a source address at the members' location, which no other member uses.
func GetPhoneAddress(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, firstSiteOctet + memberSite, byte(1 + number/250), byte(1 + number%250)})
}

// Config describes the links. A zero bandwidth is unlimited.
type Config struct {
	SiteCount int
	// RoundTrip applies between two sites, MemberRoundTrip between a member and any site, and LocalRoundTrip within a site.
	RoundTrip, MemberRoundTrip, LocalRoundTrip time.Duration
	// Jitter is the most that a round trip outside a site is longer.
	Jitter time.Duration
	// LossShare is the probability that a packet outside a site is dropped.
	LossShare float64
	// NodeBitsPerSecond limits each node in each direction. SiteBitsPerSecond limits what one site sends to another.
	NodeBitsPerSecond, SiteBitsPerSecond float64
	MTU                                  int
}

// FormatSite returns the name of the site with the given index.
func FormatSite(index int) string { return string(rune('a' + index)) }

// ListHosts returns the hosts on which a cluster's nodes must be provisioned.
func (c Config) ListHosts() (hosts []provision.Host) {
	for index := range hostsPerSite {
		for site := range c.SiteCount {
			hosts = append(hosts, provision.Host{Name: fmt.Sprintf("127.%d.%d.%d", firstSiteOctet+site, index/250, 1+index%250), Site: FormatSite(site)})
		}
	}
	return hosts
}

// isLocalTrafficImpaired reports whether packets within a site need the delay line.
func (c Config) isLocalTrafficImpaired() bool { return c.LocalRoundTrip > 0 || c.NodeBitsPerSecond > 0 }

func getSite(address netip.Addr) int { return int(address.As4()[1]) - firstSiteOctet }
