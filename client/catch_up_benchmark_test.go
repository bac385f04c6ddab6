package client_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// BenchmarkNetworkGroupBacklog has a member return to 1,060 posts after 7 days, which pass as a jump of the servers' clocks.
// A new post is sent one second after its client starts.
func BenchmarkNetworkGroupBacklog(b *testing.B) {
	const postCount = 1060
	cluster, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters()})
	clients, arrivals := joinClients(b, inviteCode, 11)
	member, authors := clients[0], clients[1:]
	for _, arrival := range arrivals {
		go func() {
			for range arrival {
			}
		}()
	}
	groupID := testutil.RequireValue(harness.IntroduceGroup("Group", authors[0], append(authors[1:len(authors):len(authors)], member)))
	for index := range postCount {
		testutil.RequireValue(authors[index%len(authors)].Send(groupID, "While you were away."))
	}
	runClients(b, authors...)
	for _, author := range authors {
		testutil.PanicOnError(author.Flush(b.Context()))
	}
	cluster.SetClockOffset(7 * 24 * time.Hour)
	time.Sleep(burstDuration)

	start := time.Now()
	runClients(b, member)
	time.Sleep(time.Second)
	post := testutil.RequireValue(authors[0].Send(groupID, "A new post."))
	reportDuration(b, "new-post-s", clients[:1], func(c *client.Client) bool {
		_, err := c.GetMessage(post.ID)
		return err == nil
	})
	for testutil.RequireValue(member.FindConversation(groupID)).UnreadCount <= postCount {
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(time.Since(start).Seconds(), "backlog-s")
}
