package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// BenchmarkNetworkChangesInBacklog has members on low return after an hour to 60 posts, among which a group of 30 has changed.
// A schedule has an "a" for each addition, and an "r" for each removal. The members return one at a time.
func BenchmarkNetworkChangesInBacklog(b *testing.B) {
	const memberCount, readerCount, postCount = 30, 3, 60
	for _, schedule := range []string{"a", "r", "aaaaaaaaaa", "aaaraaaraa", "rrrrrrrrrr"} {
		b.Run(schedule, func(b *testing.B) {
			cluster, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters(), IsUnreplicated: true})
			clients, arrivals := joinClients(b, inviteCode, memberCount+len(schedule))
			admin, joiners := clients[0], clients[memberCount:]
			groupID := testutil.RequireValue(harness.IntroduceGroup("Group", admin, clients[1:memberCount]))
			link := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: groupID}))
			runClients(b, admin)
			admin.Boost(5 * time.Minute)
			for index, kind := range schedule {
				if kind == 'r' {
					testutil.PanicOnError(admin.RemoveGroupMember(groupID, clients[memberCount-1-index].GetProfile().Member))
				} else {
					addOfflineMember(b, admin, joiners[index], link.Code)
				}
				testutil.PanicOnError(admin.Flush(b.Context()))
				for number := range postCount / len(schedule) {
					testutil.RequireValue(admin.Send(groupID, fmt.Sprint("Post ", index, ".", number)))
				}
				testutil.PanicOnError(admin.Flush(b.Context()))
			}
			newest := testutil.RequireValue(admin.ListMessages(groupID, client.Page{Limit: 1}))[0]
			cluster.SetClockOffset(time.Hour)
			time.Sleep(burstDuration)
			for index := 1; index <= readerCount; index++ {
				reader := clients[index]
				testutil.PanicOnError(reader.SetDataUsage(client.DataLow))
				start := time.Now()
				runClients(b, reader)
				for _, err := reader.GetMessage(newest.ID); err != nil; _, err = reader.GetMessage(newest.ID) {
					<-arrivals[index]
				}
				b.ReportMetric(time.Since(start).Seconds(), fmt.Sprintf("newest-s-%d", index))
			}
		})
	}
}

func addOfflineMember(b *testing.B, admin, joiner *client.Client, link string) {
	testutil.RequireValue(joiner.JoinGroup(link, "", ""))
	go func() { _ = joiner.Run(b.Context()) }()
	nodetest.WaitUntil(b, "the request arrives", func() bool { return len(testutil.RequireValue(admin.ListRequests())) > 0 })
	testutil.PanicOnError(joiner.Close())
	testutil.RequireValue(admin.AcceptRequest(testutil.RequireValue(admin.ListRequests())[0].ID, ""))
}

// BenchmarkNetworkApprovals has an admin on normal, without a boost, approve 40 requests through a shared link.
func BenchmarkNetworkApprovals(b *testing.B) {
	const requesterCount = 40
	_, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters(), IsUnreplicated: true})
	clients, _ := joinClients(b, inviteCode, 1+requesterCount)
	admin, requesters := clients[0], clients[1:]
	groupID := testutil.RequireValue(admin.CreateGroup("Group")).ID
	link := testutil.RequireValue(admin.CreateLink(client.LinkOptions{GroupID: groupID, IsShared: true}))
	runClients(b, clients...)
	for _, requester := range requesters {
		testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
	}
	nodetest.WaitUntil(b, "the requests arrive", func() bool { return len(testutil.RequireValue(admin.ListRequests())) == requesterCount })
	start := time.Now()
	for _, request := range testutil.RequireValue(admin.ListRequests()) {
		testutil.RequireValue(admin.AcceptRequest(request.ID, ""))
	}
	testutil.PanicOnError(admin.Flush(b.Context()))
	b.ReportMetric(time.Since(start).Seconds(), "flushed-s")
	for _, unit := range []string{"joined-s", "named-s"} {
		for _, requester := range requesters {
			nodetest.WaitUntil(b, unit, func() bool {
				members, err := requester.ListGroupMembers(groupID)
				isUnnamed := func(member client.GroupMember) bool { return member.DisplayName == "" }
				return err == nil && (unit == "joined-s" || !slices.ContainsFunc(members, isUnnamed))
			})
		}
		b.ReportMetric(time.Since(start).Seconds(), unit)
	}
}
