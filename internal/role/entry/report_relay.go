package entry

import (
	"context"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// ListShardReports implements hushrpc.EntryControlServer.
func (c *Control) ListShardReports(context.Context, *hushpb.ListShardReportsRequest) (*hushpb.ListShardReportsResponse, error) {
	return c.reports.exportReports(exclusionTimeout), nil
}

// relayReports runs for one leadership term. While a shard seems silent, it fetches the other control
// replicas' reports, because only this replica may be cut off from the shard.
func (c *Control) relayReports(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for delay := time.Duration(0); notify.Sleep(ctx, delay) == nil; delay = reportInterval / 2 {
		topology, direct := c.env.Topology(), c.reports.listDirectShards(2*reportInterval)
		if !slices.ContainsFunc(topology.Shards, func(shard *hushpb.Shard) bool { return !direct[shard.Number] }) {
			continue
		}
		for _, nodeName := range topology.Control {
			if connection, err := c.env.Pool.Dial(nodeName); err == nil && nodeName != c.env.NodeName {
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, exclusionTimeout)
					defer cancel()
					requested := time.Now()
					response, _ := hushrpc.NewEntryControlClient(connection).ListShardReports(ctx, new(hushpb.ListShardReportsRequest)) // The next call is the retry.
					c.reports.mergeReports(response, requested)
				})
			}
		}
	}
}

// listDirectShards returns the set of shards that have reported to this replica itself within maxAge.
func (t *reportTable) listDirectShards(maxAge time.Duration) map[uint32]bool {
	shards := map[uint32]bool{}
	for _, entry := range t.exportReports(maxAge).Entries {
		shards[entry.Report.Shard] = true
	}
	return shards
}

// exportReports returns the reports that are younger than maxAge, and were not relayed.
func (t *reportTable) exportReports(maxAge time.Duration) *hushpb.ListShardReportsResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	response := new(hushpb.ListShardReportsResponse)
	for nodeName, report := range t.byNode {
		if age := time.Since(report.received); age < maxAge && !report.isRelayed {
			response.Entries = append(response.Entries, &hushpb.ListShardReportsResponse_Entry{NodeName: nodeName, Report: report.ShardReport, AgeNs: int64(age)})
		}
	}
	return response
}

// mergeReports keeps the newer report of each node. requested precedes the response, which may be nil.
func (t *reportTable) mergeReports(response *hushpb.ListShardReportsResponse, requested time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range response.GetEntries() {
		if received := requested.Add(-time.Duration(entry.AgeNs)); entry.Report != nil && received.After(t.byNode[entry.NodeName].received) {
			t.byNode[entry.NodeName] = timedReport{ShardReport: entry.Report, received: received, isRelayed: true}
			t.lateness.observeReport(entry.Report, received)
		}
	}
}
