package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// These benchmarks run the real servers with the production parameters. Use -benchtime=1x.

// burstDuration outlasts the catch-up burst of a new connection.
const burstDuration = 15 * time.Second

// joinClients returns unconnected clients, and for each the times at which it receives messages.
func joinClients(b *testing.B, inviteCode string, count int) (clients []*client.Client, arrivals []chan time.Time) {
	clients, arrivals = make([]*client.Client, count), make([]chan time.Time, count)
	shared := session.NewShared()
	var joins errgroup.Group
	joins.SetLimit(16)
	for i := range clients {
		arrivals[i] = make(chan time.Time, 1024)
		trace := &client.Trace{Event: func(event client.Event) {
			if event.Kind == client.EventMessageReceived {
				arrivals[i] <- time.Now()
			}
		}}
		joins.Go(func() (err error) {
			options := client.Options{Trace: trace}
			harness.SetShared(&options, shared)
			clients[i], err = client.Join(b.Context(), options, inviteCode, fmt.Sprint("Member ", i))
			return err
		})
	}
	testutil.PanicOnError(joins.Wait())
	return clients, arrivals
}

func runClients(b *testing.B, clients ...*client.Client) {
	for _, c := range clients {
		go func() { _ = c.Run(context.Background()) }()
		b.Cleanup(func() { testutil.PanicOnError(c.Close()) })
	}
}

// measureLatency sends 20 messages at random phases of a round, and reports their latencies to all recipients.
func measureLatency(b *testing.B, name string, sender *client.Client, conversationID string, recipients ...chan time.Time) {
	var latencies []time.Duration
	for range 20 {
		time.Sleep(rand.N(time.Second))
		start := time.Now()
		testutil.RequireValue(sender.Send(conversationID, "We meet at six."))
		for _, arrival := range recipients {
			latencies = append(latencies, (<-arrival).Sub(start))
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds(), name+"-p50-s")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), name+"-p99-s")
}

func BenchmarkNetworkGroup(b *testing.B) {
	_, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters()})
	clients, arrivals := joinClients(b, inviteCode, client.MaxGroupSize)
	admin := clients[0]
	fullID, halfID := testutil.RequireValue(harness.IntroduceGroup("Full", admin, clients[1:])),
		testutil.RequireValue(harness.IntroduceGroup("Half", admin, clients[1:500]))
	// Simultaneous catch-up bursts would overload a machine that also runs every server.
	for batch := range slices.Chunk(clients, 25) {
		runClients(b, batch...)
		time.Sleep(time.Second)
	}
	time.Sleep(burstDuration)
	measureLatency(b, "post", admin, fullID, arrivals[1:]...)

	// The removal is complete when every remaining member has read a post under the new key.
	start := time.Now()
	testutil.PanicOnError(admin.RemoveGroupMember(halfID, clients[1].GetProfile().Member))
	testutil.RequireValue(admin.Send(halfID, "Under the new key."))
	for _, arrival := range arrivals[2:500] {
		<-arrival
	}
	b.ReportMetric(time.Since(start).Seconds(), "removal-s")
}

// BenchmarkNetworkCatchUp has a member with 100 contacts and 20 groups. The day passes as a jump of
// the servers' clocks, so its index is nearly empty: BenchmarkDayOfHints measures a full one.
func BenchmarkNetworkCatchUp(b *testing.B) {
	cluster, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters()})
	clients, arrivals := joinClients(b, inviteCode, 101)
	member, contacts := clients[0], clients[1:]
	var ids []string
	for _, contact := range contacts {
		ids = append(ids, testutil.RequireValue(harness.Introduce(member, contact)))
	}
	for members := range slices.Chunk(contacts, 5) {
		testutil.RequireValue(harness.IntroduceGroup("Group", member, members))
	}
	for i := range 150 {
		testutil.RequireValue(contacts[i%100].Send(ids[i%100], "While you were away."))
	}
	runClients(b, contacts...)
	for _, contact := range contacts {
		testutil.PanicOnError(contact.Flush(b.Context()))
	}
	cluster.SetClockOffset(24 * time.Hour)
	time.Sleep(burstDuration)

	start := time.Now()
	runClients(b, member)
	for range 150 {
		<-arrivals[0]
	}
	b.ReportMetric(time.Since(start).Seconds(), "catch-up-s")
	testutil.PanicOnError(member.Sync(b.Context()))
	measureLatency(b, "100-contacts", contacts[0], ids[0], arrivals[0])
	measureLatency(b, "1-contact", member, ids[0], arrivals[1])
}
