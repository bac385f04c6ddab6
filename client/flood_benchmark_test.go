package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// reportDuration reports the time until condition holds for every client.
func reportDuration(b *testing.B, unit string, clients []*client.Client, condition func(*client.Client) bool) {
	start := time.Now()
	for _, c := range clients {
		for !condition(c) {
			time.Sleep(20 * time.Millisecond)
		}
	}
	b.ReportMetric(time.Since(start).Seconds(), unit)
}

// BenchmarkNetworkFlood has three boosted members flood a group for 60 s, and three more a link.
func BenchmarkNetworkFlood(b *testing.B) {
	_, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters()})
	clients, arrivals := joinClients(b, inviteCode, 12)
	admin, author, reader, leaver, owner, requester, flooders :=
		clients[0], clients[1], clients[2], clients[3], clients[4], clients[5], clients[6:]
	groupID := testutil.RequireValue(harness.IntroduceGroup("Flooded", admin, slices.Concat(clients[1:4], flooders[:3])))
	contactID, link := testutil.RequireValue(harness.Introduce(author, reader)), testutil.RequireValue(owner.CreateLink(client.LinkOptions{}))
	runClients(b, clients...)
	text := strings.Repeat("x", client.MaxTextSize)
	for index, flooder := range flooders {
		flooder.Boost(5 * time.Minute)
		for range 120 {
			if index < 3 {
				testutil.RequireValue(flooder.Send(groupID, text))
			} else {
				testutil.RequireValue(flooder.AddContact(link.Code, "", text))
			}
		}
		for _, c := range []*client.Client{reader, owner} { // The reader's arrivals are then those of the author.
			testutil.PanicOnError(c.SetBlocked(flooder.GetProfile().Member, true))
		}
	}
	time.Sleep(30 * time.Second)
	measureLatency(b, "other-chat", author, contactID, arrivals[2])
	b.ReportMetric(float64(reader.GetStatus().PendingReadCount), "backlog")

	testutil.PanicOnError(leaver.LeaveGroup(groupID))
	testutil.PanicOnError(leaver.DeleteConversation(groupID))
	start := time.Now()
	testutil.PanicOnError(leaver.Flush(b.Context()))
	b.ReportMetric(time.Since(start).Seconds(), "departure-s")

	for _, flooder := range flooders[:3] {
		testutil.PanicOnError(admin.RemoveGroupMember(groupID, flooder.GetProfile().Member))
	}
	reportDuration(b, "removal-s", clients[:3], func(c *client.Client) bool {
		return testutil.RequireValue(c.FindConversation(groupID)).MemberCount <= 4
	})
	testutil.RequireValue(requester.AddContact(link.Code, "", "A real request."))
	reportDuration(b, "request-s", []*client.Client{owner}, func(c *client.Client) bool {
		return len(testutil.RequireValue(c.ListRequests())) > 0
	})
	measureLatency(b, "post", author, groupID, arrivals[2])
}

// BenchmarkNetworkApproval has an admin in the foreground accept 39 requests.
func BenchmarkNetworkApproval(b *testing.B) {
	_, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters()})
	clients, _ := joinClients(b, inviteCode, 40)
	admin := clients[0]
	for _, isBoosted := range []bool{false, true} {
		groupID := testutil.RequireValue(admin.CreateGroup("Tenants")).ID
		link := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: groupID}))
		for _, c := range clients[1:] {
			testutil.RequireValue(c.JoinGroup(link.Code, "", ""))
		}
		if !isBoosted {
			runClients(b, clients...)
		}
		for time.Sleep(burstDuration); len(testutil.RequireValue(admin.ListRequests())) < len(clients)-1; {
			time.Sleep(time.Second)
		}
		if isBoosted {
			admin.Boost(time.Minute)
		}
		for _, request := range testutil.RequireValue(admin.ListRequests()) {
			testutil.RequireValue(admin.AcceptRequest(request.ID, ""))
		}
		reportDuration(b, fmt.Sprintf("boosted-%t-s", isBoosted), clients, func(c *client.Client) bool {
			return testutil.RequireValue(c.FindConversation(groupID)).MemberCount == len(clients)
		})
	}
}
