package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// BenchmarkNetworkWeekAway has a member on low, whose profile is on disk, return to 1,200 messages from 8 contacts and 5 groups.
// The week passes in 21 jumps of the servers' clocks, so the backlog is spread over real mailboxes and real digests.
func BenchmarkNetworkWeekAway(b *testing.B) {
	const messageCount, contactCount, groupCount, jumpCount, postShare = 1200, 8, 5, 21, 0.7
	cluster, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters(), IsUnreplicated: true})
	authors, arrivals := joinClients(b, inviteCode, contactCount)
	for _, arrival := range arrivals {
		go func() {
			for range arrival {
			}
		}()
	}
	var mutex sync.Mutex
	readTimes := map[string]time.Time{}
	trace := &client.Trace{Event: func(event client.Event) {
		if mutex.Lock(); event.Kind == client.EventMessageReceived {
			readTimes[event.Message.Text] = time.Now()
		}
		mutex.Unlock()
	}}
	options := client.Options{Directory: b.TempDir(), Passphrase: "a", Trace: trace}
	member := testutil.RequireValue(client.Join(b.Context(), options, inviteCode, "Member"))
	testutil.PanicOnError(member.SetDataUsage(client.DataLow))
	// Author i writes to chat i, and to the group at contactCount + i.
	var chatIDs []string
	for _, author := range authors {
		chatIDs = append(chatIDs, testutil.RequireValue(harness.Introduce(author, member)))
	}
	for _, author := range authors[:groupCount] {
		chatIDs = append(chatIDs, testutil.RequireValue(harness.IntroduceGroup("Group", author, []*client.Client{member})))
	}
	runClients(b, authors...)

	random, newestTexts := rand.New(rand.NewPCG(1, 0)), map[int]string{}
	for jump, number := 1, 0; jump <= jumpCount; jump++ {
		for ; number < messageCount*jump/jumpCount; number++ {
			chat := random.IntN(contactCount)
			if random.Float64() < postShare {
				chat = contactCount + random.IntN(groupCount)
			}
			newestTexts[chat] = fmt.Sprint("Message ", number)
			testutil.RequireValue(authors[chat%contactCount].Send(chatIDs[chat], newestTexts[chat]))
		}
		for _, author := range authors {
			author.Boost(time.Minute)
		}
		for _, author := range authors {
			testutil.PanicOnError(author.Flush(b.Context()))
		}
		cluster.SetClockOffset(7 * 24 * time.Hour * time.Duration(jump) / jumpCount)
	}
	time.Sleep(burstDuration)

	start := time.Now()
	runClients(b, member)
	nodetest.WaitUntil(b, "every message is read", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(readTimes) == messageCount
	})
	var newestDelay, lastDelay time.Duration
	for _, text := range newestTexts {
		newestDelay = max(newestDelay, readTimes[text].Sub(start))
	}
	for _, readTime := range readTimes {
		lastDelay = max(lastDelay, readTime.Sub(start))
	}
	b.ReportMetric(newestDelay.Seconds(), "newest-s")
	b.ReportMetric(lastDelay.Seconds(), "all-s")
	b.ReportMetric(float64(member.GetTraffic().ReceivedBytes)/1e6, "received-MB")
}
