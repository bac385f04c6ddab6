package check

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/bench/history"
)

func TestOutageOfMembersOnLowDataStartsAtASend(t *testing.T) {
	for second, expected := range map[time.Duration][]string{30: nil, 45: {"false_online"}} {
		first, later := buildMessage(1, 0, 25), buildMessage(2, 0, second)
		requireWorkloadViolations(t, "members.low_data = true\n"+testWorkload, expected, slices.Concat(
			eventList{{Type: history.TypeStatus, Member: 1, State: "online"}},
			first[:1], later[:1], first[1:], later[1:], buildRead(1, 25, 50), buildRead(2, second, 50), eventList{{Type: history.TypeEnd}},
		))
	}
}
