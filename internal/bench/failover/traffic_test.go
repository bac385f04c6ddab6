package failover

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

// sendInterval is that of each member. It is no multiple of the round interval.
const sendInterval = 2130 * time.Millisecond

// traffic is pairs of members that send each other texts, evenly spread over time.
type traffic struct {
	mutex    sync.Mutex
	messages []message
}

// readTime is zero until the recipient has the text.
type message struct{ sendTime, readTime time.Time }

func startTraffic(t *testing.T, c *cluster, memberCount int, usage client.DataUsage) *traffic {
	load, members := new(traffic), make([]*client.Client, memberCount)
	var workers sync.WaitGroup
	for index := range members {
		workers.Go(func() {
			options, shared := client.Options{Trace: &client.Trace{Event: load.recordEvent}}, session.NewShared()
			shared.Dial = c.network.newDialer(memberHost)
			shared.SkipCatchUp(true)
			harness.SetShared(&options, shared)
			members[index] = testutil.RequireValue(client.Join(t.Context(), options, c.inviteCode, fmt.Sprint("Member ", index)))
			testutil.RequireNoError(t, members[index].SetDataUsage(usage))
		})
	}
	workers.Wait()
	t.Cleanup(func() {
		workers.Wait()
		for _, member := range members {
			testutil.RequireNoError(t, member.Close())
		}
	})
	var conversationID string
	for index, member := range members {
		if index%2 == 0 {
			conversationID = testutil.RequireValue(harness.Introduce(member, members[index+1]))
		}
		id := conversationID
		workers.Go(func() { _ = member.Run(t.Context()) })
		workers.Go(func() {
			for delay := sendInterval * time.Duration(index+1) / time.Duration(memberCount); notify.Sleep(t.Context(), delay) == nil; delay = sendInterval {
				testutil.RequireValue(member.Send(id, strconv.Itoa(load.addMessage())))
			}
		})
	}
	return load
}

func (l *traffic) addMessage() (index int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.messages = append(l.messages, message{sendTime: time.Now()})
	return len(l.messages) - 1
}

func (l *traffic) recordEvent(event client.Event) {
	if event.Kind == client.EventMessageReceived {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.messages[testutil.RequireValue(strconv.Atoi(event.Message.Text))].readTime = time.Now()
	}
}

// measurePeriod returns the greatest latency of the texts that were sent from start to end, and the longest time
// between two of their reads. An unread text counts as read now.
func (l *traffic) measurePeriod(start, end time.Time) (maxLatency, maxGap time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var readTimes []time.Time
	for _, sent := range l.messages {
		if readTime := cmp.Or(sent.readTime, time.Now()); sent.sendTime.After(start) && sent.sendTime.Before(end) {
			maxLatency, readTimes = max(maxLatency, readTime.Sub(sent.sendTime)), append(readTimes, readTime)
		}
	}
	slices.SortFunc(readTimes, time.Time.Compare)
	for index := 1; index < len(readTimes); index++ {
		maxGap = max(maxGap, readTimes[index].Sub(readTimes[index-1]))
	}
	return maxLatency, maxGap
}

// measureTimelyShare returns the share of the texts from start to end that were read within maxLatency.
func (l *traffic) measureTimelyShare(start, end time.Time, maxLatency time.Duration) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sentCount, timelyCount float64
	for _, sent := range l.messages {
		if sent.sendTime.After(start) && sent.sendTime.Before(end) {
			if sentCount++; !sent.readTime.IsZero() && sent.readTime.Sub(sent.sendTime) <= maxLatency {
				timelyCount++
			}
		}
	}
	return timelyCount / sentCount
}
