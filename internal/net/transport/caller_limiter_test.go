package transport

import (
	"strconv"
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
)

func TestBusyNodesExcludeNeitherOtherNodesNorOtherOperators(t *testing.T) {
	limiter := newCallerLimiter("slots", 8, 32)
	countAdmitted := func(operator directory.Operator, nodeName string) (count int) {
		for ; ; count++ {
			if _, err := limiter.acquireSlot(operator, nodeName); err != nil {
				return count
			}
		}
	}
	for index, expected := range []int{8, 8, 2, 2, 2, 2, 2, 2, 2, 2, 0} {
		if count := countAdmitted(directory.Entry, "hop1-"+strconv.Itoa(index)); count != expected {
			t.Errorf("node %d got %d slots, expected %d", index, count, expected)
		}
	}
	if count := countAdmitted(directory.Exit, "hop5-1"); count != 8 {
		t.Errorf("another operator's node got %d slots, expected 8", count)
	}
}
