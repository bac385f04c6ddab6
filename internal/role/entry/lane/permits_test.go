package lane

import (
	"slices"
	"testing"
	"time"
)

func TestPermitsFollowTheRequestsOrderAndTheQuota(t *testing.T) {
	const requestCount, slotCount, quota, interval = 1000, 12, 60, 500 * time.Millisecond
	var queue permitQueue[int]
	for recipient := range 2 * requestCount {
		queue.addRequest(recipient%requestCount, slotCount, false) // A second request keeps the position of the first.
	}
	queue.pruneRequests(func(recipient int) bool { return recipient%10 != 0 })
	now := time.Unix(1e9, 0)
	if permits := queue.takePermits(now, 0, interval); len(permits) != 0 {
		t.Fatalf("%d permits were granted without a quota, expected none", len(permits))
	}
	var recipients []int
	for round := 1; queue.hasRequests(); round++ {
		for range grantsPerRound {
			now = now.Add(interval / grantsPerRound)
			for _, granted := range queue.takePermits(now, quota, interval) {
				recipients = append(recipients, granted.recipient)
				queue.recordUse(granted.slotCount)
			}
		}
		if excess := len(recipients)*slotCount - round*quota; excess > slotCount || excess < 0 && queue.hasRequests() {
			t.Fatalf("%d slots were granted in %d rounds, expected %d a round", len(recipients)*slotCount, round, quota)
		}
	}
	if len(recipients) != requestCount*9/10 || !slices.IsSorted(recipients) {
		t.Errorf("the %d permits went to %v, expected each connected recipient once and in order", len(recipients), recipients)
	}
}

func TestLateFailureOfAnOlderRoundDoesNotStopPermits(t *testing.T) {
	var health roundHealth
	for index, step := range []struct {
		round                  uint64
		hasReplies, isExpected bool
	}{{10, false, false}, {11, false, true}, {15, true, false}, {12, false, false}, {13, false, false}, {16, false, false}, {17, false, true}} {
		if health.recordPass(step.round, step.hasReplies); health.isFailing() != step.isExpected {
			t.Errorf("isFailing is %t after step %d, expected %t", !step.isExpected, index, step.isExpected)
		}
	}
}

func TestUnusedPermitsDoNotHoldUpAnUpload(t *testing.T) {
	t.Run("first requests", func(t *testing.T) { requirePermitBehindIdlers(t, 1000, false) })
	t.Run("few repetitions", func(t *testing.T) { requirePermitBehindIdlers(t, 100, true) })
	t.Run("many repetitions", func(t *testing.T) { requirePermitBehindIdlers(t, 1000, true) })
}

func requirePermitBehindIdlers(t *testing.T, idlerCount int, isRepetition bool) {
	const slotCount, quota, interval = 12, 60, 500 * time.Millisecond
	var queue permitQueue[int]
	for recipient := range idlerCount + 1 {
		queue.addRequest(recipient, slotCount, false)
	}
	now := time.Unix(1e9, 0)
	for end := now.Add(15 * time.Second); now.Before(end); now = now.Add(interval / grantsPerRound) {
		for _, granted := range queue.takePermits(now, quota, interval) {
			if granted.recipient == idlerCount {
				return
			}
			queue.addRequest(granted.recipient, slotCount, isRepetition)
		}
	}
	t.Errorf("a request has no permit after 15 s behind %d that are never used", idlerCount)
}

func TestRepeatedSlotsDoNotWaitForTheBacklogAgain(t *testing.T) {
	const backlogCount = 100
	var queue permitQueue[int]
	for recipient := range backlogCount + 1 {
		queue.addRequest(recipient, 12, recipient == backlogCount)
	}
	if permits := queue.takePermits(time.Unix(1e9, 0), 12, time.Second); len(permits) != 1 || permits[0].recipient != backlogCount {
		t.Errorf("the permits are %v, expected one for the repetition of recipient %d", permits, backlogCount)
	}
}

func TestRepetitionsGetHalfOfThePermittedSlots(t *testing.T) {
	const requestCount, largeCount = 100, 12
	for _, slotCounts := range [][2]int{{largeCount, largeCount}, {2, largeCount}, {largeCount, 2}} {
		var queue permitQueue[int]
		for recipient := range requestCount { // The odd recipients are repetitions.
			queue.addRequest(recipient, slotCounts[recipient%2], recipient%2 == 1)
		}
		var grantedCounts [2]int
		for range requestCount / 2 {
			granted := queue.popRequest()
			if grantedCounts[granted.recipient%2] += granted.slotCount; max(grantedCounts[0]-grantedCounts[1], grantedCounts[1]-grantedCounts[0]) > largeCount {
				t.Fatalf("first requests and repetitions of %v slots got %v, expected equal shares", slotCounts, grantedCounts)
			}
		}
		if queue.pruneRequests(func(int) bool { return false }); queue.hasRequests() || len(queue.repetitions) != 0 {
			t.Errorf("%d repetitions remain without a connection, expected none", len(queue.repetitions))
		}
	}
}
