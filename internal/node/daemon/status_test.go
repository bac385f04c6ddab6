package daemon

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	dto "github.com/prometheus/client_model/go"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/replica"
)

func TestFullDiskIsTheCause(t *testing.T) {
	for freeBytes, isFull := range map[uint64]bool{replica.MinFreeBytes - 1: true, replica.MinFreeBytes: false} {
		var status Status
		if status.setDisk(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: 1 << 30}); strings.Contains(status.ExplainRecovery(), "is full") != isFull {
			t.Errorf("with %d free bytes, the cause is %q", freeBytes, status.ExplainRecovery())
		}
	}
}

func TestReadGaugeCopiesOutlierLevel(t *testing.T) {
	var status Status
	status.readGauge("hush_outlier_level", &dto.Metric{Gauge: &dto.Gauge{Value: new(2.0)}})
	if status.OutlierLevel != health.LevelEjected {
		t.Errorf("OutlierLevel is %d, expected %d", status.OutlierLevel, health.LevelEjected)
	}
}
