package wan

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// maxQueueDelay is the buffer of a bandwidth limit. A packet that would wait longer is dropped.
const maxQueueDelay = 50 * time.Millisecond

// bottleneck identifies a bandwidth limit: a node's egress or ingress, or the path between two sites.
type bottleneck struct {
	sender, receiver         netip.Addr
	senderSite, receiverSite int
}

// links computes the arrival time of each packet. It is safe for concurrent use.
type links struct {
	Config
	mutex      sync.Mutex
	random     *rand.Rand
	isSiteDown map[string]bool
	isDropped  map[netip.Addr]bool
	// memberBytes holds the size of the packets from and to each address of a member.
	memberBytes map[netip.Addr]uint64
	// idleTimes holds the time at which each bottleneck has transmitted its queue.
	idleTimes map[bottleneck]time.Time
	// lastArrivals is keyed by sender and receiver. Jitter does not reorder their packets.
	lastArrivals map[[2]netip.Addr]time.Time
}

func newLinks(config Config) *links {
	return &links{
		Config: config, random: rand.New(rand.NewPCG(0, 0)), isSiteDown: map[string]bool{},
		isDropped: map[netip.Addr]bool{}, memberBytes: map[netip.Addr]uint64{},
		idleTimes: map[bottleneck]time.Time{}, lastArrivals: map[[2]netip.Addr]time.Time{},
	}
}

func (l *links) setSiteDown(site string, isDown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSiteDown[site] = isDown
}

func (l *links) dropAddress(address netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDropped[address] = true
}

func (l *links) copyMemberBytes() map[netip.Addr]uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.memberBytes)
}

// scheduleArrival returns when a packet of size bytes that is sent at now arrives, or false if it is dropped.
func (l *links) scheduleArrival(now time.Time, sender, receiver netip.Addr, size int) (time.Time, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	senderSite, receiverSite := getSite(sender), getSite(receiver)
	if senderSite == memberSite {
		l.memberBytes[sender] += uint64(size)
	} else if receiverSite == memberSite {
		l.memberBytes[receiver] += uint64(size)
	}
	if l.isDropped[sender] || l.isDropped[receiver] {
		return now, false
	}
	roundTrip, siteRate := l.LocalRoundTrip, 0.0
	if senderSite != receiverSite {
		if l.isSiteDown[FormatSite(senderSite)] || l.isSiteDown[FormatSite(receiverSite)] || l.random.Float64() < l.LossShare {
			return now, false
		}
		if roundTrip, siteRate = l.RoundTrip, l.SiteBitsPerSecond; senderSite == memberSite || receiverSite == memberSite {
			roundTrip, siteRate = l.MemberRoundTrip, 0
		}
		roundTrip += time.Duration(l.random.Int64N(int64(l.Jitter) + 1))
	}
	arrival := now
	for _, limit := range []struct {
		bottleneck
		bitsPerSecond float64
	}{
		{bottleneck{sender: sender}, l.getNodeRate(senderSite)},
		{bottleneck{senderSite: senderSite, receiverSite: receiverSite}, siteRate},
		{bottleneck{receiver: receiver}, l.getNodeRate(receiverSite)},
	} {
		if limit.bitsPerSecond == 0 {
			continue
		}
		// Each queue is entered at now, so that a backlog in one does not leave the next idle.
		start := selectLater(now, l.idleTimes[limit.bottleneck])
		if start.Sub(now) > maxQueueDelay {
			return now, false
		}
		end := start.Add(time.Duration(float64(8*size) / limit.bitsPerSecond * float64(time.Second)))
		l.idleTimes[limit.bottleneck], arrival = end, selectLater(arrival, end)
	}
	path := [2]netip.Addr{sender, receiver}
	arrival = selectLater(arrival.Add(roundTrip/2), l.lastArrivals[path].Add(time.Nanosecond))
	l.lastArrivals[path] = arrival
	return arrival, true
}

func (l *links) getNodeRate(site int) float64 {
	if site == memberSite {
		return 0
	}
	return l.NodeBitsPerSecond
}

func selectLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
