package client_test

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// BenchmarkNetworkIdleTraffic reports the bytes of each data setting, without TCP and IP headers, for a member of 20 groups.
// An iteration is a minute. Run it with -benchtime 4x.
func BenchmarkNetworkIdleTraffic(b *testing.B) {
	_, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters()})
	members := map[client.DataUsage]*client.Client{}
	for _, usage := range []client.DataUsage{client.DataNormal, client.DataLow, client.DataSaver} {
		member := testutil.RequireValue(client.Join(b.Context(), client.Options{}, inviteCode, string(usage)))
		b.Cleanup(func() { testutil.PanicOnError(member.Close()) })
		for index := range 20 {
			testutil.RequireValue(member.CreateGroup(fmt.Sprint(index)))
		}
		go func() { _ = member.Run(b.Context()) }()
		testutil.PanicOnError(member.Sync(b.Context()))
		testutil.PanicOnError(member.SetDataUsage(usage))
		members[usage] = member
	}
	time.Sleep(70 * time.Second) // The catch-up ends, and the standby connections close.
	countBytes := func(usage client.DataUsage) float64 {
		traffic := members[usage].GetTraffic()
		return float64(traffic.SentBytes + traffic.ReceivedBytes)
	}
	initial := map[client.DataUsage]float64{}
	for usage := range members {
		initial[usage] = countBytes(usage)
	}
	for b.Loop() {
		time.Sleep(time.Minute)
	}
	measureHour := func(usage client.DataUsage) float64 {
		return (countBytes(usage) - initial[usage]) / 1e6 / b.Elapsed().Hours()
	}
	b.ReportMetric(measureHour(client.DataNormal), "normal-MB/hour")
	b.ReportMetric(measureHour(client.DataLow), "low-MB/hour")
	b.ReportMetric(24*measureHour(client.DataSaver), "saver-MB/day")
}
