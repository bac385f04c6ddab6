package wan

import (
	"net/netip"
	"testing"
	"time"
)

var (
	nodeA1 = netip.MustParseAddr("127.101.0.1")
	nodeA2 = netip.MustParseAddr("127.101.0.2")
	nodeB  = netip.MustParseAddr("127.102.0.1")
)

func TestEachPathHasItsDelayAndItsOutage(t *testing.T) {
	const ms = time.Millisecond
	emulated, now := newLinks(Config{RoundTrip: 40 * ms, MemberRoundTrip: 60 * ms, LocalRoundTrip: 2 * ms}), time.Now()
	for _, test := range []struct {
		sender, receiver netip.Addr
		expected         time.Duration
	}{{nodeA1, nodeA2, ms}, {nodeA1, nodeB, 20 * ms}, {nodeB, nodeA1, 20 * ms}, {memberAddress, nodeA1, 30 * ms}} {
		if arrival, isDelivered := emulated.scheduleArrival(now, test.sender, test.receiver, 100); !isDelivered || arrival.Sub(now) != test.expected {
			t.Errorf("%+v: the delay is %v, and isDelivered %t", test, arrival.Sub(now), isDelivered)
		}
		emulated.setSiteDown("a", true)
		if _, isDelivered := emulated.scheduleArrival(now, test.sender, test.receiver, 100); isDelivered != (test.receiver == nodeA2) {
			t.Errorf("%+v: during the outage of site a, isDelivered is %t", test, isDelivered)
		}
		emulated.setSiteDown("a", false)
	}
}

func TestBandwidthLimitQueuesAndThenDrops(t *testing.T) {
	emulated, now := newLinks(Config{NodeBitsPerSecond: 8e6}), time.Now()
	for count := 1; count <= 60; count++ {
		arrival, isDelivered := emulated.scheduleArrival(now, nodeA1, nodeA2, 1000)
		if expected := time.Duration(count) * time.Millisecond; isDelivered != (expected <= maxQueueDelay+time.Millisecond) || isDelivered && arrival.Sub(now) != expected {
			t.Errorf("packet %d has a delay of %v, and isDelivered %t", count, arrival.Sub(now), isDelivered)
		}
	}
}

func TestJitterKeepsTheOrderAndLossHasItsShare(t *testing.T) {
	emulated, now := newLinks(Config{Jitter: time.Second, LossShare: 0.1}), time.Now()
	lostCount, previous := 0, now
	for range 10_000 {
		if arrival, isDelivered := emulated.scheduleArrival(now, nodeA1, nodeB, 100); !isDelivered {
			lostCount++
		} else if !arrival.After(previous) {
			t.Fatalf("a packet arrives %v before its predecessor", previous.Sub(arrival))
		} else {
			previous = arrival
		}
	}
	if lostCount < 900 || lostCount > 1100 {
		t.Errorf("%d of 10,000 packets were lost, expected about 1,000", lostCount)
	}
}
