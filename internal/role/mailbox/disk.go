package mailbox

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// A shard replica whose disk is nearly full tells every control replica. The leader puts one write limit for all
// shards in each round's Open command, so a round stores all of its messages or none, in staging and in live rows.

const (
	diskCheckInterval = time.Second
	// diskReportLifetime is how long control applies a report, so that a removed replica limits nothing.
	diskReportLifetime = 5 * diskCheckInterval
	// The default reserve is 1/reserveDivisor of the disk, and at most maxDefaultReserve bytes.
	reserveDivisor    = 20
	maxDefaultReserve = 8 << 30
	// Reports may use the reserve until 1/finalReserveDivisor of it remains, for Raft and compactions.
	finalReserveDivisor = 4
)

// computeReserve returns the reserve of a disk, in bytes. A reserveMiB of 0 selects the default.
func computeReserve(usage vfs.DiskUsage, reserveMiB uint32) uint64 {
	return cmp.Or(uint64(reserveMiB)<<20, min(usage.TotalBytes/reserveDivisor, maxDefaultReserve))
}

// computeWriteLimit returns the limit for a disk.
func computeWriteLimit(usage vfs.DiskUsage, reserveMiB uint32) hushpb.WriteLimit {
	switch reserve := computeReserve(usage, reserveMiB); {
	case usage.AvailBytes < reserve/finalReserveDivisor:
		return hushpb.WriteLimit_WRITE_LIMIT_NO_WRITES
	case usage.AvailBytes < reserve:
		return hushpb.WriteLimit_WRITE_LIMIT_REPORTS_ONLY
	default:
		return hushpb.WriteLimit_WRITE_LIMIT_UNSPECIFIED
	}
}

// monitorDisk runs on every replica until ctx ends.
func (s *Shard) monitorDisk(ctx context.Context) {
	gauge := promauto.With(s.env.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "hush_mailbox_write_limit",
		Help: "What this replica's free disk space permits: 0 is every write, 1 is reports only, and 2 is no write.",
	})
	var previous hushpb.WriteLimit
	s.env.RepeatStep(ctx, "check the free disk space", func(ctx context.Context) error {
		usage, err := vfs.Default.GetDiskUsage(s.env.DataDirectory)
		if err != nil {
			return err
		}
		limit := computeWriteLimit(usage, s.env.Topology().DiskReserveMib)
		if limit != previous {
			s.env.Logger.Warn("the free disk space has changed the shard's write limit", "write_limit", limit.String(), "available_bytes", usage.AvailBytes)
		}
		if limit != hushpb.WriteLimit_WRITE_LIMIT_UNSPECIFIED || limit != previous {
			s.sendDiskReport(ctx, &hushpb.DiskReport{Shard: s.config.Shard, WriteLimit: limit})
		}
		previous = limit
		gauge.Set(float64(limit))
		_ = notify.Sleep(ctx, diskCheckInterval) // RepeatStep checks ctx.
		return nil
	})
}

// sendDiskReport ignores failures, because the next check repeats the report.
func (s *Shard) sendDiskReport(ctx context.Context, report *hushpb.DiskReport) {
	ctx, cancel := context.WithTimeout(ctx, diskCheckInterval)
	defer cancel()
	var calls sync.WaitGroup
	for _, name := range s.env.Topology().Control {
		calls.Go(func() {
			_, _ = transport.Call(ctx, s.env.Pool, []string{name}, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
				return hushrpc.NewMailboxControlClient(connection).ReportDisk(ctx, report)
			})
		})
	}
	calls.Wait()
}

// diskReports holds the last report of each shard replica. It is not replicated state.
type diskReports struct {
	mutex  sync.Mutex
	byNode map[string]receivedDiskReport
}

type receivedDiskReport struct {
	*hushpb.DiskReport
	receivedAt time.Time
}

func (s controlService) ReportDisk(ctx context.Context, report *hushpb.DiskReport) (*hushpb.ReportDiskResponse, error) {
	_, nodeName := transport.GetCaller(ctx)
	s.disks.mutex.Lock()
	defer s.disks.mutex.Unlock()
	if s.disks.byNode == nil {
		s.disks.byNode = map[string]receivedDiskReport{}
	}
	s.disks.byNode[nodeName] = receivedDiskReport{report, time.Now()}
	return &hushpb.ReportDiskResponse{}, nil
}

// collectWriteLimits returns, by shard, the strictest limit among its replicas.
func (d *diskReports) collectWriteLimits() map[uint32]hushpb.WriteLimit {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	limits := map[uint32]hushpb.WriteLimit{}
	for nodeName, report := range d.byNode {
		if time.Since(report.receivedAt) > diskReportLifetime {
			delete(d.byNode, nodeName)
		} else if report.WriteLimit > limits[report.Shard] {
			limits[report.Shard] = report.WriteLimit
		}
	}
	return limits
}

// spreadWriteLimit gives each shard that can own an address in the next round the strictest of their limits. A drained shard
// limits nothing.
func spreadWriteLimit(
	limits map[uint32]hushpb.WriteLimit, partitionMap *hushpb.PartitionMap, activeShards []uint32,
) map[uint32]hushpb.WriteLimit {
	if len(limits) == 0 {
		return nil
	}
	shards := slices.Concat(partitionMap.GetOwners(), partitionMap.GetMigration().GetNextOwners(), activeShards)
	var strictest hushpb.WriteLimit
	for _, shard := range shards {
		strictest = max(strictest, limits[shard])
	}
	spread := map[uint32]hushpb.WriteLimit{}
	for _, shard := range shards {
		spread[shard] = strictest
	}
	return spread
}
